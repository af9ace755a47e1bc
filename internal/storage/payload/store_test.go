package payload

import (
	"bytes"
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const testPayloadBytes = 2000

type testCluster struct {
	*storetest.Cluster[*Store]
	t    *testing.T
	keys []Key
}

func runWithOptions(t *testing.T, nodeCount uint64, options Options, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &testCluster{t: t, Cluster: storetest.StartCluster(t, nodeCount, func(node *storetest.Node[*Store]) (*Store, error) {
			options.FS, options.Directory, options.Transport, options.NodeID = node.Disk.FS, storetest.Directory, node.Transport, node.ID
			return Open(options)
		})})
	})
}

// runUnderHeavyLoad runs test on stores that never count as lightly loaded.
func runUnderHeavyLoad(t *testing.T, nodeCount uint64, test func(t *testing.T, c *testCluster)) {
	runWithOptions(t, nodeCount, Options{}, func(t *testing.T, c *testCluster) {
		for _, id := range c.Voters {
			c.Nodes[id].Store.isLightlyLoaded = func() bool { return false }
		}
		test(t, c)
	})
}

// runWithCluster runs test with fragments, under light and under heavy load, and with whole copies.
func runWithCluster(t *testing.T, nodeCount uint64, test func(t *testing.T, c *testCluster)) {
	t.Run("light load", func(t *testing.T) { runWithOptions(t, nodeCount, Options{}, test) })
	t.Run("heavy load", func(t *testing.T) { runUnderHeavyLoad(t, nodeCount, test) })
	t.Run("copies", func(t *testing.T) { runWithOptions(t, nodeCount, Options{WholeCopies: true}, test) })
}

func generatePayload(index int) []byte {
	return storetest.GenerateBytes(index, testPayloadBytes+index*37%500)
}

// tryReplicate sends the next payload through ingress, and records its key if it is acknowledged.
func (c *testCluster) tryReplicate(ingress, stamp uint64) error {
	index := len(c.keys)
	key := Key{Stamp: stamp, Attempt: [16]byte{byte(index), byte(index >> 8)}}
	err := c.Nodes[ingress].Store.Replicate(c.t.Context(), key, generatePayload(index), c.Voters)
	if err == nil {
		c.keys = append(c.keys, key)
	}
	return err
}

func (c *testCluster) replicatePayloads(ingress uint64, count int) {
	c.t.Helper()
	for range count {
		require.NoError(c.t, c.tryReplicate(ingress, 1))
	}
}

// readPayloads checks the content of every payload that reader finds, and returns the missing indexes.
func (c *testCluster) readPayloads(reader uint64) []int {
	c.t.Helper()
	visited := map[int]bool{}
	missing, err := c.Nodes[reader].Store.Read(c.t.Context(), c.keys, c.Voters, func(index int, data []byte) error {
		if visited[index] || !bytes.Equal(data, generatePayload(index)) {
			c.t.Errorf("payload %d is repeated or has the wrong content", index)
		}
		visited[index] = true
		return nil
	})
	if err != nil || len(visited)+len(missing) != len(c.keys) {
		c.t.Fatalf("Read visited %d and missed %d of %d payloads, error %v", len(visited), len(missing), len(c.keys), err)
	}
	return missing
}

func (c *testCluster) expectAllPayloads(reader uint64) {
	c.t.Helper()
	if missing := c.readPayloads(reader); len(missing) > 0 {
		c.t.Fatalf("node %d misses payloads %v", reader, missing)
	}
}

// fetchLocal returns the fragments of key on each running node's disk, in the order of the voters.
func (c *testCluster) fetchLocal(key Key) (replies [][]byte) {
	for _, id := range c.Voters {
		reply, err := c.Nodes[id].Store.handleFetch(c.t.Context(), id, key.appendTo(nil))
		if err != nil && !errors.Is(err, segment.ErrClosed) {
			c.t.Fatal(err)
		}
		replies = append(replies, reply)
	}
	return replies
}

