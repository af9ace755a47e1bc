package check

// A measurement compares two heads, so it understates a group's gain by the lag of the group's head: the loss that its
// clients would save if it were trained up to date. A night's silence, a deferral, a pause or held updates all cause lag.
// Only later updates can show it. So a measurement stays pending until a trial has judged a candidate that has such updates.

// gainClientCount is the number of reports in one measurement of a group's gain.
const gainClientCount = 12

// MeasureAgainst makes the head of the group runnerUp the model that the next reports measure the gain against. With 0 there is none.
// revision counts the changes of the group's set of clients. A change of either discards the reports so far.
// It reports whether the earlier measurements still apply.
func (s *State) MeasureAgainst(runnerUp, revision uint64, now float64) (isContinued bool) {
	switch {
	case runnerUp == 0:
		s.Gain = nil
	case s.Gain.GetRunnerUp() != runnerUp || s.Gain.Revision != revision:
		s.Gain = &Gain{RunnerUp: runnerUp, Revision: revision, OpenedAt: now}
	default:
		return true
	}
	return false
}

// Measurement is the loss of a group's clients under the head of RunnerUp, minus that under their own.
type Measurement struct {
	Estimate
	RunnerUp uint64
	// StartedAt is the time of the first report's check-in.
	StartedAt float64
}

// TakeMeasurement returns nil unless the reports on the runner-up suffice. It then removes them. The measurement
// becomes the pending one if there is none. createdAt and releasedMass describe the group before the current epoch.
func (s *State) TakeMeasurement(population Population, createdAt, releasedMass, now float64) *Measurement {
	poll := s.newPoll(s.Gain.GetVotes(), s.Gain.GetRepeatCount(), population, now)
	if poll == nil || len(poll.votes) < gainClientCount && !poll.isFinal {
		return nil
	}
	measurement := &Measurement{Estimate: poll.estimates[0], RunnerUp: s.Gain.RunnerUp, StartedAt: poll.votes[0].RequestedAt}
	if s.Gain.Pending == nil {
		s.Gain.Pending = &PendingGain{
			MeanGain: measurement.Mean, StandardError: measurement.StandardError, Lag: s.Gain.VoteLagSum / float64(len(poll.votes)),
			GroupAge: measurement.StartedAt - createdAt, ReleasedMass: releasedMass,
		}
	}
	s.Gain.Votes, s.Gain.RepeatCount, s.Gain.VoteLagSum = nil, 0, 0
	return measurement
}

// BoundGain adds the result of trial to the lag of the measurements in progress. If the trial's candidate has
// updates that are later than the pending measurement, it removes and returns that, and otherwise nil.
func (s *State) BoundGain(trial *Trial, result *Result) *PendingGain {
	if s.Gain == nil {
		return nil
	}
	savedLoss, reachableLoss := result.estimateSavings()
	s.Gain.VoteLagSum += savedLoss * float64(len(s.Gain.Votes))
	pending := s.Gain.Pending
	switch {
	case pending == nil:
	case trial.Mass <= pending.ReleasedMass:
		pending.Lag += savedLoss
	default:
		pending.Lag, s.Gain.Pending = pending.Lag+reachableLoss, nil
		return pending
	}
	return nil
}

// estimateSavings returns the loss that the released point has saved, and that which the point at BestFraction would save.
// The latter does not depend on the length of the step, which is short in a group that had converged.
func (r *Result) estimateSavings() (savedLoss, reachableLoss float64) {
	if r.Verdict != Result_VERDICT_PASSED {
		return 0, 0
	}
	ratio := min(max(r.BestFraction/r.Fraction, 1), maxLoss)
	return -r.LossChange, -r.LossChange * ratio * ratio / (2*ratio - 1)
}
