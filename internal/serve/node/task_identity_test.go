package node

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/internal/testutil/require"
)

// A device refuses the versions of a new cluster, which start at 1, unless the task has another ID.
func TestDefaultTaskKeepsItsIDOnlyThroughRestore(t *testing.T) {
	var ids []string
	var backup []byte
	for range 2 {
		runWithCluster(t, func(c *testCluster) { ids, backup = append(ids, c.task.TaskID), c.writeBackupBytes() })
	}
	require.True(t, ids[0] != ids[1], "the default tasks of two clusters have the ID %s", ids[0])
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		require.Value(c.getCoordinator(1).Restore(c.ctx, bytes.NewReader(backup)))
		restoredID := require.Value(c.getCoordinator(2).GetTask(c.ctx)).TaskID
		require.True(t, restoredID == ids[1], "the restored task has the ID %s, expected %s", restoredID, ids[1])
	})
}
