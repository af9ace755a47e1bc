package node

import (
	"bytes"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPrivateRestoreKeepsWindowsThatDeletedTaskAdvanced(t *testing.T) {
	privacy := api.PrivacyOptions{ClipNorm: 1}
	runWithPrivateCluster(t, 1, privacy, func(c *testCluster) {
		named := c.selectTask("private")
		var err error
		named.task, _, err = c.nodes[1].CreateTask(c.ctx, named.taskName, encodePrivateTask(testParameterCount, &privacy))
		require.NoError(c, err)
		backup := named.writeBackupBytes()
		named.closeWindows(5)
		usedWindow := named.getCoordinator(1).Ledger.GetView().GetOpenWindow()

		// The second restore follows the deletion of the first one's task.
		for range 2 {
			require.NoError(c, c.nodes[1].DeleteTask(c.ctx, named.taskName))
			require.Value(c.nodes[1].RestoreTask(c.ctx, named.taskName, bytes.NewReader(backup)))
			restoredWindow := named.getCoordinator(1).Ledger.GetView().Control.Task.Windows.RestoredWindow
			require.True(c, usedWindow == 6 && restoredWindow == 6,
				"the deleted task used window %d, and the restore skips to %d; expected 6", usedWindow, restoredWindow)
		}
	})
}
