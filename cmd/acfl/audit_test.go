package main

import (
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestOnlyAuditedTaskHasWorkingModels(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 1, nil), t.TempDir()
	modelFile := writeTestFile(t, filepath.Join(directory, "model"), encodeTensors(newWeight(1)))
	c.createTask()
	_, receipt := c.contributeUpdate(0, "alice")
	expectAudit := func(taskName string, isExpected bool) {
		t.Helper()
		if settings := queryCluster[api.Settings](c, "settings", "get", "--task", taskName); settings.Audit != isExpected {
			t.Errorf("audit of task %s is %t, expected %t", taskName, settings.Audit, isExpected)
		}
		export := []any{"model", "export", receipt.Group, filepath.Join(directory, "export"), "--working", "--task", taskName}
		if isExpected {
			c.requireOutput("export", export...)
		} else {
			c.requireFailure("task create --audit", export...)
		}
	}
	c.requireOutput("An operator set", "settings", "set", "reviewer_paused=true")
	expectAudit("default", true)

	c.requireOutput("trainable", "task", "create", modelFile, "--task", "plain")
	c.requireOutput("trainable", "task", "create", modelFile, "--task", "successor", "--from", "default")
	c.requireOutput("trainable", "task", "create", modelFile, "--task", "audited", "--from", "default", "--audit")
	c.requireFailure("exists without audit", "task", "create", modelFile, "--task", "plain", "--audit")
	c.requireFailure("final", "settings", "set", "audit=true", "--task", "plain")
	expectAudit("plain", false)
	expectAudit("successor", false)
	expectAudit("audited", true)

	c.requireOutput("audit", "settings", "set", "audit=false")
	c.contributeUpdate(0, "bob")
	expectAudit("default", false)
	c.requireFailure("final", "settings", "set", "audit=true")
}
