package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPrivateRestoreKeepsAcknowledgedUpdates(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("isMerged=", isMerged), func(t *testing.T) {
			runWithPrivateCluster(t, 2, api.PrivacyOptions{Epsilon: 1e6, ClipNorm: 1}, func(c *testCluster) {
				var group uint64
				for marker := range privateClientCount {
					group = c.contributeUpdate(1, 0, marker).Group
				}
				c = c.replaceFromBackup(c.writeBackupBytes())
				if isMerged {
					group = c.applyOperation(api.Operation{Type: api.EventMerge, Group: group, Successor: 3 - group}).Successor
					c = c.replaceFromBackup(c.writeBackupBytes())
				}
				c.closeWindows(1)
				c.flushEpoch(1)
				record, model := c.getCoordinator(1).Ledger.GetView().FindSeed(group), c.readServedModel(group)
				require.True(c, record.ReleasedUpdateCount == privateClientCount,
					"%d updates are released, expected %d", record.ReleasedUpdateCount, privateClientCount)
				require.True(c, slices.Min(model[:privateClientCount]) > slices.Max(model[privateClientCount:]),
					"the model is %v, expected every mark above the noise", model)
			})
		})
	}
}

// The backup's own seal adds no task time, so the original task is ahead of its backup from its next seal on.
func TestPrivateRestoreReopensNoWindowOfTheOriginal(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1, WindowSeconds: 100}, func(c *testCluster) {
		time.Sleep(101 * time.Second)
		backup := c.writeBackupBytes()
		c.applyOperation(api.Operation{Type: api.EventPin, Group: 1})
		c.contributeUpdate(1, 0, 0)
		usedWindow := c.getCoordinator(1).Ledger.GetView().GetOpenWindow()
		restored := c.replaceFromBackup(backup).getCoordinator(1).Ledger.GetView().Control.Task.Windows
		require.True(c, usedWindow == 2 && restored.RestoredWindow == 2,
			"the original used window %d, and the restore skips to %d; expected 2", usedWindow, restored.RestoredWindow)
	})
}

func TestPrivateRestoreKeepsOnlyTicketsOfRestoredModels(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		kept, backup := c.prepareUpload(1, 0, 0), c.writeBackupBytes()
		c.flushEpoch(1)
		discarded := c.prepareUpload(1, 0, 1)
		c = c.replaceFromBackup(backup)
		c.closeWindows(1)
		c.sendUpload(1, kept)
		_, err := c.getCoordinator(1).Upload(c.ctx, discarded)
		c.expectCode(err, api.CodeTicketExpired)
	})
}
