package grouping

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestErasureRemovesRepeatedSignatureFromLegacySpare(t *testing.T) {
	const spareID = 2
	client, signature := ClientKey{1}, []float32{3, 4}
	isKeptAfterErasure := func(updateCount int, isLegacy bool) bool {
		spare := newRandomSeed(spareID, len(signature), 1, 0)
		spare.Spare = true
		pool := NewPool(DefaultConfig(), append(newTestPool([]float32{-30, -40}).ListSeeds(), spare))
		for range updateCount {
			update := Update{Client: client, Outcome: pool.Compete(signature), Balance: BalanceOne}
			pool, _ = advancePool(pool, []Update{update}, [][]float32{signature}, 0)
		}
		require.True(t, slices.Equal(pool.GetSeed(spareID).Centroid, signature), "the spare's centroid is not the signature before the erasure")
		if isLegacy {
			pool.GetSeed(spareID).state.CentroidClient = nil // Release 0.3.0 does not store this field.
		}
		return slices.Equal(pool.EraseClient(client).GetSeed(spareID).Centroid, signature)
	}
	require.True(t, !isKeptAfterErasure(3, false), "a spare with a CentroidClient has the signature of the erased client")
	require.True(t, !isKeptAfterErasure(1, true), "a legacy spare that won 1 update has the signature of the erased client")
	require.True(xfail.Mark(t), !isKeptAfterErasure(3, true), "a legacy spare that won 3 updates has the signature of the erased client")
}
