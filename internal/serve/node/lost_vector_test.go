package node

import (
	"slices"
	"testing"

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

// checkDiscardAfterLossOfVector corrupts every copy of a group's vector, and expects a discard to end any stall.
func (c *testCluster) checkDiscardAfterLossOfVector(group uint64, name string) {
	c.flushEpoch(1)
	request := c.prepareUpload(1, 0, 20)
	c.restartWithoutVector(group, name)
	// A node that cannot decode the catalog refuses the update.
	_, _ = c.getCoordinator(1).Upload(c.ctx, request)
	if c.tryFlush(api.FlushRequest{}) != nil {
		_ = c.tryOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Control.Sealed.Epoch})
	}
	require.NoError(c, c.tryFlush(api.FlushRequest{}))
}

func TestDiscardEndsStallOfLostRowEnergies(t *testing.T) {
	runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
		var group uint64
		for marker := range privateClientCount {
			group = c.contributeUpdate(1, 0, marker).Group
		}
		c.closeWindows(1)
		c.checkDiscardAfterLossOfVector(group, "row_energies")
	})
}

func TestDiscardReleasesWindowAfterLossOfVelocity(t *testing.T) {
	runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
		var group uint64
		for marker := range privateClientCount {
			group = c.contributeUpdate(1, 0, marker).Group
		}
		c.closeWindows(1)
		c.flushEpoch(1)
		c.restartWithoutVector(group, "velocity")
		require.NoError(c, c.tryFlush(api.FlushRequest{AdvanceSeconds: testWindowSeconds}))
		require.NoError(c, c.tryFlush(api.FlushRequest{}))
		require.True(c, c.hasAlarmWithText("is unreleased"), "no alarm names the unreleased window")
		err := c.tryOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1})
		c.flushEpoch(1)
		require.True(c, !c.hasAlarmWithText("is unreleased"), "the alarm remains after a discard with the error %v", err)
	})
}