// expectSurvival is expectSurvivalOfLosses for majority-minus-one nodes.
func (c *testCluster) expectSurvival() {
	c.t.Helper()
	c.expectSurvivalOfLosses(len(c.Voters) / 2)
}

// expectSurvivalOfLosses cuts the power of all nodes. It then decodes each payload without
// every possible set of lostCount nodes, and runs Read without one such set.
func (c *testCluster) expectSurvivalOfLosses(lostCount int) {
	c.t.Helper()
	c.CrashNodes(c.Voters...)
	c.Network.Heal()
	c.StartNodes(c.Voters...)
	for index, key := range c.keys {
		replies, expected := c.fetchLocal(key), generatePayload(index)
		for lost := range uint(1) << len(replies) {
			if bits.OnesCount(lost) != lostCount {
				continue
			}
			a := key.newAssembler()
			for position, reply := range replies {
				if lost&(1<<position) == 0 && a.AddFragments(reply) == 0 {
					break
				}
			}
			if !bytes.Equal(a.Data, expected) {
				c.t.Fatalf("payload %d does not survive the loss of the node set %b", index, lost)
			}
		}
	}
	c.CrashNodes(c.Voters[:lostCount]...)
	c.expectAllPayloads(c.Voters[lostCount])
}

// getDataShardCount returns the data shard count of the last payload's latest encoding.
func (c *testCluster) getDataShardCount() int {
	fragments, err := erasure.ParseFragments(slices.Concat(c.fetchLocal(c.keys[len(c.keys)-1])...))
	require.NoError(c.t, err)
	return slices.MinFunc(fragments, func(a, b erasure.Fragment) int { return a.DataShardCount - b.DataShardCount }).DataShardCount
}

func delaySyncs(disk *storetest.Disk, delay time.Duration) {
	disk.SetFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestDataShardCountFallsAsNodesFail(t *testing.T) {
	runUnderHeavyLoad(t, 12, func(t *testing.T, c *testCluster) {
		for downCount, expected := range []int{5, 4, 3, 3, 2, 2} {
			c.replicatePayloads(1, 1)
			if count := c.getDataShardCount(); count != expected {
				t.Fatalf("with %d nodes down the data shard count is %d, expected %d", downCount, count, expected)
			}
			c.CrashNodes(uint64(12 - downCount))
		}
	})
}

func TestLightLoadDoesNotWaitForTwoSlowStorageNodes(t *testing.T) {
	runWithOptions(t, 12, Options{}, func(t *testing.T, c *testCluster) {
		for _, id := range c.Voters[4:6] {
			delaySyncs(c.Nodes[id].Disk, 500*time.Millisecond)
		}
		startTime := time.Now()
		c.replicatePayloads(1, 1)
		if elapsed := time.Since(startTime); elapsed >= c.Nodes[1].Store.sender.selector.GetHedgeDelay() || c.getDataShardCount() != 3 {
			t.Fatalf("the payload took %v of simulated time, with %d data shards", elapsed, c.getDataShardCount())
		}
		c.expectSurvival()
	})
}

// countSyncs has every node replicate concurrentCount payloads in each interval, with its own phase.
// It returns the payloads and the syncs of node 1 after the load was measured.
func (c *testCluster) countSyncs(interval time.Duration, concurrentCount int) (payloadCount, syncCount int64) {
	var payloads, syncs atomic.Int64
	c.Nodes[1].Disk.SetFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
		}
		return nil
	})
	var uploads errgroup.Group
	const warmUp, duration = 1500 * time.Millisecond, time.Second
	for index, startTime := 0, time.Now(); time.Since(startTime) < warmUp+duration; index++ {
		if time.Since(startTime) < warmUp {
			payloadCount, syncCount = -payloads.Load(), -syncs.Load()
		}
		for number := range concurrentCount {
			key := Key{Stamp: 1, Attempt: [16]byte{byte(number), byte(index), byte(index >> 8)}}
			store := c.Nodes[c.Voters[index%len(c.Voters)]].Store
			payloads.Add(1)
			uploads.Go(func() error { return store.Replicate(c.t.Context(), key, generatePayload(index), c.Voters) })
		}
		time.Sleep(interval / time.Duration(len(c.Voters)))
	}
	require.NoError(c.t, uploads.Wait())
	return payloadCount + payloads.Load(), syncCount + syncs.Load()
}

