package check

// gainClientCount is the number of reports in one measurement of a group's gain.
const gainClientCount = 12

// MeasureAgainst makes the head of the group runnerUp the model that the next reports measure the gain against. With 0 there is none.
// revision counts the changes of the group's set of clients. A change of either discards the reports so far.
func (s *State) MeasureAgainst(runnerUp, revision uint64, now float64) {
	if runnerUp == 0 {
		s.Gain = nil
	} else if s.Gain.GetRunnerUp() != runnerUp || s.Gain.Revision != revision {
		s.Gain = &Gain{RunnerUp: runnerUp, Revision: revision, OpenedAt: now}
	}
}

// Measurement is the loss of a group's clients under the head of RunnerUp, minus that under their own.
type Measurement struct {
	Estimate
	RunnerUp uint64
	// StartedAt is the time of the first report's check-in.
	StartedAt float64
}

// TakeMeasurement returns nil unless the reports on the runner-up suffice. It then removes them.
func (s *State) TakeMeasurement(population Population, now float64) *Measurement {
	poll := s.newPoll(s.Gain.GetVotes(), s.Gain.GetRepeatCount(), population, now)
	if poll == nil || len(poll.votes) < gainClientCount && !poll.isFinal {
		return nil
	}
	s.Gain.Votes, s.Gain.RepeatCount = nil, 0
	return &Measurement{Estimate: poll.estimates[0], RunnerUp: s.Gain.RunnerUp, StartedAt: poll.votes[0].RequestedAt}
}
