package main

import (
	"regexp"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestFlagFromAlarmRestartsNodeWhilePeerIsDead(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	c.createTask()
	c.contributeUpdate(0, "alice")
	require.NoError(t, c.Kill(3))
	require.NoError(t, c.Restart(2))
	var flag string
	require.WaitUntil(t, testTimeout, "the status names the flag", func() bool {
		output, _ := c.tryCommand("cluster", "status")
		flag = regexp.MustCompile(`--trust-disk=\w+`).FindString(output)
		return flag != ""
	})
	require.NoError(t, c.Kill(2))
	startProcess(t, "serve", "--config", c.GetNodes()[1].ConfigFile, flag)
	require.WaitUntil(t, testTimeout, "the dead node is removed", func() bool {
		_, err := c.tryCommand("member", "remove", 3, "--lost")
		return err == nil
	})
	c.requireAppliedCount(1)
}
