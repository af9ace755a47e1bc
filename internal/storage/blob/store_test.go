package blob

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

type testCluster struct {
	*storetest.Cluster[*Store]
	t *testing.T
}

func startCluster(t *testing.T, nodeCount uint64) testCluster {
	return testCluster{t: t, Cluster: storetest.StartCluster(t, nodeCount, func(node *storetest.Node[*Store]) (*Store, error) {
		return Open(Options{FS: node.Disk.FS, Directory: storetest.Directory, Transport: node.Transport, NodeID: node.ID})
	})}
}

func runWithCluster(t *testing.T, nodeCount uint64, test func(t *testing.T, c testCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, startCluster(t, nodeCount)) })
}

func generateBlobs(firstSeed, count, size int) (blobs [][]byte) {
	for index := range count {
		blobs = append(blobs, storetest.GenerateBytes(firstSeed+index, size))
	}
	return blobs
}

func newChunks(blobs ...[]byte) (chunks []Chunk) {
	for _, data := range blobs {
		chunks = append(chunks, NewChunk(data))
	}
	return chunks
}

func computeManifest(data []byte) Manifest {
	manifest, _ := Split(data)
	return manifest
}

func (c testCluster) replicateBlobs(stamp uint64, blobs [][]byte) []Digest {
	c.t.Helper()
	require.NoError(c.t, c.Nodes[1].Store.Write(c.t.Context(), stamp, newChunks(blobs...), c.Voters, PlacementCopies))
	var digests []Digest
	for _, data := range blobs {
		digests = append(digests, ComputeDigest(data))
	}
	return digests
}

// expectDurable restarts a node after a power loss, and reads blobs from its disk alone.
func (c testCluster) expectDurable(nodeID uint64, blobs [][]byte) {
	c.t.Helper()
	c.CrashNodes(nodeID)
	c.StartNodes(nodeID)
	for index, expected := range blobs {
		if data, err := c.Nodes[nodeID].Store.Get(c.t.Context(), computeManifest(expected), nil); err != nil ||
			!bytes.Equal(data, expected) {
			c.t.Fatalf("node %d: blob %d has %d bytes and error %v", nodeID, index, len(data), err)
		}
	}
}

func TestReplicateWaitsForAMajorityAndReachesEveryVoter(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c testCluster) {
		c.Network.Isolate(storetest.FormatHost(4))
		c.Network.Isolate(storetest.FormatHost(5))
		blobs := append(generateBlobs(0, 10, 600<<10), []byte{})
		c.replicateBlobs(1, blobs)
		c.Network.Heal()
		c.CrashNodes(2, 3) // Node 1 stays up to finish its sends.
		for _, id := range c.Voters {
			c.expectDurable(id, blobs)
		}
	})
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c testCluster) {
		c.Nodes[1].Disk.FailOperations(errorfs.OpFileSyncData)
		c.replicateBlobs(1, generateBlobs(0, 2, 100))
		c.Nodes[2].Disk.FailOperations(errorfs.OpFileSyncData)
		if err := c.Nodes[1].Store.Write(t.Context(), 1, newChunks(generateBlobs(2, 2, 100)...), c.Voters, PlacementCopies); err == nil {
			t.Fatal("1 of 3 nodes acknowledged blobs")
		}
	})
}

func TestEnsureFetchesAbsentAndRepairsCorruptBlobs(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c testCluster) {
		c.CrashNodes(4, 5)
		blobs := generateBlobs(0, 40, 1000)
		digests := c.replicateBlobs(1, blobs)
		c.CrashNodes(1, 2, 3)
		c.StartNodes(c.Voters...)
		c.Nodes[1].Disk.FlipBit(t, blobs[7], 5)
		c.Nodes[2].Disk.FlipBit(t, blobs[7], 5)
		for _, id := range []uint64{1, 5} {
			store := c.Nodes[id].Store
			require.NoError(t, errors.Join(store.Scrub(t.Context()),
				store.EnsureChunks(t.Context(), View{Voters: c.Voters, SettledStamp: 1}, digests, GoalCopy)))
			c.expectDurable(id, blobs)
		}
		c.Nodes[5].Disk.FailOperations(errorfs.OpOpen, errorfs.OpCreate, errorfs.OpFileWrite)
		if err := c.Nodes[5].Store.EnsureChunks(t.Context(), View{SettledStamp: 2}, digests, GoalCopy); err != nil {
			t.Fatalf("EnsureChunks of stored blobs did I/O: %v", err)
		}
		if err := c.Nodes[5].Store.EnsureChunks(t.Context(), View{Voters: c.Voters, SettledStamp: 2},
			[]Digest{{1}}, GoalCopy); !errors.Is(err, ErrNotFound) {
			t.Fatalf("EnsureChunks of an unknown digest returned %v", err)
		}
	})
}

