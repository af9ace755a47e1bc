package node

import (
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) restartWithoutVector(group uint64, name string) {
	vectors := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Vectors
	index := slices.IndexFunc(vectors, func(vector *ledgerpb.NamedVector) bool { return vector.Name == name })
	require.True(c, index >= 0, "group %d has no vector %q", group, name)
	c.restartWithoutBlob(vectors[index].Digest)
}

// The learner is derived, so its reset needs neither an operator nor every voter, and no attempt waits for a timeout.
func TestMajorityResetsLostLearner(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		c.restartWithoutVector(group, "moments")
		c.stopNode(3)
		time.Sleep(startupDuration)
		for marker := range 8 {
			c.contributeUpdate(1, 0, 6+marker)
		}
		startTime := time.Now()
		c.flushEpoch(1)
		c.flushEpoch(1)
		require.True(c, time.Since(startTime) < 5*time.Second, "two epochs took %v of simulated time", time.Since(startTime))
		c.expectDiscardEvidence(`{"lost_units":["learner"]}`)
		releasedCount := c.getCoordinator(1).Ledger.GetView().FindSeed(group).ReleasedUpdateCount
		require.True(c, releasedCount == 14, "group %d has released %d updates, expected 14", group, releasedCount)
	})
}

func TestPrivateWindowIsReleasedAfterLossOfLearner(t *testing.T) {
	for _, name := range []string{"velocity", "row_energies"} {
		runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
			var group uint64
			for marker := range privateClientCount {
				group = c.contributeUpdate(1, 0, marker).Group
			}
			c.closeWindows(1)
			c.flushEpoch(1)
			c.restartWithoutVector(group, name)
			c.contributeUpdate(1, 0, privateClientCount)
			require.NoError(c, c.tryFlush(api.FlushRequest{AdvanceSeconds: testWindowSeconds}))
			require.NoError(c, c.tryFlush(api.FlushRequest{}))
			require.NoError(c, c.tryFlush(api.FlushRequest{}))
			record := c.getCoordinator(1).Ledger.GetView().FindSeed(group)
			require.True(c, record.BufferedUpdateCount+record.RemovedUpdateCount == 0, "without %s, %d updates are buffered and %d removed",
				name, record.BufferedUpdateCount, record.RemovedUpdateCount)
			c.expectDiscardEvidence(`{"lost_units":["learner"]}`)
		})
	}
}
