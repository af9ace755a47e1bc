package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

// replaceDisks restarts the nodes with empty disks, and waits until they vote.
func (c *testCluster) replaceDisks(ids ...uint64) {
	for _, id := range ids {
		c.stopNode(id)
		c.configureNode(id, func(options *Options) { options.FS = vfs.NewMem() })
		c.startNode(id)
	}
	for _, id := range ids {
		require.WaitUntil(c, time.Minute, "the node votes again", func() bool { return c.getCoordinator(id).CheckReady() == nil })
	}
}

// Five nodes store an unreleased working model as fragments.
func TestUnreleasedUpdateSurvivesTheReplacementOfEveryDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		receipt := c.contributeUpdate(1, 0, 0)
		c.flushEpoch(1)
		expected := c.readWorkingModel(receipt.Group)
		for _, ids := range [][]uint64{{1, 2}, {3, 4}, {5, 1}} {
			c.replaceDisks(ids...)
			// A repairing node votes, but still counts as a lost disk.
			require.WaitUntil(c, time.Minute, "the nodes have finished repairing", func() bool {
				return !slices.ContainsFunc(ids, func(id uint64) bool { return c.getCoordinator(id).GetStatus().State != "serving" })
			})
		}
		if actual := c.readWorkingModel(receipt.Group); expected[0] <= 0 || !slices.Equal(actual, expected) {
			c.Errorf("the working model is %v, expected %v with a positive first value", actual, expected)
		}
	})
}
