package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLossIsNotConfirmedForBlobOfUnreachableNodes(t *testing.T) {
	for _, placement := range []Placement{PlacementCopies, PlacementLocalCopy} {
		runWithCluster(t, 5, func(t *testing.T, c testCluster) {
			c.CrashNodes(5)
			data := generateBlobs(0, 1, 10_000)[0]
			require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, indexBlobs(data), c.Voters, placement))
			c.CrashNodes(1, 2, 3, 4)
			c.StartNodes(5)
			store := c.Nodes[5].Store
			_, readError := store.Get(t.Context(), ComputeDigest(data), c.Voters)
			require.ErrorIs(t, readError, ErrNotFound)
			require.ErrorContains(t, store.ConfirmLoss(t.Context(), readError, c.Voters[1:]), "node 2 may hold")
			require.NoError(t, store.ConfirmLoss(t.Context(), readError, []uint64{5}))
			c.StartNodes(2, 3, 4)
			require.ErrorContains(t, store.ConfirmLoss(t.Context(), readError, c.Voters[1:]), "readable again")
		})
	}
}

func TestLossIsConfirmedForCorruptCopy(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c testCluster) {
		blobs := generateBlobs(0, 2, 1000)
		digests := c.replicateBlobs(1, blobs)
		c.CrashNodes(1)
		c.StartNodes(1)
		c.Nodes[1].Disk.FlipBit(t, blobs[0], 5)
		_, readError := c.Nodes[1].Store.Get(t.Context(), digests[0], c.Voters)
		require.NoError(t, c.Nodes[1].Store.ConfirmLoss(t.Context(), readError, c.Voters))
	})
}

func TestLossIsNotConfirmedAfterReadError(t *testing.T) {
	for name, placement := range map[string]Placement{"copies": PlacementCopies, "fragments": PlacementFragments} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 5, func(t *testing.T, c testCluster) {
				data := generateBlobs(0, 1, 64_000)[0]
				require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, indexBlobs(data), c.Voters, placement))
				// The restart empties the caches.
				c.CrashNodes(c.Voters...)
				c.StartNodes(c.Voters...)
				for _, id := range c.Voters {
					c.Nodes[id].Disk.FailOperations(errorfs.OpOpen)
				}
				require.ErrorContains(t, c.Nodes[1].Store.ConfirmLoss(t.Context(), notFoundError{ComputeDigest(data)}, c.Voters), "may hold")
			})
		})
	}
}
