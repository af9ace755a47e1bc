package check

import (
	"math"
	"slices"
)

// NeedsTrial reports whether a group whose served model lags must freeze its candidate, of candidateMass, at version.
//
// Stale updates keep moving the candidate after a community's last check-in of the night. An open trial is then
// replaced, once no report for it is in transit, if it has no vote, covers less than a third of the unserved mass,
// or repeats an earlier one. A small group can take half a day for a trial.
func (s *State) NeedsTrial(candidateMass float64, version uint64, now float64) bool {
	trial := s.Trial
	if trial == nil || trial.Version == version {
		return true
	}
	isOutdated := len(trial.Votes) == 0 || trial.IsRepetition || candidateMass-s.Lag.ServedMass > 3*(trial.Mass-s.Lag.ServedMass)
	return isOutdated && s.CandidateVersion > trial.Version && now-trial.StartedAt > 2*max(s.MedianLatency, maxLatencySeconds)
}

// IsRejected reports whether the last trial has found the current candidate worse than the model that is served since releasedVersion.
// Another trial would count the same evidence twice, and give false reports another chance.
func (s *State) IsRejected(releasedVersion uint64) bool {
	result := s.LastResult
	return result.GetVerdict() == Result_VERDICT_WORSE && max(s.CandidateVersion, releasedVersion) <= result.TrialVersion
}

// DecideTrial ends the open trial if its reports suffice, and returns the result or nil.
func (s *State) DecideTrial(population Population, version uint64, now float64) *Result {
	poll := s.newPoll(s.Trial.GetVotes(), s.Trial.GetRepeatCount(), population, now)
	if poll == nil {
		return nil
	}
	result := poll.judgePoints()
	if result.Verdict == Result_VERDICT_INCONCLUSIVE && poll.expectsMoreVotes() {
		return nil
	}
	result.Version, result.TrialVersion, s.Trial, s.LastResult = version, s.Trial.Version, nil, result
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

// ComputeRelativeGain returns the share of the voters' loss that result, of this trial, has saved.
func (t *Trial) ComputeRelativeGain(result *Result) float64 {
	if result.Verdict != Result_VERDICT_PASSED {
		return 0
	}
	return min(max(-result.LossChange, 0)/max(computeMedianLoss(t.Votes), math.SmallestNonzeroFloat32), 1)
}

// NeedsReport reports whether the open trial needs a report of client, which is deferred. The clients that train decide
// most trials of a large group in time. A small group needs every vote, and its trial ends when the voters repeat their reports.
func (s *State) NeedsReport(client uint64, now float64) bool {
	const overdueSeconds = 2 * maxLatencySeconds
	if s.Trial == nil {
		return false
	}
	index := slices.IndexFunc(s.Trial.Votes, func(vote *Vote) bool { return vote.Client == client })
	if len(s.Reporters) > maxSmallReporterCount {
		return index < 0 && now-s.Trial.StartedAt >= overdueSeconds
	}
	return index < 0 || !s.Trial.Votes[index].Repeated || s.Trial.RepeatCount < maxClientCount
}

// judgePoints passes the winner among Fractions. Without one, the candidate is worse if that is significant and no point can still pass.
func (p *poll) judgePoints() *Result {
	candidate := p.estimates[len(Fractions)-1]
	result := &Result{ClientCount: uint32(len(p.votes)), LossChange: candidate.Mean, StandardError: candidate.StandardError, BestFraction: p.estimateBestFraction()}
	result.Foreign = 2*len(slices.DeleteFunc(slices.Clone(p.votes), (*Vote).GetForeign)) < len(p.votes)
	if index := p.findWinner(); index >= 0 {
		result.Verdict, result.Fraction = Result_VERDICT_PASSED, Fractions[index]
		result.LossChange, result.StandardError = p.estimates[index].Mean, p.estimates[index].StandardError
	}
	if leastRise := candidate.Mean - marginErrors*candidate.StandardError; leastRise > 0 && p.hasQuorum(candidate.WorseCount, candidate) {
		result.Diverged = leastRise > p.computeDivergenceLimit()
		if !p.hasPromisingModel() {
			result.Verdict = Result_VERDICT_WORSE
		}
	}
	return result
}

// estimateBestFraction returns Result.BestFraction, from the served model and the last two points.
func (p *poll) estimateBestFraction() float64 {
	fraction, candidateChange := Fractions[len(Fractions)-2], p.estimates[len(Fractions)-1].Mean
	curvature := (candidateChange - p.estimates[len(Fractions)-2].Mean/fraction) / (1 - fraction)
	switch {
	case curvature > 0:
		return max((curvature-candidateChange)/(2*curvature), 0)
	case candidateChange < 0:
		return math.Inf(1)
	default:
		return 0
	}
}
