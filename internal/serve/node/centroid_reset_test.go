package node

import (
	"bytes"
	"context"
	"maps"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOnlyDiscardResetsLostCentroid(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.restartWithoutCentroid()
		expected := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Centroid
		require.ErrorIs(c, c.tryOperation(api.Operation{Type: api.EventRetire, Group: group, Successor: 1000}), context.DeadlineExceeded)
		actual := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Centroid
		require.True(c, bytes.Equal(actual, expected), "the centroid of group %d has the digest %x, expected %x", group, actual, expected)
		require.NoError(c, c.discardNextEpoch())
		require.NoError(c, c.tryBackup())
	})
}

// The centroids of a new task differ between runs, and can leave the reset one nearest to the client. Those of a fixture are constant.
func (c *testCluster) readModelsAroundCentroidReset(deletesSamples bool) (before, after map[int]float32) {
	readNonZeroParameters := func() map[int]float32 {
		reply, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
			ClientID: "client10", TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1),
		})
		return selectNonZero(c.decodeModel(reply.Model, err))
	}
	group := c.releaseSixUpdates(10)
	before = readNonZeroParameters()
	require.True(c, len(before) > 0, "the client gets the initial model before the loss")
	if deletesSamples {
		c.stopNodes()
		for _, options := range c.options {
			require.NoError(c, options.FS.RemoveAll(options.getPath(sampleDirectory)))
		}
		c.startNodes()
	}
	c.restartWithoutBlob(c.getCoordinator(1).Ledger.GetView().FindSeed(group).Centroid)
	require.NoError(c, c.discardNextEpoch())
	c.expectDiscardEvidence(`{"lost_units":["centroid"]}`, `{"discarded_update_count":0}`)
	c.flushEpoch(1)
	return before, readNonZeroParameters()
}

func TestClientKeepsTrainedModelAfterCentroidReset(t *testing.T) {
	runWithFormat3(t, func(c *testCluster) {
		expected, actual := c.readModelsAroundCentroidReset(false)
		require.True(c, maps.Equal(actual, expected), "the client's model has the non-zero parameters %v, expected %v", actual, expected)
	})
}

func TestClientKeepsTrainedModelAfterCentroidResetWithoutSamples(t *testing.T) {
	runWithFormat3(t, func(c *testCluster) {
		expected, actual := c.readModelsAroundCentroidReset(true)
		require.True(c, maps.Equal(actual, expected), "the client's model has the non-zero parameters %v, expected %v", actual, expected)
	})
}

func TestBackupSucceedsAfterDiscardOfLostCheckpointCentroid(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, successor := c.contributeUpdate(1, 0, 0).Group, c.contributeUpdate(1, 1, 1).Group
		c.flushEpoch(1)
		digest := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Centroid
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: group, Successor: successor})
		require.NoError(c, c.tryBackup())
		c.restartWithoutBlob(digest)
		require.True(c, c.tryBackup() != nil, "a backup succeeds without the centroid of the merged group %d", group)
		discardErr := c.tryOperation(api.Operation{
			Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1,
		})
		c.flushEpoch(1)
		err := c.tryBackup()
		require.True(c, err == nil, "the backup has the error %v after a discard with the error %v", err, discardErr)
	})
}
