package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLossIsNotConfirmedForBlobOfUnreachableNodes(t *testing.T) {
	for _, placement := range []Placement{PlacementCopies, PlacementFragments} {
		runWithCluster(t, 5, func(t *testing.T, c testCluster) {
			c.CrashNodes(5)
			data := generateBlobs(0, 1, 10_000)[0]
			require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, placement))
			c.CrashNodes(1, 2, 3, 4)
			c.StartNodes(5)
			store := c.Nodes[5].Store
			_, readError := store.Get(t.Context(), computeManifest(data), c.Voters)
			require.ErrorIs(t, readError, ErrNotFound)
			digests := []Digest{ComputeDigest(data)}
			_, err := store.FindLostChunks(t.Context(), View{Voters: c.Voters[1:]}, digests)
			require.ErrorContains(t, err, "nodes [2 3 4] do not answer")
			require.True(t, !store.IsLostOnMajority(t.Context(), readError, digests[0][:], c.Voters), "one of 5 nodes confirms the loss")
			require.True(t,
				len(require.Value(store.FindLostChunks(t.Context(), View{Voters: []uint64{5}}, digests))) == 1, "node 5 supplies the blob")
			c.StartNodes(2, 3, 4)
			require.True(t,
				len(require.Value(store.FindLostChunks(t.Context(), View{Voters: c.Voters[1:]}, digests))) == 0, "the blob is still lost")
			require.True(t, !store.IsLostOnMajority(t.Context(), readError, digests[0][:], c.Voters), "a majority still confirms the loss")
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
		_, readError := c.Nodes[1].Store.Get(t.Context(), digests[0][:], c.Voters)
		require.True(t, c.Nodes[1].Store.IsLostOnMajority(t.Context(), readError, digests[0][:], c.Voters), "no majority confirms the loss")
		lost := require.Value(c.Nodes[1].Store.FindLostChunks(t.Context(), View{Voters: c.Voters}, digests))
		require.True(t, len(lost) == 1 && lost[0] == digests[0], "the lost blobs are %v, expected only %v", lost, digests[0])
	})
}

func TestLossIsNotConfirmedAfterReadError(t *testing.T) {
	for name, placement := range map[string]Placement{"copies": PlacementCopies, "fragments": PlacementFragments} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 5, func(t *testing.T, c testCluster) {
				data := generateBlobs(0, 1, 64_000)[0]
				require.NoError(t, c.Nodes[1].Store.Write(t.Context(), 1, newChunks(data), c.Voters, placement))
				// The restart empties the caches.
				c.CrashNodes(c.Voters...)
				c.StartNodes(c.Voters...)
				for _, id := range c.Voters {
					c.Nodes[id].Disk.FailOperations(errorfs.OpOpen)
				}
				digest := ComputeDigest(data)
				require.True(t, !c.Nodes[1].Store.IsLostOnMajority(t.Context(),
					notFoundError{digest}, digest[:], c.Voters), "a majority confirms the loss")
				lost, _ := c.Nodes[1].Store.FindLostChunks(t.Context(), View{Voters: c.Voters}, []Digest{digest})
				require.True(t, len(lost) == 0, "the blob counts as lost")
			})
		})
	}
}
