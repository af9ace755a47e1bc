package blob

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// expectSurvivalOfLosses reads data from the disks of every set of nodes that remains after the loss of lostCount.
func (c testCluster) expectSurvivalOfLosses(data []byte, lostCount int) {
	c.t.Helper()
	c.CrashNodes(c.Voters...)
	c.StartNodes(c.Voters...)
	for mask := range uint(1) << len(c.Voters) {
		if bits.OnesCount(mask) != lostCount {
			continue
		}
		survivors := slices.DeleteFunc(slices.Clone(c.Voters), func(id uint64) bool { return mask>>(id-1)&1 == 1 })
		reader := c.Nodes[survivors[len(survivors)-1]].Store
		if actual, err := reader.Get(c.t.Context(), computeManifest(data), survivors); err != nil || !bytes.Equal(actual, data) {
			c.t.Fatalf("nodes %v give %d bytes and error %v", survivors, len(actual), err)
		}
	}
}

func TestDispersedBlobSurvivesAnyMinorityLoss(t *testing.T) {
	for name, injectFault := range map[string]func(c testCluster, id uint64){
		"failing": func(c testCluster, id uint64) { c.Nodes[id].Disk.FailOperations(errorfs.OpFileSyncData) },
		"slow":    stallDisk,
	} {
		for faultyCount := range 4 {
			t.Run(fmt.Sprint(faultyCount, " ", name), func(t *testing.T) {
				runWithCluster(t, 8, func(t *testing.T, c testCluster) {
					for _, id := range c.Voters[8-faultyCount:] {
						injectFault(c, id)
					}
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					data := storetest.GenerateBytes(1, 10_001)
					require.NoError(t, c.Nodes[1].Store.Write(ctx, 1, newChunks(data), c.Voters, PlacementFragments))
					c.expectSurvivalOfLosses(data, len(c.Voters)/2)
				})
			})
		}
	}
}

func TestBlobOfDegradedClusterRegainsItsMarginWhenNodesReturn(t *testing.T) {
	runWithCluster(t, 8, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 6400)
		digests := []Digest{ComputeDigest(data)}
		c.CrashNodes(6, 7, 8)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
		if size := len(require.Value(c.Nodes[2].Store.handleFetch(t.Context(), 0, digests[0][:]))); size !=
			erasure.HeaderBytes+len(data)/2 {
			t.Fatalf("node 2 stores a fragment of %d bytes, expected half of the blob", size)
		}
		c.expectSurvivalOfLosses(data, 3)
		store := c.Nodes[8].Store
		require.NoError(t, store.EnsureChunks(t.Context(),
			View{Voters: c.Voters, SettledStamp: 1}, store.SelectAbsent(digests), GoalOwnShare))
		c.expectSurvivalOfLosses(data, 4)
	})
}

func TestFragmentsAreSmallAndFollowTheLiveSet(t *testing.T) {
	runWithCluster(t, 12, func(t *testing.T, c testCluster) {
		blobs := generateBlobs(0, 2, 64_000)
		live, garbage := ComputeDigest(blobs[0]), ComputeDigest(blobs[1])
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(blobs...), c.Voters, PlacementFragments))
		time.Sleep(time.Second)
		for _, id := range c.Voters {
			store := c.Nodes[id].Store
			store.Collect(1, []Digest{live})
			if absent := store.SelectAbsent([]Digest{live, garbage}); !slices.Equal(absent, []Digest{garbage}) {
				t.Errorf("node %d lacks %v, expected only the collected blob", id, absent)
			}
			if size := len(require.Value(store.handleFetch(t.Context(), 0, live[:]))); size != erasure.HeaderBytes+10_688 {
				t.Errorf("node %d stores %d bytes, expected a sixth of the blob", id, size)
			}
		}
		require.NoError(t, c.Nodes[2].Store.EnsureChunks(t.Context(),
			View{Voters: c.Voters[1:], SettledStamp: 1}, []Digest{live}, GoalCopy))
		c.expectDurable(2, blobs[:1])
	})
}

func TestIncompleteSecondEncodingReplacesNoFragment(t *testing.T) {
	runWithCluster(t, 7, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 1000)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
		// Of these voters only 1, 6 and 7 exist.
		if c.Nodes[1].Store.Write(t.Context(), 2, newChunks(data), []uint64{1, 6, 7, 8, 9, 10}, PlacementFragments) == nil {
			t.Error("fragments on 3 of 6 voters count as durable")
		}
		c.expectSurvivalOfLosses(data, len(c.Voters)/2)
	})
}

func TestBlobIsReadWhileADiskIsStalled(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c testCluster) {
		data := storetest.GenerateBytes(1, 1000)
		require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
		stallDisk(c, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if actual, err := c.Nodes[2].Store.Get(ctx, computeManifest(data), c.Voters); err != nil || !bytes.Equal(actual, data) {
			t.Errorf("got %d bytes and error %v", len(actual), err)
		}
	})
}

func stallDisk(c testCluster, id uint64) {
	c.Nodes[id].Disk.SetFault(func(errorfs.Op) error {
		time.Sleep(time.Minute)
		return nil
	})
}

func TestFaultyDiskCostsTheOthersOneAbandonedEncoding(t *testing.T) {
	for name, injectFault := range map[string]func(c testCluster, id uint64){
		"failing": func(c testCluster, id uint64) { c.Nodes[id].Disk.FailOperations(errorfs.OpFileSyncData) },
		"slow":    stallDisk,
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 8, func(t *testing.T, c testCluster) {
				store, blobs := c.Nodes[1].Store, generateBlobs(0, 5, 1000)
				writeBlobs := func(blobs [][]byte) {
					for _, data := range blobs {
						require.NoError(t, store.Write(t.Context(), 1, newChunks(data), c.Voters, PlacementFragments))
						time.Sleep(5 * time.Second)
					}
				}
				injectFault(c, 8)
				writeBlobs(blobs[:3])
				if name == "failing" {
					view := View{Voters: c.Voters, SettledStamp: 1}
					require.NoError(t, store.EnsureChunks(t.Context(), view, []Digest{ComputeDigest(blobs[2])}, GoalLargestCode))
				}
				c.expectCodes(2, blobs[0], 3, 4)
				c.expectCodes(2, blobs[2], 3)

				c.Nodes[8].Disk.SetFault(func(errorfs.Op) error { return nil })
				time.Sleep(3 * time.Minute)
				writeBlobs(blobs[3:])
				c.expectCodes(2, blobs[4], 4)
			})
		})
	}
}
