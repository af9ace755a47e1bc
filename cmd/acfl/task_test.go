package main

import (
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestNamedTaskCommands(t *testing.T) {
	t.Parallel()
	c, backupFile := startTestCluster(t, 1, nil), filepath.Join(t.TempDir(), "backup")
	modelFile := writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(1)))
	c.requireFailure("lowercase letters", "task", "create", modelFile, "--task", "../Emoji")
	c.requireFailure("lowercase letters", "task", "create", modelFile, "--task", "")
	c.requireOutput("8 trainable parameters", "task", "create", modelFile, "--task", "emoji")
	c.requireFailure(`no task "default"`, "task", "show")
	c.requireFailure("quota.max_updates_per_second is -1", "settings", "set", "quota.max_updates_per_second=-1", "--task", "emoji")
	c.requireOutput("An operator set quota", "settings", "set", "quota.max_updates_per_second=25", "--task", "emoji")
	c.requireOutput("Wrote", "backup", backupFile, "--task", "emoji")
	c.requireFailure("unused task name", "restore", backupFile, "--task", "emoji")
	c.requireOutput("restore", "restore", backupFile, "--task", "emoji-b")
	c.requireOutput("quota.max_updates_per_second 25", "settings", "get", "--task", "emoji-b")

	c.requireOutput("needs its own backup: emoji-b", "backup", backupFile, "--task", "emoji")
	c.requireFailure("pass --yes", "task", "delete", "emoji")
	c.requireFailure("cannot be deleted", "task", "delete", "default", "--yes")
	c.requireOutput("default no model - 0 0 0 0 emoji training", "task", "list")
	c.requireOutput(`"emoji" is deleted`, "task", "delete", "emoji", "--yes")
	c.requireFailure(`no task "emoji"`, "groups", "--task", "emoji")
	if tasks := queryCluster[api.TaskList](c, "task", "list").Tasks; len(tasks) != 2 || tasks[1].Name != "emoji-b" {
		t.Errorf("the tasks are %+v, expected default and emoji-b", tasks)
	}
}
