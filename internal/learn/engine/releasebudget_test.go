package engine

import (
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestReleaseBudgetPrefersTheLongestWaitAndGrowsWithTime(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{1}, []float32{2}, []float32{3}, []float32{4})
	// A plan reads no model, so the layout alone makes each one half of minReleaseBytes.
	c.Layout.ParameterCount = minReleaseBytes / 8
	var updates []grouping.Update
	// Group 1 has waited longest, but has nothing to release.
	for group, releasedVersion := range map[uint64]uint64{2: 3, 3: 1, 4: 2} {
		c.Groups[group].Check.CandidateVersion = releasedVersion
		for _, update := range c.newUpdates(100, group, c.GetBase(group), nil) {
			updates = append(updates, update.Update)
		}
	}
	for elapsedSeconds, expected := range map[float64][]uint64{2: {3, 4}, 60: {2, 3, 4}} {
		released := slices.Sorted(maps.Keys(c.PlanEpoch(updates, nil, elapsedSeconds).isReleasePlanned))
		if !slices.Equal(released, expected) {
			t.Errorf("an epoch of %v s releases groups %v, expected %v", elapsedSeconds, released, expected)
		}
	}
}
