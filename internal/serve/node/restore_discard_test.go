package node

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) releaseSixUpdates(firstMarker int) (group uint64) {
	for marker := range 6 {
		group = c.contributeUpdate(1, 0, firstMarker+marker).Group
	}
	c.flushEpoch(1)
	return group
}

func TestUpdatesFromModelsThatRestoreDiscardedHardlyMoveRestoredModel(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.releaseSixUpdates(0)
		kept, backup := c.prepareUpload(1, 0, 20), c.writeBackupBytes()
		c.releaseSixUpdates(6)
		discarded := c.prepareUpload(1, 0, 21)
		c = c.replaceFromBackup(backup)
		for _, request := range []api.UploadRequest{kept, discarded} {
			c.sendUpload(1, request)
		}
		group := c.releaseSixUpdates(12)
		model := c.readWorkingModel(group)
		require.True(c, model[21] > 0 && model[21] < model[12]/1000 && model[20] > model[12]/2,
			"the coefficients are %v for a discarded base, %v for the backup's and %v for a fresh one; expected only the first to be tiny",
			model[21], model[20], model[12])
	})
}

func TestUpdateFromModelThatChangedBetweenBackupAndCheckInIsDiscounted(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		backup := c.writeBackupBytes()
		c.releaseSixUpdates(6)
		c.flushEpoch(1)
		request := c.prepareUpload(1, 0, 20)
		c = c.replaceFromBackup(backup)
		c.sendUpload(1, request)
		c.releaseSixUpdates(12)
		model := c.readWorkingModel(group)
		require.True(c, model[20] > 0 && model[20] < model[12]/1000,
			"the coefficient is %v, and %v for a fresh update", model[20], model[12])
	})
}

func TestUpdateFromUnchangedModelKeepsItsWeightAfterRestore(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		served, backup := c.readServedModel(group), c.writeBackupBytes()
		c.flushEpoch(1)
		require.True(c, slices.Equal(c.readServedModel(group), served), "an empty epoch changed the served model")
		request := c.prepareUpload(1, 0, 20)
		c = c.replaceFromBackup(backup)
		c.sendUpload(1, request)
		c.releaseSixUpdates(12)
		model := c.readWorkingModel(group)
		require.True(c, model[20] > 0, "the update was not applied")
		require.True(c, model[20] > model[12]/2, "the coefficient is %v, and %v for a fresh update", model[20], model[12])
	})
}
