package check

import (
	"math"
	"slices"
)

// minGainClientCount clients can show that the served model is at least as good as a substitute. It has already passed a trial, so they need no quorum.
// Dropping a retained model is final, and takes minFinalClientCount.
const minGainClientCount, minFinalClientCount = 3, 8

// estimateSubstitutes summarizes the latest gains against the groups that satisfy isSelected.
func (s *State) estimateSubstitutes(isSelected func(group uint64) bool) Estimate {
	gains := slices.DeleteFunc(slices.Clone(s.SubstituteGains), func(gain *Gain) bool { return !isSelected(gain.Substitute) })
	return estimateGain(listLatest(gains, maxStratumGainCount))
}

func (s *State) estimateSubstitute(substitute uint64) Estimate {
	return s.estimateSubstitutes(func(group uint64) bool { return group == substitute })
}

func (e Estimate) favorsServedModel(minClientCount int) bool {
	return e.ClientCount >= minClientCount && e.Mean >= e.StandardError
}

// favorsSubstitute requires significance and a quorum. A majority of the group's groupClientCount clients is one.
func (e Estimate) favorsSubstitute(groupClientCount float64) bool {
	return e.Mean+marginErrors*e.StandardError < 0 &&
		(2*float64(e.BetterCount) > max(groupClientCount, float64(e.ClientCount)) || computeFalseProbability(e.BetterCount, e.ClientCount) <= maxFalseProbability)
}

// PrefersSubstitute reports whether the clients that both models cover get the model of the group substitute.
// isDefault is the answer while their reports favor neither.
func (s *State) PrefersSubstitute(substitute uint64, isDefault bool) bool {
	estimate := s.estimateSubstitute(substitute)
	if isDefault {
		return !estimate.favorsServedModel(minGainClientCount)
	}
	return estimate.favorsSubstitute(math.Inf(1))
}

// ReviewTrailing updates Trailing from the gains against the groups that satisfy isLarger. Between the two verdicts it keeps its value.
func (s *State) ReviewTrailing(isLarger func(group uint64) bool, population Population) {
	estimate := s.estimateSubstitutes(isLarger)
	s.Trailing = s.Trailing && estimate.ClientCount > 0 && !estimate.favorsServedModel(minGainClientCount) || estimate.favorsSubstitute(population.EstimatedCount)
}

// AddRetainedModel drops the gains against that model, which were measured without its own clients.
func (s *State) AddRetainedModel(retained *RetainedModel) {
	s.RetainedModels = append(s.RetainedModels, retained)
	s.SubstituteGains = slices.DeleteFunc(s.SubstituteGains, func(gain *Gain) bool { return gain.Substitute == retained.Group })
}

// IsSuperseded reports whether the clients of a retained model have found the served model at least as good.
func (s *State) IsSuperseded(retained *RetainedModel) bool {
	return s.estimateSubstitute(retained.Group).favorsServedModel(minFinalClientCount)
}
