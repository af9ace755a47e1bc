package engine

import (
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEpochReleasesItsGroupsAndTheIdleOnesThatHaveWaitedLongest(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{1}, []float32{2}, []float32{3}, []float32{4}, []float32{5})
	listUpdates := func(groups ...uint64) (updates []grouping.Update) {
		for _, group := range groups {
			for _, update := range c.newUpdates(100, group, c.GetBase(group), nil) {
				updates = append(updates, update.Update)
			}
		}
		return updates
	}
	// Deferred steps leave groups 2 to 4 releasable. Group 1 has waited longest, but has nothing to release.
	updates := listUpdates(2, 3, 4)
	epoch, sums := c.PlanEpoch(updates, nil, 1), map[uint64]Sums{1: {}, 2: {}, 3: {}, 4: {}, 5: {}}
	for index, update := range updates {
		epoch.AddDelta(sums[update.Group], index, Values{1})
	}
	var seeds []*grouping.Seed
	groups := map[uint64]*Group{}
	for id, candidateVersion := range []uint64{0, 3, 1, 2, 4} {
		seed, group, err := epoch.BufferSeed(t.Context(), uint64(id+1), sums[uint64(id+1)], false)
		require.NoError(t, err)
		seeds, groups[seed.ID], group.Check.CandidateVersion, group.Check.BudgetedVersion = append(seeds, seed), group, candidateVersion, 0
	}
	c.State = epoch.BuildState(seeds, groups)
	// A plan reads no model, so the layout alone makes each one half of nodeStepBytes.
	c.Layout.ParameterCount = nodeStepBytes / 8
	for _, test := range []struct{ active, expected []uint64 }{
		{nil, []uint64{3, 4}},
		{[]uint64{5}, []uint64{3, 4, 5}},
		{[]uint64{1, 3, 5}, []uint64{1, 2, 3, 4, 5}},
	} {
		released := slices.Sorted(maps.Keys(c.PlanEpoch(listUpdates(test.active...), nil, 2).isReleasePlanned))
		require.True(t, slices.Equal(released, test.expected), "the epoch of %+v releases groups %v", test, released)
	}
}

func TestOpenTrialsAreDecidedInTurn(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{1}, []float32{2}, []float32{3}, []float32{4}, []float32{5})
	c.Layout.ParameterCount, c.NodeCount = nodeStepBytes/4, 2
	for _, group := range c.Groups {
		group.Check.Trial = &check.Trial{}
	}
	isDecided := map[uint64]bool{}
	for range 3 {
		c.Version++
		planned := c.PlanEpoch(nil, nil, 2).isDecisionPlanned
		require.True(t, len(planned) == 2, "an epoch decides the trials of %v, expected 2", planned)
		maps.Copy(isDecided, planned)
	}
	require.True(t, len(isDecided) == len(c.Groups), "three epochs decide only the trials of %v", isDecided)
}