func TestEnsureLiveSkipsOnlyTheBlobsThatAreNoLongerLive(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c testCluster) {
		c.CrashNodes(3)
		blobs := generateBlobs(0, 4, 1000)
		digests := c.replicateBlobs(1, blobs)
		c.CrashNodes(1, 2)
		c.StartNodes(c.Voters...)
		for _, id := range c.Voters {
			c.Nodes[id].Store.Collect(1, digests[:2])
		}
		ensureLive := func(live ...Digest) error {
			return c.Nodes[3].Store.EnsureLive(t.Context(), View{Voters: c.Voters, SettledStamp: 1},
				digests, GoalCopy, func() ([]Digest, error) { return live, nil })
		}
		laterDigest := Digest{1}
		require.NoError(t, ensureLive(digests[0], digests[1], laterDigest))
		require.ErrorIs(t, ensureLive(digests[:3]...), ErrNotFound)
		c.expectDurable(3, blobs[:2])
	})
}

func TestCollectRespectsLiveSetAndRaisedStamps(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c testCluster) {
		blobs := generateBlobs(0, 4, 1000)
		digests := c.replicateBlobs(1, blobs)
		c.replicateBlobs(5, blobs[1:2])
		c.expectDurable(1, blobs)
		store := c.Nodes[1].Store
		require.NoError(t, store.EnsureChunks(t.Context(), View{SettledStamp: 5}, digests[2:3], GoalCopy))
		store.Collect(4, digests[:1])
		if _, err := store.Get(t.Context(), digests[3][:], c.Voters); !errors.Is(err, ErrNotFound) {
			t.Fatalf("Get of a collected blob returned %v", err)
		}
		require.NoError(t, store.EnsureChunks(t.Context(), View{SettledStamp: 0}, digests[:3], GoalCopy))
	})
}

func TestDiskUseIsLevelWhenFewBlobsStayLive(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c testCluster) {
		const blobBytes, batchSize = 4000, 20
		var survivors [][]byte
		var live []Digest
		for epoch := range 120 {
			blobs := generateBlobs(epoch*batchSize, batchSize, blobBytes)
			live, survivors = append(live, c.replicateBlobs(uint64(epoch), blobs)[0]), append(survivors, blobs[0])
			c.Nodes[1].Store.Collect(uint64(epoch), live)
			time.Sleep(time.Second)
			synctest.Wait()
			recentBytes := int(segment.CompactionDelay/time.Second+2) * batchSize * blobBytes
			if usedBytes := c.Nodes[1].Disk.GetUsedBytes(t); usedBytes > 2*len(live)*blobBytes+recentBytes {
				t.Fatalf("epoch %d: %d live blobs use %d bytes", epoch, len(live), usedBytes)
			}
		}
		c.expectDurable(1, survivors)
	})
}

func TestBlobOfSeveralChunksIsReadWhole(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c testCluster) {
		content := storetest.GenerateBytes(1, 2*ChunkBytes+1)
		identities := map[Digest]bool{}
		for size, expectedCount := range map[int]int{0: 1, ChunkBytes: 1, ChunkBytes + 1: 2, 2 * ChunkBytes: 2, len(content): 3} {
			manifest, chunks := Split(content[:size])
			require.True(t, len(chunks) == expectedCount, "%d bytes are %d chunks, expected %d", size, len(chunks), expectedCount)
			require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, chunks, c.Voters, PlacementFragments))
			actual := require.Value(c.Nodes[2].Store.Get(t.Context(), manifest, c.Voters))
			require.True(t, bytes.Equal(actual, content[:size]), "a blob of %d bytes is read as %d other bytes", size, len(actual))
			identities[manifest.ComputeIdentity()] = true
		}
		require.True(t, len(identities) == 5, "5 blobs, which share chunks, have %d identities", len(identities))
	})
}

func TestCacheIsBoundedAndFollowsTheLiveSet(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c testCluster) {
		const blobBytes, cachedCount = 4096, 3
		store, blobs := c.Nodes[1].Store, generateBlobs(0, 10*cachedCount, blobBytes)
		store.cache = NewCache(cachedCount * blobBytes)
		require.NoError(t, store.Write(t.Context(), 1, newChunks(blobs...), c.Voters, PlacementFragments))
		for _, data := range blobs {
			require.Value(store.Get(t.Context(), computeManifest(data), c.Voters))
		}
		c.CrashNodes(2, 3, 4)
		countReadable := func() (count int) {
			for _, data := range blobs {
				if _, err := store.Get(t.Context(), computeManifest(data), c.Voters); err == nil {
					count++
				}
			}
			return count
		}
		require.True(t, countReadable() == cachedCount, "%d blobs are in memory, expected %d", countReadable(), cachedCount)
		store.Collect(1, []Digest{ComputeDigest(blobs[len(blobs)-1])})
		require.True(t, countReadable() == 1, "%d blobs are in memory after the collection, expected 1", countReadable())
	})
}

func FuzzDecodeStoreRequest(f *testing.F) {
	encoded := require.Value(encodeChunks(purposeWrite, 1, newChunks([]byte("blob")), 2, map[uint64]int{1: 3}))
	request := slices.Concat(encoded.requests[1]...)
	f.Add(request)
	f.Add(request[:len(request)-1])
	f.Fuzz(func(t *testing.T, request []byte) {
		_, records, err := decodeStoreRequest(request)
		var encoded []byte
		for _, record := range records {
			_ = checkRecord(record)
			encoded = slices.Concat(encoded, encodeRecordHeader(record.Key, len(record.Body)), record.Body)
		}
		if err == nil && !bytes.Equal(encoded, request[requestHeaderBytes:]) {
			t.Fatalf("request %x encodes back to %x", request, encoded)
		}
	})
}
