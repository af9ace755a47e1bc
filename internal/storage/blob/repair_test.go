package blob

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/syncutil"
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
	require.NoError(c.t, store.EnsureChunks(c.t.Context(), View{Voters: c.Voters, SettledStamp: 1}, []Digest{digest}, goal))
	if hasCopy := store.records.RetainRecord(segment.Key(digest), 0); hasCopy != isCopyExpected {
		c.t.Errorf("node %d has a whole copy: %t, expected %t", id, hasCopy, isCopyExpected)
	}
}

// runWithFragments gives each of 8 nodes one fragment of data, of which any 4 suffice.
func runWithFragments(t *testing.T, test func(c testCluster, data []byte)) {
	runWithCluster(t, 8, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 10_001)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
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
			c.expectSurvivalOfLosses(data, 4)
		}
	})
}

func TestBlobWithoutMarginGetsASmallerCodeBeforeVotersChange(t *testing.T) {
	runWithFragments(t, func(c testCluster, data []byte) {
		c.expectRepair(1, data, GoalMargin, false)
		c.expectCodes(1, data, 4)
		c.CrashNodes(8)
		c.Nodes[7].Store.getGeneration = func() (uint64, bool) { return 0, false }
		c.expectRepair(1, data, GoalOwnShare, false)
		c.expectCodes(1, data, 4)
		c.expectRepair(1, data, GoalMargin, false)
		c.expectCodes(6, data, 2, 4)
		c.CrashNodes(6)
		c.expectRepair(1, data, GoalMargin, true)
	})
}

func (c testCluster) expectCodes(id uint64, data []byte, expected ...int) {
	c.t.Helper()
	var actual []int
	for _, key := range c.Nodes[id].Store.records.retainChunk(ComputeDigest(data), 0) {
		k, _ := parseRecordKey(ComputeDigest(data), key)
		actual = append(actual, k)
	}
	slices.Sort(actual)
	require.True(c.t, slices.Equal(actual, expected), "node %d has shards of the codes %v, expected %v", id, actual, expected)
}

func (c testCluster) runOnNodes(ids []uint64, run func(*Store) error) {
	c.t.Helper()
	var runs errgroup.Group
	for _, id := range ids {
		runs.Go(func() error { return run(c.Nodes[id].Store) })
	}
	require.NoError(c.t, runs.Wait())
}

func TestBlobOfAnOutageEndsInTheLargestCode(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c testCluster) {
		blobs, view := generateBlobs(0, 2, 10_001), View{Voters: c.Voters, SettledStamp: 1}
		digests := []Digest{ComputeDigest(blobs[0]), ComputeDigest(blobs[1])}
		c.CrashNodes(c.Voters[8:]...)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(blobs[0]), c.Voters, PlacementFragments))
		c.replicateBlobs(1, blobs[1:])
		c.expectCodes(8, blobs[0], 3)
		c.StartNodes(c.Voters[8:]...)
		c.runOnNodes(c.Voters, func(s *Store) error { return s.EnsureChunks(t.Context(), view, digests, GoalLargestCode) })
		c.Nodes[1].Store.Prune(t.Context(), View{Voters: c.Voters}, digests)
		c.Nodes[1].Store.Prune(t.Context(), View{Voters: c.Voters, SettledStamp: 1, Generation: 1}, digests)
		c.expectCodes(1, blobs[0], 3, 6)
		for _, id := range c.Voters {
			c.Nodes[id].Store.Prune(t.Context(), view, digests)
			c.expectCodes(id, blobs[0], 6)
			c.expectCodes(id, blobs[1], 6)
		}
	})
}

