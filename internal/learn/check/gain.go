package check

import (
	"cmp"
	"math"
	"slices"
)

const (
	// DefaultThreshold is the similarity of a signature that is as near to a model's centroid as to the origin, which
	// is the centroid of the initial model. To second order, the two models have equal losses there.
	DefaultThreshold = 0.5
	// TypicalSimilarity is the similarity below which a sampled client also evaluates the initial model.
	TypicalSimilarity = 0.8
	// A list of gains has at most maxGainCount elements, and maxStratumGainCount of one stratum.
	maxGainCount, maxStratumGainCount = 32, 16
	// similarityStratumWidth is the range of similarities in one stratum of State.InitialGains.
	similarityStratumWidth = 0.2
)

// recordGains stores the losses of the report's route. It returns the report without them, and relative to the group's served model.
func (s *State) recordGains(report Report, releasedMass float64) Report {
	var losses [SourceCount]float32
	route, sources := report.Route, report.Route.ListSources()
	losses[route.Deployed] = clampLoss(report.ServedLoss)
	offset := len(report.Losses) - len(sources)
	for index, source := range sources {
		losses[source] = clampLoss(report.Losses[offset+index])
	}
	// A gain of 0 compares two copies of one model.
	if value := losses[SubstituteSource] - losses[OwnSource]; route.Substitute != 0 && value != 0 {
		s.SubstituteGains = addGain(s.SubstituteGains, &Gain{Client: report.Client, Value: value, Substitute: route.Substitute})
	}
	if value := losses[InitialSource] - losses[OwnSource]; route.NeedsInitialLoss {
		s.InitialGains = addGain(s.InitialGains, &Gain{Client: report.Client, Value: value, Similarity: route.Similarity, Mass: float32(releasedMass)})
	}
	report.ServedLoss, report.Losses = losses[OwnSource], report.Losses[:offset]
	return report
}

func removeGain(gains []*Gain, client uint64) []*Gain {
	return slices.DeleteFunc(gains, func(gain *Gain) bool { return gain.Client == client })
}

// stratum identifies the clients that one gain is evidence for.
type stratum struct {
	substitute      uint64
	similarityIndex float64
}

func (g *Gain) getStratum() stratum {
	return stratum{g.Substitute, math.Floor(max(float64(g.Similarity), 0) / similarityStratumWidth)}
}

// addGain replaces the client's earlier gain. It evicts the oldest gain of the largest stratum, so a majority cannot displace the evidence of a minority.
func addGain(gains []*Gain, added *Gain) []*Gain {
	gains = append(removeGain(gains, added.Client), added)
	counts, maxCount := map[stratum]int{}, 0
	for _, gain := range gains {
		counts[gain.getStratum()]++
		maxCount = max(maxCount, counts[gain.getStratum()])
	}
	if len(gains) <= maxGainCount && maxCount <= maxStratumGainCount {
		return gains
	}
	index := slices.IndexFunc(gains, func(gain *Gain) bool { return counts[gain.getStratum()] == maxCount })
	return slices.Delete(gains, index, index+1)
}

// advanceGains makes the gains of the voters describe the trial's point at pointIndex, which has passed.
func (s *State) advanceGains(votes []*Vote, pointIndex int) {
	for _, gain := range slices.Concat(s.InitialGains, s.SubstituteGains) {
		if index := slices.IndexFunc(votes, func(vote *Vote) bool { return vote.Client == gain.Client }); index >= 0 && !s.Paused {
			gain.Value -= votes[index].Differences[pointIndex]
		}
	}
}

// estimateGain summarizes gains as the other model's losses minus the served model's.
func estimateGain(gains []*Gain) Estimate {
	if len(gains) == 0 {
		return Estimate{}
	}
	votes := make([]*Vote, len(gains))
	for index, gain := range gains {
		votes[index] = &Vote{Differences: []float32{gain.Value}}
	}
	return estimateDifference(votes, 0)
}

func (e Estimate) isBetterForMost() bool { return e.Mean < 0 && e.BetterCount >= e.WorseCount }

// ComputeThreshold returns the similarity from which the served model covers a client of its group.
//
// The model covers down to the least similar client that it has helped, and half of the way from there to the next
// client that it has harmed, or to the origin. If the two kinds overlap, the limit that misjudges the fewest counts.
func (s *State) ComputeThreshold() float64 {
	if s.Unproven {
		return math.Inf(1)
	}
	gains := slices.SortedStableFunc(slices.Values(s.InitialGains), func(left, right *Gain) int { return cmp.Compare(right.Similarity, left.Similarity) })
	threshold, balance, bestBalance := DefaultThreshold, 0, 0
	for index, gain := range gains {
		if gain.Value < 0 {
			balance--
		} else if balance++; balance > bestBalance {
			next := float32(0)
			if index+1 < len(gains) {
				next = max(gains[index+1].Similarity, 0)
			}
			bestBalance, threshold = balance, min(float64(min(gain.Similarity, (gain.Similarity+next)/2)), DefaultThreshold)
		}
	}
	return threshold
}

// MoveCoverage records that the served model has passed for a centroid that its former one did not cover.
// Its trial compared it with a model for other clients, so it can still be worse than the initial model.
func (s *State) MoveCoverage() {
	s.Unproven = true
	s.InitialGains = s.InitialGains[max(len(s.InitialGains)-minClientCount, 0):]
	for _, gain := range s.InitialGains {
		gain.Similarity = 1
	}
}

// ReviewCoverage clears Unproven if the latest gains allow it, and drops the gains of models with under half of releasedMass.
func (s *State) ReviewCoverage(releasedMass float64) {
	if s.Unproven {
		estimate := estimateGain(s.InitialGains[max(len(s.InitialGains)-minClientCount, 0):])
		s.Unproven = estimate.ClientCount == 0 || estimate.Mean < 0
	}
	s.InitialGains = slices.DeleteFunc(s.InitialGains, func(gain *Gain) bool { return !s.Unproven && 2*float64(gain.Mass) < releasedMass })
}

// EstimateSubstitute summarizes the losses under the model of the group substitute, minus those under the served model.
func (s *State) EstimateSubstitute(substitute uint64) Estimate {
	return estimateGain(slices.DeleteFunc(slices.Clone(s.SubstituteGains), func(gain *Gain) bool { return gain.Substitute != substitute }))
}

// IsTrailing reports whether the substitutes are better than the served model for most of the latest clients that had one.
func (s *State) IsTrailing() bool {
	return estimateGain(s.SubstituteGains[max(len(s.SubstituteGains)-maxStratumGainCount, 0):]).isBetterForMost()
}

// PrefersSubstitute reports whether the clients that both models cover get the model of the group substitute.
// If isPresumed, they do unless the served model has shown a gain. Otherwise the substitute needs a significant gain and a quorum.
func (s *State) PrefersSubstitute(substitute uint64, isPresumed bool) bool {
	estimate := s.EstimateSubstitute(substitute)
	if isPresumed {
		return estimate.ClientCount < 3 || estimate.Mean < estimate.StandardError
	}
	return estimate.Mean+marginErrors*estimate.StandardError < 0 && computeFalseProbability(estimate.BetterCount, estimate.ClientCount) <= maxFalseProbability
}

// AddRetainedModel drops the gains against that model, which were measured without its own clients.
func (s *State) AddRetainedModel(retained *RetainedModel) {
	s.RetainedModels = append(s.RetainedModels, retained)
	s.SubstituteGains = slices.DeleteFunc(s.SubstituteGains, func(gain *Gain) bool { return gain.Substitute == retained.Group })
}
