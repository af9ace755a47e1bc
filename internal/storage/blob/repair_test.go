package blob

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func (c testCluster) wipeNodes(ids ...uint64) {
	c.CrashNodes(ids...)
	for _, id := range ids {
		c.Nodes[id].Disk = storetest.NewDisk()
	}
	c.StartNodes(ids...)
}

func (c testCluster) expectRepair(id uint64, data []byte, goal Goal, isCopyExpected bool) {
	c.t.Helper()
	store, digest := c.Nodes[id].Store, ComputeDigest(data)
	require.NoError(c.t, store.Ensure(c.t.Context(), 1, []Digest{digest}, c.Voters, goal))
	if hasCopy := store.records.Retain(segment.Key(digest), 0); hasCopy != isCopyExpected {
		c.t.Errorf("node %d has a whole copy: %t, expected %t", id, hasCopy, isCopyExpected)
	}
}

// runWithFragments gives each of 8 nodes one fragment of data, of which any 3 suffice.
func runWithFragments(t *testing.T, test func(c testCluster, data []byte)) {
	runWithCluster(t, 8, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 10_001)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, indexBlobs(data), c.Voters, PlacementFragments))
		time.Sleep(time.Second)
		test(c, data)
	})
}

func TestRepairedFragmentsReplaceEveryOriginalOne(t *testing.T) {
	runWithFragments(t, func(c testCluster, data []byte) {
		for _, ids := range [][]uint64{{1, 2, 3}, {4, 5, 6}, {7, 8}} {
			c.wipeNodes(ids...)
			for _, id := range ids {
				c.expectRepair(id, data, GoalOwnShare, false)
			}
			c.expectSurvivalOfLosses(data, 5)
		}
	})
}

func TestBlobWithoutMarginIsCopiedBeforeVotersChange(t *testing.T) {
	runWithFragments(t, func(c testCluster, data []byte) {
		c.CrashNodes(8)
		c.expectRepair(1, data, GoalMargin, false)
		c.Nodes[7].Store.isServing = func() bool { return false }
		c.expectRepair(1, data, GoalOwnShare, false)
		c.expectRepair(1, data, GoalMargin, true)
	})
}

// The fragments are those of a write that reached too few of the voters.
func TestLostCopyIsNotReplacedByFragmentOfAnotherWrite(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 10_001)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, indexBlobs(data), c.Voters, PlacementFragments))
		c.wipeNodes(c.Voters[:8]...)
		c.CrashNodes(c.Voters[5:]...)
		c.replicateBlobs(1, [][]byte{data})
		c.StartNodes(c.Voters[5:]...)
		c.wipeNodes(1)
		c.expectRepair(1, data, GoalOwnShare, true)
		c.expectSurvivalOfLosses(data, 4)
	})
}

func TestEqualShardsCountAsOneHolder(t *testing.T) {
	buildKey := func(shardCount, shardIndex byte) segment.Key {
		return segment.Key{29: 2, 30: shardCount, 31: shardIndex}
	}
	held := inventory{{}: {1: {buildKey(5, 0)}, 2: {buildKey(6, 0)}, 3: {buildKey(5, 1), buildKey(6, 2)}}}
	if codes := held.countHolders(Digest{}).selectCodes(GoalMargin, 5, true); codes != nil {
		t.Errorf("the codes %v have the margin on 3 nodes with distinct shards, expected 4 to be required", codes)
	}
}

func TestSelectedCodesCoverEveryPossibleWrite(t *testing.T) {
	for name, test := range map[string]struct {
		holders  holders
		goal     Goal
		isVoter  bool
		expected []int
	}{
		"a voter completes the margin":  {holders{0, 5, map[int][]int{2: {0, 1, 2, 3, 4}}}, GoalMargin, true, []int{2}},
		"a learner does not":            {holders{0, 5, map[int][]int{2: {0, 1, 2, 3, 4}}}, GoalMargin, false, nil},
		"either code may be durable":    {holders{0, 5, map[int][]int{2: {0, 1, 2}, 3: {2, 3, 4}}}, GoalOwnShare, true, []int{2, 3}},
		"half the voters prove nothing": {holders{0, 4, map[int][]int{3: {0, 1, 2, 3}}}, GoalOwnShare, true, nil},
	} {
		if actual := test.holders.selectCodes(test.goal, 8, test.isVoter); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the codes are %v, expected %v", name, actual, test.expected)
		}
	}
}

func putFragment(t *testing.T, store *Store, data []byte, dataShardCount, shardIndex int) {
	fragment := require.Value(erasure.EncodeFragment(erasure.ID(ComputeDigest(data)), data, dataShardCount, shardIndex))
	require.NoError(t, store.records.Put(t.Context(), segment.Record{Key: computeRecordKey(fragment), Stamp: 1, Body: fragment.Encoded}))
}

func TestShardThatAPeerHoldsIsNoOwnShare(t *testing.T) {
	runWithFragments(t, func(c testCluster, data []byte) {
		c.wipeNodes(1)
		putFragment(c.t, c.Nodes[1].Store, data, 3, 7)
		c.expectRepair(1, data, GoalOwnShare, false)
		c.expectSurvivalOfLosses(data, 5)
	})
}

func TestNodeWhoseRepairIndexIsSharedStoresACopy(t *testing.T) {
	runWithFragments(t, func(c testCluster, data []byte) {
		c.wipeNodes(1)
		voters := append(slices.Clone(c.Voters), 1+erasure.MaxShards-firstRepairIndex)
		require.NoError(c.t, c.Nodes[1].Store.Ensure(c.t.Context(), 1, []Digest{ComputeDigest(data)}, voters, GoalOwnShare))
		c.expectDurable(1, [][]byte{data})
	})
}

// A repaired fragment has the stamp of a published version, so only its liveness protects it.
func TestConcurrentCollectionKeepsRepairedFragments(t *testing.T) {
	store, blobs := startCluster(t, 1).Nodes[1].Store, generateBlobs(0, 500, 100)
	var live []Digest
	for _, data := range blobs {
		live = append(live, ComputeDigest(data))
	}
	var collecting sync.WaitGroup
	defer collecting.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	collecting.Go(func() {
		for ctx.Err() == nil {
			store.Collect(1, live)
		}
	})
	for _, data := range blobs {
		putFragment(t, store, data, 2, firstRepairIndex)
	}
	if absent := store.SelectAbsent(live); len(absent) > 0 {
		t.Errorf("%d fragments of live blobs were collected", len(absent))
	}
}
