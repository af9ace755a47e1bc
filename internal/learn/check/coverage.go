package check

import (
	"cmp"
	"math"
	"slices"
)

const (
	// DefaultThreshold is the similarity at which, to second order, a converged model and the initial one have equal losses.
	DefaultThreshold = 0.5
	// The threshold is maxThreshold while most clients from minBorderSimilarity to there are harmed.
	// It is TypicalSimilarity if that holds up to there, and for the clients between the two alone.
	minBorderSimilarity, maxThreshold = 0.4, 0.65
	// TypicalSimilarity is the similarity below which a sampled client also evaluates the initial model.
	TypicalSimilarity = 0.8
)

// ComputeThreshold returns the similarity from which the served model covers a client of its group.
//
// Reports lower it to halfway between the least similar client that the model has helped, and the next one that it has harmed,
// or else 0. If the two kinds overlap, it is the highest one that misjudges the fewest clients. Raising it takes a majority.
// If isNoisy, the group's own clients often have a low similarity. It is then never raised, and a helped client counts three times.
func (s *State) ComputeThreshold(isNoisy bool) (threshold float64) {
	if s.Unproven {
		return math.Inf(1)
	}
	positiveGainWeight := 1
	switch {
	case isNoisy:
		positiveGainWeight = 3
	case s.harmsMajority(minBorderSimilarity, TypicalSimilarity) && s.harmsMajority(maxThreshold, TypicalSimilarity):
		return TypicalSimilarity
	case s.harmsMajority(minBorderSimilarity, maxThreshold):
		return maxThreshold
	}
	gains := slices.SortedStableFunc(slices.Values(s.InitialGains), func(left, right *Gain) int { return cmp.Compare(right.Similarity, left.Similarity) })
	// The trials have shown a gain at the centroid, whose similarity is 1.
	gains = slices.Concat([]*Gain{{Similarity: 1}}, gains, []*Gain{{}})
	score, bestScore := 0, 0
	for index, gain := range gains[:len(gains)-1] {
		if gain.Value < 0 {
			score--
		} else if score += positiveGainWeight; score > bestScore {
			bestScore, threshold = score, float64(min(gain.Similarity, (gain.Similarity+max(gains[index+1].Similarity, 0))/2))
		}
	}
	return min(threshold, DefaultThreshold)
}

// harmsMajority reports whether the initial model is better for most clients with a similarity from low to below high.
func (s *State) harmsMajority(low, high float32) bool {
	estimate := estimateGain(slices.DeleteFunc(slices.Clone(s.InitialGains), func(gain *Gain) bool { return gain.Similarity < low || gain.Similarity >= high }))
	return estimate.Mean < 0 && 2*estimate.BetterCount > max(estimate.ClientCount, minGainClientCount)
}

// MoveCoverage records that the served model has passed for a centroid that its former one did not cover.
// Its trial compared it with a model for other clients, so it can still be worse than the initial model.
func (s *State) MoveCoverage() {
	s.Unproven, s.InitialGains = true, listLatest(s.InitialGains, minClientCount)
	for _, gain := range s.InitialGains {
		gain.Similarity = 1
	}
	// The former outliers are now the typical clients, and keep their substitute until the model matches it.
	for _, gain := range s.SubstituteGains {
		s.Trailing, gain.Outlier = s.Trailing || gain.Outlier, false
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
