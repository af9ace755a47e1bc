package node

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// sealedManifest describes a cluster of release 0.3.1 that stopped while its disks refused every blob.
// Updates 1 to 5 and a pin are in its sealed epoch, and updates 6 to 10 in its open one. Its backup precedes them.
// The client "blocked" is blocked.
type sealedManifest struct {
	AcceptedCount       int
	History             api.GroupHistory
	UnpublishedReceipts map[int]api.Receipt
}

const sealedFixturePrefix = "testdata/0.3.1/sealed"

// runWithSealedFixture runs test on the fixture's data directories, and on its backup.
func runWithSealedFixture(t *testing.T, test func(c *testCluster, manifest sealedManifest, isRestored bool)) {
	var manifest sealedManifest
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(sealedFixturePrefix+".json")), &manifest))
	for _, isRestored := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, fixtureNodeCount)
			if isRestored {
				c.formatNodes()
				c.startNodes()
				require.Value(c.getCoordinator(1).Restore(c.ctx,
					bytes.NewReader(require.Value(os.ReadFile(sealedFixturePrefix+".backup")))))
			} else {
				c.extractDataDirectories(sealedFixturePrefix + ".zip")
				c.startNodes()
			}
			c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
			test(c, manifest, isRestored)
		})
	}
}

func TestSealedAndOpenEpochsAreAppliedOnceAfterMigration(t *testing.T) {
	runWithSealedFixture(t, func(c *testCluster, manifest sealedManifest, isRestored bool) {
		if isRestored {
			return
		}
		c.flushEpoch(1)
		c.expectUpdateCounts(manifest.AcceptedCount, manifest.AcceptedCount)
		c.expectReceipts(manifest.UnpublishedReceipts)
		// The updates are alike, and the earlier release applied update 0. Those of the second epoch are stale.
		model := c.readAppliedUpdates(manifest.History.Group.ID)
		for marker := range manifest.UnpublishedReceipts {
			ratio, first := model[marker]/model[0], 1+(marker-1)/5*5
			require.True(c, ratio > 0 && ratio < 1.5 && model[marker] == model[first],
				"update %d has the weight %v, expected that of update %d, and about that of update 0 at most: %v",
				marker, model[marker], first, model[:11])
		}
		require.True(c, c.findLiveGroup(manifest.History.Group.ID).Pinned, "the pending pin was not carried out")
	})
}

func TestMigrationKeepsHistoryAndBlocks(t *testing.T) {
	runWithSealedFixture(t, func(c *testCluster, manifest sealedManifest, _ bool) {
		expected := manifest.History.Samples
		actual := require.Value(c.getCoordinator(1).GetGroupHistory(c.ctx, manifest.History.Group.ID)).Samples[:len(expected)]
		actualJSON, expectedJSON := require.Value(json.Marshal(actual)), require.Value(json.Marshal(expected))
		require.True(c, bytes.Equal(actualJSON, expectedJSON), "the history is %s, expected %s", actualJSON, expectedJSON)
		_, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
			ClientID: "blocked", TaskID: c.task.TaskID, Encoding: api.EncodingF32,
		})
		c.expectCode(err, api.CodeClientBlocked)
	})
}

// No record shows whether release 0.3.0, which sampled the losses of single clients, wrote a part of a history.
func TestErasureRemovesLossesFromMigratedHistory(t *testing.T) {
	runWithSealedFixture(t, func(c *testCluster, manifest sealedManifest, _ bool) {
		require.NoError(c, c.nodes[1].EraseClient(c.ctx, "reporter0"))
		expected := manifest.History.Samples
		for index, sample := range require.Value(c.getCoordinator(1).GetGroupHistory(c.ctx, manifest.History.Group.ID)).Samples[:len(expected)] {
			require.True(c, expected[index].ServedLoss != nil && sample.Support == expected[index].Support &&
				sample.ServedLoss == nil && sample.LocalLoss == nil && sample.WorseThanLocalShare == nil,
				"the sample is %+v, expected one without losses", sample)
		}
	})
}