func TestLoadedClusterSyncsOnceInEachFlushIntervalAndLightOneAtOnce(t *testing.T) {
	for interval, expected := range map[time.Duration][2]int64{25 * time.Millisecond: {25, 27}, 480 * time.Millisecond: {20, 50}} {
		runWithOptions(t, 12, Options{}, func(t *testing.T, c *testCluster) {
			c.Network.SetDelay(500*time.Microsecond, 2*time.Millisecond)
			payloadCount, syncCount := c.countSyncs(interval, 2)
			isBatching := c.Nodes[1].Transport.GetFlushInterval() > 0
			if syncCount < expected[0] || syncCount > expected[1] || isBatching != (payloadCount > 100) {
				t.Fatalf("%d payloads took %d syncs, expected %v, and isBatching is %t", payloadCount, syncCount, expected, isBatching)
			}
		})
	}
}

func TestHeavilyLoadedIngressOfDegradedClusterUsesEveryReachableVoter(t *testing.T) {
	runWithOptions(t, 12, Options{}, func(t *testing.T, c *testCluster) {
		for downCount, expected := range []int{5, 4, 3, 4, 3} {
			c.Nodes[1].Transport.RecordClientBytes(1 << 30)
			if c.replicatePayloads(1, 1); c.getDataShardCount() != expected {
				t.Fatalf("with %d nodes down the data shard count is %d, expected %d", downCount, c.getDataShardCount(), expected)
			}
			if downCount < 4 {
				c.CrashNodes(uint64(12 - downCount))
			}
		}
		delaySyncs(c.Nodes[2].Disk, 500*time.Millisecond)
		if c.replicatePayloads(1, 1); c.getDataShardCount() != 2 {
			t.Fatalf("with a slow storage node the data shard count is %d, expected 2", c.getDataShardCount())
		}
		c.expectSurvivalOfLosses(5)
	})
}

func TestLaggingStorageNodeIsHedgedAtOnceUntilItRecovers(t *testing.T) {
	const slowNode, leader = 5, 12
	runWithOptions(t, 12, Options{GetLeader: func() uint64 { return leader }}, func(t *testing.T, c *testCluster) {
		sender := c.Nodes[1].Store.sender
		c.Nodes[1].Store.isLightlyLoaded = func() bool { return false }
		for _, syncDelay := range []time.Duration{50 * time.Millisecond, 0} {
			delaySyncs(c.Nodes[slowNode].Disk, syncDelay)
			time.Sleep(100 * time.Millisecond) // A sync with the previous delay may be in progress.
			c.replicatePayloads(1, 1)
			for range 30 {
				time.Sleep(100 * time.Millisecond)
				startTime := time.Now()
				c.replicatePayloads(1, 1)
				elapsed, isLeaderAsked := time.Since(startTime), c.fetchLocal(c.keys[len(c.keys)-1])[leader-1] != nil
				if elapsed >= sender.selector.GetHedgeDelay() || isLeaderAsked != (syncDelay > 0) {
					t.Fatalf("with a sync delay of %v, a payload took %v of simulated time, and isLeaderAsked is %t",
						syncDelay, elapsed, isLeaderAsked)
				}
			}
		}
	})
}

func TestRebuiltPayloadIsFetchedOnce(t *testing.T) {
	runUnderHeavyLoad(t, 5, func(_ *testing.T, c *testCluster) {
		c.replicatePayloads(1, 3)
		reader := c.Nodes[2].Store
		require.Value(reader.Read(c.t.Context(), c.keys, c.Voters, func(index int, data []byte) error {
			reader.CachePayload(c.keys[index], data)
			return nil
		}))
		c.CrashNodes(1, 3, 4, 5)
		c.expectAllPayloads(2)
	})
}

