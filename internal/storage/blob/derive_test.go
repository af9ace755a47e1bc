package blob

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestVoterThatCannotDeriveABlobReceivesItsCopy(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c testCluster) {
		derivation := []byte("pattern")
		blobs := [][]byte{bytes.Repeat(derivation, 100), []byte("a blob without a derivation")}
		c.Nodes[2].Store.HandleDerivations(func(_ context.Context, received []byte) ([]byte, error) { return bytes.Repeat(received, 100), nil })
		c.Nodes[3].Store.HandleDerivations(func(context.Context, []byte) ([]byte, error) { return []byte("other values"), nil })
		c.Nodes[4].Store.HandleDerivations(func(context.Context, []byte) ([]byte, error) { return nil, errors.New("a source is missing") })
		// Node 5 has no handler.
		derivations := map[Digest][]byte{ComputeDigest(blobs[0]): derivation}
		require.NoError(t, c.Nodes[1].Store.WriteDerived(t.Context(), 1, indexBlobs(blobs...), derivations, c.Voters, PlacementCopies))
		time.Sleep(time.Second)
		for _, voter := range c.Voters {
			c.expectDurable(voter, blobs)
		}
	})
}
