package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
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

// The work of a review follows the task time, and each failed test of a redundant group involves the sample of the largest one.
func TestOneReviewHasEnoughWorkToRemoveTheRedundantInitialGroups(t *testing.T) {
	t.Parallel()
	config := grouping.DefaultConfig()
	p := newPopulation(t, config, 4096)
	var communities [][]int
	for rank := range 12 {
		communities = append(communities, p.addCommunity(nil, 1.2, 500/(rank+1)))
	}
	p.onEpoch = func() {
		count := len(p.backend.state.Groups)
		require.True(t, count >= config.InitialSeeds || count <= len(communities)+2,
			"a review has left %d groups for %d communities", count, len(communities))
	}
	p.uploadUpdates(slices.Concat(communities...), 100, 2)
	p.requireOwnGroups(communities...)
}
