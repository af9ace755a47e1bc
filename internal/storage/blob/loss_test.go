package blob

import (
	"testing"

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
