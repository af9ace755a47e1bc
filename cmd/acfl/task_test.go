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
	c.requireFailure("a quota is -1", "settings", "set", "quota.max_updates_per_second=-1", "--task", "emoji")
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

func TestNewBaseModelCommands(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	modelFile := writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(1)))
	c.requireFailure("has no clients", "task", "create", modelFile, "--task", "v2", "--from", "default")
	c.requireFailure(`no task "v1"`, "task", "create", modelFile, "--task", "v2", "--from", "v1")
	c.requireFailure("lowercase letters", "task", "create", modelFile, "--task", "v2", "--from", "")
	c.requireFailure("needs a new task name", "task", "create", modelFile, "--from", "default")
	c.requireFailure(`no task "v2"`, "status", "--task", "v2")
	device, receipt := c.contributeUpdate(0, "alice")
	c.requireOutput("Scots", "group", "rename", receipt.Group, "Scots")
	for range 2 {
		c.requireOutput("8 trainable parameters", "task", "create", modelFile, "--task", "v2", "--from", "default")
	}
	c.requireOutput("8 trainable parameters", "task", "create", modelFile, "--task", "unrelated")
	c.requireFailure("does not have the groups", "task", "create", modelFile, "--task", "unrelated", "--from", "default")
	c.requireOutput("Predecessor default; 1 of 1 groups are in transition", "status", "--task", "v2")
	c.requireOutput("(Scots) is in transition: 0 of 1 required clients", "groups", "--task", "v2")
	c.requireOutput(`a new base model and 1 group of task "default"`, "events", "--task", "v2")

	c.requireOutput("An operator set ended", "task", "end", "default", "--task", "v2")
	c.requireCode(device.sendUpdate(2, encodeValidUpdate()), api.CodeTaskEnded)
	c.requireOutput("Ended check-ins", "status")
	c.requireOutput("default ended", "task", "list")
	c.requireOutput("v2 in transition", "task", "list")
}

func TestPrivateTaskCommands(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	create := []any{"task", "create", writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(1)))}
	c.requireFailure("privacy.clip_norm is 0", append(create, "--privacy-epsilon", "1")...)
	c.requireFailure("privacy.epsilon is -1", append(create, "--privacy-clip-norm", "1", "--privacy-epsilon", "-1")...)
	c.requireFailure("--privacy-epsilon is 0", append(create, "--privacy-clip-norm", "1", "--privacy-epsilon", "0")...)
	c.requireFailure("cannot average the running statistic",
		append(create, "--privacy-clip-norm", "1", "--statistic", newWeight(1).name+"=mean")...)
	c.requireOutput("differential, epsilon 3.3 in 30 days", append(create, "--privacy-clip-norm", "0.5")...)
	c.requireFailure("another task name", create...)
	c.requireFailure("another task name", append(create, "--privacy-clip-norm", "0.5", "--privacy-epsilon", "4")...)
	c.requireOutput("Spent epsilon 0.268 up to window 1", "status")
}