func TestSyncDurationFollowsDisk(t *testing.T) {
	runWithOptions(t, 1, Options{}, func(t *testing.T, c *testCluster) {
		for _, delay := range []time.Duration{10 * time.Millisecond, time.Millisecond} {
			delaySyncs(c.Nodes[1].Disk, delay)
			c.replicatePayloads(1, 200)
			if duration := c.Nodes[1].Store.GetSyncDuration(); (duration - delay).Abs() > delay/10 {
				t.Fatalf("GetSyncDuration returned %v, expected about %v", duration, delay)
			}
		}
	})
}

func TestPayloadIsEncodedAgainOnlyIfThatHelps(t *testing.T) {
	for slowCount, expected := range map[int]int{1: 5, 2: 4, 5: 1, 6: 5, 11: 5} {
		runUnderHeavyLoad(t, 12, func(t *testing.T, c *testCluster) {
			for _, id := range c.Voters[1 : 1+slowCount] {
				delaySyncs(c.Nodes[id].Disk, 500*time.Millisecond)
			}
			c.replicatePayloads(1, 1)
			if count := c.getDataShardCount(); count != expected {
				t.Fatalf("with %d slow nodes the data shard count is %d, expected %d", slowCount, count, expected)
			}
			c.expectSurvival()
		})
	}
}

func TestStalledStorageNodesAreAwaitedWhenExtraBytesAreExhausted(t *testing.T) {
	runUnderHeavyLoad(t, 12, func(t *testing.T, c *testCluster) {
		c.Nodes[1].Store.writer.ExtraBytes.SetBurst(0)
		for _, id := range c.Voters[1:6] {
			delaySyncs(c.Nodes[id].Disk, 500*time.Millisecond)
		}
		for range 2 {
			if c.replicatePayloads(1, 1); c.getDataShardCount() != 5 {
				t.Fatalf("the data shard count is %d, expected 5", c.getDataShardCount())
			}
		}
	})
}

func TestConcurrentPayloadsSurviveRandomFaults(t *testing.T) {
	for seed := range uint64(4) {
		runWithCluster(t, 7, func(t *testing.T, c *testCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			c.Network.SetDelay(0, 15*time.Millisecond)
			var uploads sync.WaitGroup
			for index := range 300 {
				key, store := Key{Stamp: 1, Attempt: [16]byte{byte(index), byte(index >> 8)}}, c.Nodes[1].Store
				c.keys = append(c.keys, key)
				uploads.Go(func() {
					// Nodes 1 to 4 are a majority that has no fault.
					if err := store.Replicate(t.Context(), key, generatePayload(index), c.Voters); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
				switch targetID := 5 + random.Uint64N(3); random.IntN(40) {
				case 0:
					c.Network.Isolate(storetest.FormatHost(targetID))
				case 1:
					c.Network.ResetConnections(storetest.FormatHost(targetID))
				case 2:
					c.Nodes[targetID].Disk.FailOperations(errorfs.OpFileSyncData)
				case 3:
					delaySyncs(c.Nodes[targetID].Disk, 300*time.Millisecond)
				case 4, 5, 6:
					c.Network.Heal()
					c.Nodes[targetID].Disk.SetFault(nil)
				}
				time.Sleep(time.Duration(random.IntN(100)/90*random.IntN(300)) * time.Millisecond)
			}
			uploads.Wait()
			c.expectSurvival()
		})
	}
}

func TestPayloadsSurviveLossOfMajorityMinusOne(t *testing.T) {
	for _, nodeCount := range []uint64{1, 2, 3, 5, 12} {
		runWithCluster(t, nodeCount, func(_ *testing.T, c *testCluster) {
			for _, ingress := range c.Voters {
				c.replicatePayloads(ingress, 1)
			}
			c.expectSurvival()
		})
	}
}

// The ledger and the blobs survive that too, so one lost disk and one flipped bit of three nodes lose nothing.
func TestHealthyOddClusterStoresOneMoreFragment(t *testing.T) {
	for _, nodeCount := range []uint64{3, 5, 7} {
		runWithCluster(t, nodeCount, func(_ *testing.T, c *testCluster) {
			for _, ingress := range c.Voters {
				c.replicatePayloads(ingress, 1)
			}
			time.Sleep(time.Second)
			c.expectSurvivalOfLosses(len(c.Voters)/2 + 1)
		})
	}
}

func TestReplicateNeedsExactlyAMajority(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c *testCluster) {
		for down := uint64(12); down > 7; down-- {
			c.CrashNodes(down)
			c.replicatePayloads(1, 3)
		}
		c.CrashNodes(7)
		if c.tryReplicate(1, 1) == nil {
			t.Fatal("6 of 12 nodes acknowledged a payload")
		}
		c.expectSurvivalOfLosses(5)
	})
}

