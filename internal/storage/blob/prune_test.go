package blob

import (
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/internal/testutil/storetest"
)

// runWithSurplusShard gives each of 8 nodes its shard of the code 4, and node 1 also that of the code 2.
func runWithSurplusShard(t *testing.T, test func(c testCluster, data []byte, pruneShards func())) {
	runWithFragments(t, func(c testCluster, data []byte) {
		putFragment(c.t, c.Nodes[1].Store, data, 2, 0)
		test(c, data, func() {
			c.Nodes[1].Store.Prune(c.t.Context(), View{Voters: c.Voters, SettledStamp: 1}, []Digest{ComputeDigest(data)})
		})
	})
}

func TestPruneCountsNoPeerOfALaterGeneration(t *testing.T) {
	runWithSurplusShard(t, func(c testCluster, data []byte, pruneShards func()) {
		var generation atomic.Uint64
		c.Nodes[2].Store.getGeneration = func() (uint64, bool) { return generation.Load(), true }
		generation.Store(1)
		pruneShards()
		c.expectCodes(1, data, 2, 4)
		generation.Store(0)
		pruneShards()
		c.expectCodes(1, data, 4)
	})
}

func TestPruneDeletesNothingIfTheGenerationChangesAfterItsInventory(t *testing.T) {
	runWithSurplusShard(t, func(c testCluster, data []byte, pruneShards func()) {
		var callCount atomic.Uint64
		c.Nodes[1].Store.getGeneration = func() (uint64, bool) { return callCount.Add(1) - 1, true }
		pruneShards()
		c.expectCodes(1, data, 2, 4)
	})
}

// Another node may have seen the higher code with the margin, and deleted its shard of the lower one.
func TestPruneKeepsAHigherCodeWithoutTheMargin(t *testing.T) {
	runWithCluster(t, 8, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 10_001)
		for index, id := range c.Voters {
			putFragment(t, c.Nodes[id].Store, data, 2, index)
		}
		store := c.Nodes[1].Store
		putFragment(t, store, data, 4, 0)
		putFragment(t, store, data, 1, 0)
		store.Prune(t.Context(), View{Voters: c.Voters, SettledStamp: 1}, []Digest{ComputeDigest(data)})
		c.expectCodes(1, data, 2, 4)
	})
}
