package check

import (
	"math"
	"slices"
)

const (
	// marginErrors is the number of standard errors by which a point must be better, or a candidate worse.
	marginErrors = 2
	// maxFalseProbability bounds the probability that false reports alone pass a point or condemn a candidate. Five unanimous reports meet it.
	maxFalseProbability = 1e-3
	// A trial needs from minClientCount to maxClientCount reports, more in a group with more support.
	minClientCount, maxClientCount = 5, 24
	supportPerClient               = 200
	// divergedLossShare is the rise of the loss, relative to the served model's, from which a candidate is reset.
	divergedLossShare = 0.05
)

// trialTimeoutSeconds is the age at which a trial is decided by the reports that it has, as in a group of four clients.
const trialTimeoutSeconds = 24 * 3600

// DecideTrial ends the open trial if its reports suffice, and returns the result or nil. support is the group's.
func (s *State) DecideTrial(support float64, version uint64, now float64) *Result {
	// Otherwise the fastest clients, and those that evaluate nothing, would decide each trial of a busy group.
	votes := slices.DeleteFunc(slices.Clone(s.Trial.GetVotes()), func(vote *Vote) bool { return now < vote.RequestedAt+2*s.MedianLatency })
	isTimedOut := now-s.Trial.GetStartedAt() > trialTimeoutSeconds
	if len(votes) == 0 || float64(len(votes)) < min(max(support/supportPerClient, minClientCount), maxClientCount) && !isTimedOut {
		return nil
	}
	// Each held trial lowers the limit, so that the probabilities of any number of bad candidates have a bounded sum.
	probabilityLimit := maxFalseProbability / math.Pow(float64(1+s.HeldCount), 2)
	hasQuorum := func(count int) bool {
		return computeFalseProbability(count, len(votes)) <= probabilityLimit || count == len(votes) && isTimedOut
	}
	result := judgePoints(votes, hasQuorum)
	if result.Verdict == Result_VERDICT_INCONCLUSIVE && float64(len(votes)) < maxClientCount && !isTimedOut {
		return nil
	}
	result.Version, s.Trial, s.LastResult = version, nil, result
	switch {
	case result.Verdict == Result_VERDICT_PASSED:
		s.HeldCount, s.ResetCount = 0, 0
	case result.Diverged:
		s.HeldCount++
		s.ResetCount++
	case result.Verdict == Result_VERDICT_WORSE:
		s.HeldCount++
	}
	return result
}

// judgePoints passes the best point that is significantly better than the served model. Otherwise the candidate is worse
// if that is significant and no point can still pass. hasQuorum reports whether count votes are too many to be false.
func judgePoints(votes []*Vote, hasQuorum func(count int) bool) *Result {
	candidate := estimateDifference(votes, len(Fractions)-1)
	result := &Result{ClientCount: uint32(len(votes)), LossChange: candidate.Mean, StandardError: candidate.StandardError}
	hasPromisingPoint := false
	for index, fraction := range Fractions {
		point := estimateDifference(votes, index)
		hasPromisingPoint = hasPromisingPoint || point.Mean < 0
		if point.Mean+marginErrors*point.StandardError < 0 && hasQuorum(point.BetterCount) && (result.Fraction == 0 || point.Mean < result.LossChange) {
			result.Verdict, result.Fraction, result.LossChange, result.StandardError = Result_VERDICT_PASSED, fraction, point.Mean, point.StandardError
		}
	}
	if leastRise := candidate.Mean - marginErrors*candidate.StandardError; leastRise > 0 && hasQuorum(candidate.WorseCount) {
		result.Diverged = leastRise > divergedLossShare*computeTypicalLoss(votes)
		if !hasPromisingPoint {
			result.Verdict = Result_VERDICT_WORSE
		}
	}
	return result
}

// computeTypicalLoss returns the median magnitude of the served losses.
func computeTypicalLoss(votes []*Vote) float64 {
	losses := make([]float64, len(votes))
	for index, vote := range votes {
		losses[index] = math.Abs(float64(vote.ServedLoss))
	}
	return computeMedian(losses)
}

// comparisonClientCount is the number of reports that finish a comparison.
const comparisonClientCount = 12

// FinishComparison ends the open comparison if it has enough reports, and returns the neighbor's loss minus the group's own.
func (s *State) FinishComparison() (_ Estimate, isFinished bool) {
	votes := s.Comparison.GetVotes()
	if len(votes) < comparisonClientCount {
		return Estimate{}, false
	}
	s.Comparison = nil
	return estimateDifference(votes, 0), true
}
