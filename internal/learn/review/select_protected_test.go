package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestProtectedUpdatesDoNotAffectTheSample(t *testing.T) {
	config := grouping.DefaultConfig()
	pool := grouping.NewPool(config, grouping.NewInitialSeeds(config, 1, 1))
	var cohort, all []grouping.Update
	for index := range 2 * MaxSamplesPerEpoch {
		update := grouping.Update{Client: grouping.ClientKey{byte(index), byte(index >> 8)}, Outcome: grouping.Outcome{SquaredDistance: float32(index)}}
		cohort, all = append(cohort, update), append(all, grouping.Update{IsProtected: true, Outcome: grouping.Outcome{SquaredDistance: 1e6}}, update)
	}
	var expected []bool
	for _, isSelected := range SelectSamples(pool, cohort) {
		expected = append(expected, false, isSelected)
	}
	if !slices.Equal(SelectSamples(pool, all), expected) {
		t.Error("the sample differs from that of the cohort alone")
	}
}