func TestEmptyZoneReadsEachChunkAboutOnceAndResumes(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c testCluster) {
		const chunkCount = 400
		chunks, zone := newChunks(generateBlobs(0, chunkCount, 1000)...), c.Voters[8:]
		var digests []Digest
		for _, chunk := range chunks {
			digests = append(digests, chunk.Digest)
		}
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, chunks, c.Voters, PlacementFragments))
		c.wipeNodes(zone...)
		var readCount atomic.Int64
		for _, id := range c.Voters[:8] {
			c.Nodes[id].Disk.SetFault(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen {
					readCount.Add(1)
				}
				return nil
			})
		}
		view := View{Voters: c.Voters, SettledStamp: 1}
		c.runOnNodes(zone, func(s *Store) error { return s.EnsureChunks(t.Context(), view, digests[:chunkCount/2], GoalOwnShare) })
		c.CrashNodes(zone...)
		c.StartNodes(zone...)
		c.runOnNodes(zone, func(s *Store) error { return s.EnsureChunks(t.Context(), view, digests, GoalOwnShare) })
		for _, id := range zone {
			require.True(t, len(c.Nodes[id].Store.SelectAbsent(digests)) == 0, "node %d lacks shards", id)
		}
		readsPerChunk := float64(readCount.Load()) / 6 / chunkCount
		require.True(t, 1 <= readsPerChunk && readsPerChunk < 1.4, "4 nodes have read each chunk %.2f times", readsPerChunk)
	})
}

// measureZoneRepair returns the time in which an empty zone regains chunkCount chunks of chunkBytes.
func measureZoneRepair(t *testing.T, chunkCount, chunkBytes int, isLoaded bool) (duration time.Duration) {
	runWithCluster(t, 6, func(t *testing.T, c testCluster) {
		chunks, zone := newChunks(generateBlobs(0, chunkCount, chunkBytes)...), c.Voters[4:]
		var digests []Digest
		for _, chunk := range chunks {
			digests = append(digests, chunk.Digest)
			require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, []Chunk{chunk}, c.Voters, PlacementFragments))
		}
		c.wipeNodes(zone...)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for isLoaded {
				c.Nodes[1].Transport.RecordClientBytes(100 << 20)
				isLoaded = syncutil.Sleep(ctx, 100*time.Millisecond)
			}
		}()
		startTime, view := time.Now(), View{Voters: c.Voters, SettledStamp: 1}
		c.runOnNodes(zone, func(s *Store) error { return s.EnsureChunks(t.Context(), view, digests, GoalOwnShare) })
		duration = time.Since(startTime)
	})
	return duration
}

func TestRepairYieldsToClients(t *testing.T) {
	// The 48 MiB take 0.5 s at the full rate, which is within a burst, and 4 s at an eighth of it.
	idleDuration, loadedDuration := measureZoneRepair(t, 48, 1<<20, false), measureZoneRepair(t, 48, 1<<20, true)
	require.True(t, idleDuration < time.Second && 2*time.Second < loadedDuration && loadedDuration < 5*time.Second,
		"the repair took %v in an idle cluster, and %v in a loaded one", idleDuration, loadedDuration)
}

func TestRestartInABareMajorityStoresNothing(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 10_001)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
		c.CrashNodes(c.Voters[7:]...)
		c.expectRepair(1, data, GoalOwnShare, false)
		c.expectCodes(1, data, 6)
	})
}

// The fragments are those of a write that reached too few of the voters.
func TestLostCopyIsNotReplacedByFragmentOfAnotherWrite(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 10_001)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
		c.wipeNodes(c.Voters[:8]...)
		c.CrashNodes(c.Voters[5:]...)
		c.replicateBlobs(1, [][]byte{data})
		c.StartNodes(c.Voters[5:]...)
		c.wipeNodes(1)
		c.CrashNodes(7, 8)
		c.expectRepair(1, data, GoalOwnShare, true)
		c.expectSurvivalOfLosses(data, 4)
	})
}