func TestReplicateRefusesInvalidVoters(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, voters := range [][]uint64{nil, {1, 1, 2}} {
			if c.Nodes[1].Store.Replicate(t.Context(), Key{}, []byte{1}, voters) == nil {
				t.Fatalf("voters %v were accepted", voters)
			}
		}
	})
}

func TestLoadIsSpreadEvenly(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c *testCluster) {
		c.replicatePayloads(1, 110)
		var usedBytes []int
		for _, id := range c.Voters[1:] {
			usedBytes = append(usedBytes, c.Nodes[id].Disk.GetUsedBytes(t))
		}
		if slices.Max(usedBytes) > slices.Min(usedBytes)*11/10 {
			t.Fatalf("disk use of the storage nodes is %v", usedBytes)
		}
	})
}

func TestSlowAndFailingStorageNodesAreReplaced(t *testing.T) {
	faults := map[string]func(c *testCluster, id uint64){
		"isolated":    func(c *testCluster, id uint64) { c.Network.Isolate(storetest.FormatHost(id)) },
		"failed sync": func(c *testCluster, id uint64) { c.Nodes[id].Disk.FailOperations(errorfs.OpFileSyncData) },
		"slow sync":   func(c *testCluster, id uint64) { delaySyncs(c.Nodes[id].Disk, 5*time.Second) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			for _, faulty := range [][]uint64{{2}, {2, 3}, {2, 4, 6, 8, 10}} {
				runWithCluster(t, 12, func(t *testing.T, c *testCluster) {
					for _, id := range faulty {
						inject(c, id)
					}
					start := time.Now() // The clock is simulated, so this measures timers only.
					c.replicatePayloads(1, 12)
					if elapsed := time.Since(start); elapsed > 500*time.Millisecond {
						t.Fatalf("with faulty nodes %v, 12 payloads took %v", faulty, elapsed)
					}
					c.expectSurvival()
				})
			}
		})
	}
}

func TestReadAvoidsCorruptAndIsolatedStorageNodes(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c *testCluster) {
		c.replicatePayloads(1, 50)
		for _, id := range []uint64{2, 3, 4} {
			for _, content := range c.Nodes[id].Disk.GetContents(t) {
				for offset := 100; offset < len(content); offset += 512 {
					content[offset] ^= 1
				}
			}
			c.Network.Isolate(storetest.FormatHost(id + 3))
		}
		c.expectAllPayloads(2)
	})
}

