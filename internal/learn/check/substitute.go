package check

import (
	"math"
	"slices"
)

// minGainClientCount clients can show that the served model is at least as good as a substitute. It has already passed a trial, so they need no quorum.
// Dropping a retained model is final, and takes minFinalClientCount.
const minGainClientCount, minFinalClientCount = 3, 8

// estimateSubstitutes summarizes the latest gains that satisfy isSelected.
func (s *State) estimateSubstitutes(isSelected func(*Gain) bool) Estimate {
	gains := slices.DeleteFunc(slices.Clone(s.SubstituteGains), func(gain *Gain) bool { return !isSelected(gain) })
	return estimateGain(listLatest(gains, maxStratumGainCount))
}

func (e Estimate) favorsServedModel(minClientCount int) bool {
	return e.ClientCount >= minClientCount && e.Mean >= e.StandardError
}

// favorsSubstitute requires significance and a quorum. A majority of the group's groupClientCount clients is one.
func (e Estimate) favorsSubstitute(groupClientCount float64) bool {
	return e.Mean+marginErrors*e.StandardError < 0 &&
		(2*float64(e.BetterCount) > max(groupClientCount, float64(e.ClientCount)) || computeFalseProbability(e.BetterCount, e.ClientCount) <= maxFalseProbability)
}

// PrefersSubstitute reports whether a client gets the substitute of its route, in a group with recentClientCount recent clients.
// isDefault is the answer while the reports of similar clients favor neither model.
func (s *State) PrefersSubstitute(route Route, isDefault bool, recentClientCount int) bool {
	isOutlier := route.Position.isOutlier()
	estimate := s.estimateSubstitutes(func(gain *Gain) bool { return gain.Substitute == route.Substitute && gain.Outlier == isOutlier })
	if isDefault {
		return !estimate.favorsServedModel(min(max(recentClientCount, 1), minGainClientCount))
	}
	return estimate.favorsSubstitute(math.Inf(1))
}

// ReviewTrailing updates Trailing from the gains against the groups that satisfy isLarger. Between the two verdicts it keeps its value.
func (s *State) ReviewTrailing(isLarger func(group uint64) bool, population Population) {
	estimate := s.estimateSubstitutes(func(gain *Gain) bool { return !gain.Outlier && isLarger(gain.Substitute) })
	s.Trailing = s.Trailing && estimate.ClientCount > 0 && !estimate.favorsServedModel(minGainClientCount) || estimate.favorsSubstitute(population.EstimatedCount)
}

// AddRetainedModel drops the gains against that model, which were measured without its own clients.
func (s *State) AddRetainedModel(retained *RetainedModel) {
	s.RetainedModels = append(s.RetainedModels, retained)
	s.RemoveSubstituteGains(retained.Group)
}

// RemoveSubstituteGains drops the gains against the model of the group substitute.
func (s *State) RemoveSubstituteGains(substitute uint64) {
	s.SubstituteGains = slices.DeleteFunc(s.SubstituteGains, func(gain *Gain) bool { return gain.Substitute == substitute })
}

// IsSuperseded reports whether the clients of a retained model have found the served model at least as good.
func (s *State) IsSuperseded(retained *RetainedModel) bool {
	return s.estimateSubstitutes(func(gain *Gain) bool { return gain.Substitute == retained.Group }).favorsServedModel(minFinalClientCount)
}
