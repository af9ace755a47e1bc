package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRepeatedRemovalUpdatesInventory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, nil)
	c.createTask()
	waitUntilServing := func() {
		require.WaitUntil(t, testTimeout, "the inventory's nodes serve", func() bool {
			_, err := c.tryCommand("cluster", "status")
			return err == nil
		})
	}
	waitUntilServing()
	path := filepath.Join(c.GetOperatorDirectory(), "inventory.json")
	inventoryText := string(require.Value(os.ReadFile(path)))
	clusterID := require.Value(provision.LoadInventory(c.GetOperatorDirectory())).ClusterID
	c.requireOutput("Node 3 is removed", "member", "remove", 3)
	require.NoError(t, c.Terminate(3))

	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(inventoryText, clusterID, "other")), 0o600))
	c.requireFailure("node 3 is not a member", "member", "remove", 3)

	// A command that is interrupted after the commit leaves this inventory.
	require.NoError(t, os.WriteFile(path, []byte(inventoryText), 0o600))
	c.requireOutput("Node 3 is removed", "member", "remove", 3)
	waitUntilServing()
	c.requireFailure("node 9 is not a member", "member", "remove", 9)
}
