package check

import (
	"cmp"
	"math"
	"slices"
)

const (
	// DefaultThreshold is the similarity at which, to second order, a converged model and the initial one have equal losses.
	DefaultThreshold = 0.5
	// TypicalSimilarity is the highest threshold. A sampled client below it also evaluates the initial model.
	TypicalSimilarity = 0.8
)

// ComputeThreshold returns the similarity from which the served model covers a client of its group.
//
// It lies halfway between the least similar client that the model has helped, and the next one that it has harmed,
// or else 0. If the two kinds overlap, it is the highest one that misjudges the fewest clients.
func (s *State) ComputeThreshold() (threshold float64) {
	if s.Unproven {
		return math.Inf(1)
	}
	gains := slices.SortedStableFunc(slices.Values(s.InitialGains), func(left, right *Gain) int { return cmp.Compare(right.Similarity, left.Similarity) })
	// The trials have shown a gain at the centroid, whose similarity is 1.
	gains = slices.Concat([]*Gain{{Similarity: 1}}, gains, []*Gain{{}})
	// A balance is the number of helped clients above a threshold, minus that of the harmed ones.
	var balance, bestBalance, defaultBalance float64
	for index, gain := range gains[:len(gains)-1] {
		if balance += math.Copysign(1, float64(gain.Value)); balance > bestBalance {
			bestBalance, threshold = balance, float64(min(gain.Similarity, (gain.Similarity+max(gains[index+1].Similarity, 0))/2))
		}
		if gain.Similarity >= DefaultThreshold {
			defaultBalance = balance
		}
	}
	// One report is too noisy to withdraw the model from other clients.
	if bestBalance-defaultBalance <= 1 {
		return min(threshold, DefaultThreshold)
	}
	return min(threshold, TypicalSimilarity)
}

// MoveCoverage records that the served model has passed for a centroid that its former one did not cover.
// Its trial compared it with a model for other clients, so it can still be worse than the initial model.
func (s *State) MoveCoverage() {
	s.Unproven, s.InitialGains = true, listLatest(s.InitialGains, minClientCount)
	for _, gain := range s.InitialGains {
		gain.Similarity = 1
	}
}

// ReviewCoverage clears Unproven if the latest gains allow it, and drops the gains of models with under half of releasedMass.
func (s *State) ReviewCoverage(releasedMass float64) {
	if s.Unproven {
		estimate := estimateGain(listLatest(s.InitialGains, minClientCount))
		s.Unproven = estimate.ClientCount == 0 || estimate.Mean < 0
	}
	s.InitialGains = slices.DeleteFunc(s.InitialGains, func(gain *Gain) bool { return !s.Unproven && 2*float64(gain.Mass) < releasedMass })
}
