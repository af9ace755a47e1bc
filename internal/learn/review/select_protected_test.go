package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestProtectedUpdatesDoNotAffectTheSample(t *testing.T) {
	var cohort, all []grouping.Update
	for index := range 4 * samplesPerSecond {
		update := grouping.Update{Client: grouping.ClientKey{byte(index), byte(index >> 8)}, Outcome: grouping.Outcome{SquaredDistance: float32(index)}}
		cohort, all = append(cohort, update), append(all, grouping.Update{IsProtected: true, Outcome: grouping.Outcome{SquaredDistance: 1e6}}, update)
	}
	var expected []bool
	for _, isSelected := range SelectSamples(cohort, 2) {
		expected = append(expected, false, isSelected)
	}
	if !slices.Equal(SelectSamples(all, 2), expected) {
		t.Error("the sample differs from that of the cohort alone")
	}
}