func TestOnlyANodesOwnShardCountsForTheMargin(t *testing.T) {
	buildKey := func(shardCount, shardIndex byte) segment.Key {
		return segment.Key{29: 2, 30: shardCount, 31: shardIndex}
	}
	keys := map[uint64][]segment.Key{1: {buildKey(5, 0), buildKey(6, 0)}, 2: {buildKey(6, 0)}, 3: {buildKey(5, 2)}, 4: {buildKey(5, 3)}}
	listed := inventory{
		shardIndexes: assignShardIndexes([]uint64{1, 2, 3, 4, 5}), keys: map[digestPrefix]map[uint64][]segment.Key{{}: keys},
	}
	require.True(t, listed.findHolders(Digest{}).findMarginCode() == 0,
		"3 nodes with distinct shards have the margin, expected 4 to be required")
	keys[2] = []segment.Key{buildKey(5, 1)}
	require.True(t, listed.findHolders(Digest{}).findMarginCode() == 2, "4 nodes with distinct shards lack the margin")
}

func TestWrittenCodesCoverEveryPossibleWrite(t *testing.T) {
	for name, test := range map[string]struct {
		// peersByCode have the shard of their own ID. Node 8 asks.
		peersByCode map[int][]uint64
		expected    []int
	}{
		"either code may be durable":          {map[int][]uint64{2: {1, 2, 3}, 3: {3, 4, 5}}, []int{3, 2}},
		"a code of too few nodes is not":      {map[int][]uint64{1: {1}, 3: {2, 3, 4, 5}}, []int{3}},
		"a majority without records may hold": {map[int][]uint64{3: {1, 2, 3}}, nil},
		"the node's own record is no proof":   {map[int][]uint64{3: {1, 2, 3, 8}}, nil},
	} {
		h := holders{8, maps.Clone(test.peersByCode), map[int]map[int][]uint64{}}
		for k, peers := range test.peersByCode {
			h.shards[k] = map[int][]uint64{}
			for _, peer := range peers {
				h.shards[k][int(peer)] = []uint64{peer}
			}
		}
		if actual := h.listWrittenCodes(8, 8); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the codes are %v, expected %v", name, actual, test.expected)
		}
	}
}

// After a change of the voters, the shard that a write counted on a node can differ from its present one.
func TestNodeWhoseShardIsOnAPeerRepairsForTheMargin(t *testing.T) {
	peers := map[int][]uint64{1: {1}, 2: {2}, 3: {3}, 4: {4}, 5: {5}}
	h := holders{8, map[int][]uint64{3: {1, 2, 3, 4, 5}}, map[int]map[int][]uint64{3: peers}}
	require.True(t, slices.Equal(h.listWrittenCodes(8, 8), []int{3}), "a distinct shard does not replace the lost one")
	require.True(t, h.listWrittenCodes(8, 5) == nil, "the shard of node 5 replaces the lost one")
}

func putFragment(t *testing.T, store *Store, data []byte, dataShardCount, shardIndex int) {
	encoded := require.Value(encodeChunks(purposeWrite, 1, newChunks(data), dataShardCount, map[uint64]int{0: shardIndex}))
	require.Value(store.handleStore(t.Context(), 0, slices.Concat(encoded.requests[0]...)))
}

func TestShardThatAPeerHoldsIsNoOwnShare(t *testing.T) {
	runWithFragments(t, func(c testCluster, data []byte) {
		c.wipeNodes(1)
		putFragment(c.t, c.Nodes[1].Store, data, 4, 7)
		c.expectRepair(1, data, GoalOwnShare, false)
		c.expectSurvivalOfLosses(data, 4)
	})
}

func TestVotersWithCongruentIDsHaveDistinctShards(t *testing.T) {
	actual, expected := assignShardIndexes([]uint64{510, 256, 255, 2, 1}), map[uint64]int{1: 0, 2: 1, 255: 254, 256: 2, 510: 3}
	require.True(t, maps.Equal(actual, expected), "the shard indexes are %v, expected %v", actual, expected)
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
		putFragment(t, store, data, 2, 64)
	}
	if absent := store.SelectAbsent(live); len(absent) > 0 {
		t.Errorf("%d fragments of live blobs were collected", len(absent))
	}
}
