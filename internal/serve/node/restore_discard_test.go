package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestUpdatesFromModelsThatRestoreDiscardedHardlyMoveRestoredModel(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		var group uint64
		releaseModel := func(firstMarker int) {
			for marker := range 6 {
				group = c.contributeUpdate(1, 0, firstMarker+marker).Group
			}
			c.flushEpoch(1)
		}
		releaseModel(0)
		kept, backup := c.prepareUpload(1, 0, 20), c.writeBackupBytes()
		releaseModel(6)
		discarded := c.prepareUpload(1, 0, 21)
		c = c.replaceFromBackup(backup)
		for _, request := range []api.UploadRequest{kept, discarded} {
			c.sendUpload(1, request)
		}
		releaseModel(12)
		model := c.readWorkingModel(group)
		require.True(c, model[21] > 0 && model[21] < model[12]/1000 && model[20] > model[12]/2,
			"the coefficients are %v for a discarded base, %v for the backup's and %v for a fresh one; expected only the first to be tiny", model[21], model[20], model[12])
	})
}
