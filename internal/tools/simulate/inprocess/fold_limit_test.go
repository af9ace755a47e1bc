package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEachReviewUsesItsFoldLimitUntilNoGroupIsRedundant(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.backend.reviewer.MaxFoldCount = 4
	first, second := f.addCommunity(f.drawPoint(nil, 1), 15, 0), f.addCommunity(f.drawPoint(nil, 1), 15, 0)
	f.runRounds(20, 0.01, first, second)
	foldCounts := map[uint64]int{}
	for _, event := range f.backend.events {
		if event.Successor != 0 {
			foldCounts[event.Version]++
			require.True(t, foldCounts[event.Version] <= 4, "version %d has over 4 folds", event.Version)
		}
	}
	require.True(t, len(f.backend.state.Groups) == 2, "there are %d groups after the folds %v; expected 2", len(f.backend.state.Groups), foldCounts)
}