func TestCollectDeletesThroughItsStampAndDeleteOnlyItsKeys(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		require.NoError(t, errors.Join(c.tryReplicate(1, 1), c.tryReplicate(1, 2), c.tryReplicate(1, 3)))
		for _, node := range c.Nodes {
			node.Store.Delete(c.keys[1:2])
		}
		if missing := c.readPayloads(1); !slices.Equal(missing, []int{1}) {
			t.Fatalf("missing payloads are %v, expected 1", missing)
		}
		for _, node := range c.Nodes {
			node.Store.Collect(2)
		}
		if missing := c.readPayloads(1); !slices.Equal(missing, []int{0, 1}) {
			t.Fatalf("missing payloads are %v, expected 0 and 1", missing)
		}
		if c.tryReplicate(1, 2) == nil {
			t.Fatal("a payload with a collected stamp was acknowledged")
		}
		time.Sleep(segment.CompactionDelay + time.Second)
		for _, node := range c.Nodes {
			if node.Disk.ContainsBytes(t, generatePayload(0)[:64]) || node.Disk.ContainsBytes(t, generatePayload(1)[:64]) {
				t.Fatalf("node %d has a collected payload on disk", node.ID)
			}
		}
	})
}

func TestNearlyFullDiskRefusesUntilSpaceReturns(t *testing.T) {
	runWithOptions(t, 1, Options{GetReservedBytes: func(int) int64 { return 100 << 20 }}, func(t *testing.T, c *testCluster) {
		for _, freeBytes := range []uint64{99 << 20, 101 << 20} {
			c.Nodes[1].Disk.Memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1000 << 20})
			time.Sleep(time.Second)
			checkError, replicateError := c.Nodes[1].Store.CheckWritable(), c.tryReplicate(1, 1)
			if isFull := freeBytes < 100<<20; isFull != (checkError != nil) || isFull != (replicateError != nil) {
				t.Fatalf("with %d free bytes, the errors are %v and %v", freeBytes, checkError, replicateError)
			}
		}
	})
}

func TestReadStopsOnVisitorErrorAndCancellation(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.replicatePayloads(1, 100)
		expected := errors.New("visitor failed")
		if _, err := c.Nodes[2].Store.Read(t.Context(), c.keys, c.Voters,
			func(int, []byte) error { return expected }); !errors.Is(err, expected) {
			t.Fatalf("Read returned %v", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		missing, err := c.Nodes[2].Store.Read(ctx, c.keys, c.Voters, func(int, []byte) error { cancel(); return nil })
		if !errors.Is(err, context.Canceled) || len(missing) > 0 {
			t.Fatalf("a canceled Read missed %d payloads and returned %v", len(missing), err)
		}
	})
}

func TestStoresShareOneCacheAndKnowTheirFirstCachedStamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const limitBytes = 1000
		shared := NewCache(limitBytes)
		stores, ownKeys := [2]*Store{{cache: &storeCache{shared: shared}}, {cache: &storeCache{shared: shared}}}, [2][]Key{}
		var keys []Key
		for index := range rapid.IntRange(1, 50).Draw(t, "count") {
			storeIndex, key := rapid.IntRange(0, 1).Draw(t, "store"), Key{Stamp: uint64(index / 3), Attempt: [16]byte{byte(index)}}
			data := make([]byte, rapid.IntRange(1, 300).Draw(t, "size"))
			if keys = append(keys, key); rapid.Bool().Draw(t, "is rebuilt") {
				stores[storeIndex].CachePayload(key, data)
			} else {
				stores[storeIndex].cache.addPayload(key, data)
				ownKeys[storeIndex] = append(ownKeys[storeIndex], key)
			}
		}
		byteCount := 0
		for storeIndex, store := range stores {
			var expectedStamp uint64
			for _, key := range keys {
				data, exists := store.cache.getPayload(key)
				if byteCount += len(data); !exists && slices.Contains(ownKeys[storeIndex], key) {
					expectedStamp = key.Stamp + 1
				}
			}
			if actual := store.GetFirstCachedStamp(); actual != expectedStamp {
				t.Fatalf("the first cached stamp of store %d is %d, expected %d", storeIndex, actual, expectedStamp)
			}
		}
		if byteCount > limitBytes {
			t.Fatalf("the stores cache %d bytes, expected at most %d", byteCount, limitBytes)
		}
	})
}
