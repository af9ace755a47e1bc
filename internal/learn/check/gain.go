package check

import (
	"math"
	"slices"
)

const (
	// A list of gains has at most maxGainCount elements, and maxStratumGainCount of one stratum.
	maxGainCount, maxStratumGainCount = 32, 16
	// similarityStratumWidth is the range of similarities in one stratum of State.InitialGains.
	similarityStratumWidth = 0.2
	// A gain against a substitute replaces those that are older by gainMemorySeconds, since their clients may have left.
	gainMemorySeconds = 3 * 24 * 3600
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
	if s.recordPinReport(report, losses); route.Deployed == PinnedSource {
		losses[SubstituteSource] = losses[PinnedSource]
	}
	if route.Substitute != 0 {
		value := losses[SubstituteSource] - losses[OwnSource]
		if route.Position == Uncovered {
			value = losses[SubstituteSource] - losses[InitialSource]
		}
		s.SubstituteGains = slices.DeleteFunc(s.SubstituteGains, func(gain *Gain) bool { return report.TaskTime-float64(gain.RequestedAt) > gainMemorySeconds })
		s.SubstituteGains = s.addGain(s.SubstituteGains, &Gain{
			Client: report.Client, Value: value, Substitute: route.Substitute, RequestedAt: float32(report.TaskTime), Outlier: route.Position.isOutlier(),
		})
	}
	if value := losses[InitialSource] - losses[OwnSource]; route.Position != Typical {
		s.InitialGains = s.addGain(s.InitialGains, &Gain{Client: report.Client, Value: value, Similarity: route.Similarity, Mass: float32(releasedMass)})
	}
	report.ServedLoss, report.Losses = losses[OwnSource], report.Losses[:offset]
	return report
}

// ClearGains drops the gains and their verdicts, which do not describe a model that was released without a check.
func (s *State) ClearGains() {
	s.InitialGains, s.SubstituteGains, s.Unproven, s.Trailing = nil, nil, false, false
}

func removeGain(gains []*Gain, client uint64) []*Gain {
	return slices.DeleteFunc(gains, func(gain *Gain) bool { return gain.Client == client })
}

// stratum identifies the clients that one gain is evidence for.
type stratum struct {
	substitute      uint64
	isOutlier       bool
	similarityIndex float64
}

func (g *Gain) getStratum() stratum {
	return stratum{g.Substitute, g.Outlier, math.Floor(max(float64(g.Similarity), 0) / similarityStratumWidth)}
}

// addGain replaces the client's earlier gain. It evicts the oldest gain of the largest stratum, so a majority cannot displace the evidence of a minority.
// If no stratum exceeds minGainClientCount, it evicts the oldest of all, so that a frequent stratum can still reject its substitute.
// The gains against a retained model have their own limit, since many neighbors would leave too few of them ever to drop it.
func (s *State) addGain(gains []*Gain, added *Gain) []*Gain {
	gains = append(removeGain(gains, added.Client), added)
	isRetained := func(gain *Gain) bool {
		return slices.ContainsFunc(s.RetainedModels, func(retained *RetainedModel) bool { return retained.Group == gain.Substitute })
	}
	counts, maxCount, totalCount := map[stratum]int{}, 0, 0
	for _, gain := range gains {
		if isRetained(gain) == isRetained(added) {
			counts[gain.getStratum()]++
			maxCount, totalCount = max(maxCount, counts[gain.getStratum()]), totalCount+1
		}
	}
	if totalCount <= maxGainCount && maxCount <= maxStratumGainCount {
		return gains
	}
	index := slices.IndexFunc(gains, func(gain *Gain) bool {
		count := counts[gain.getStratum()]
		return count == maxCount || count > 0 && maxCount <= minGainClientCount
	})
	return slices.Delete(gains, index, index+1)
}

// advanceGains makes the gains of the voters describe the trial's point at pointIndex, which has passed.
func (s *State) advanceGains(votes []*Vote, pointIndex int) {
	for _, gain := range slices.Concat(s.InitialGains, s.SubstituteGains) {
		if index := slices.IndexFunc(votes, func(vote *Vote) bool { return vote.Client == gain.Client }); index >= 0 && !s.Paused && !gain.Outlier {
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

func listLatest(gains []*Gain, count int) []*Gain { return gains[max(len(gains)-count, 0):] }
