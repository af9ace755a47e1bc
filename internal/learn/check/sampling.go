package check

import "math"

const (
	// A task asks sampledShare of its clients to evaluate, or minSampledClientCount if that is more.
	sampledShare          = 0.025
	minSampledClientCount = 25_000

	// minEvaluatorShare is the share of a group's updates that must come from clients that evaluate. With fewer,
	// each trial would take so many updates that the other clients would hardly learn.
	minEvaluatorShare = 0.25
	// evaluatorMemory is the update weight that State.EvaluatorShare remembers.
	evaluatorMemory = 200
)

// ComputeSampledShare returns the share of a group's clients that are asked to evaluate. Half of the task's
// sample is divided by support, and half equally, so that a small group asks all its clients.
func ComputeSampledShare(clientCount uint64, groupCount int, supportShare float64) float64 {
	taskShare := max(sampledShare, minSampledClientCount/max(float64(clientCount), 1))
	return min(taskShare/2*(1+1/(float64(groupCount)*supportShare)), 1)
}

// Applicant is a client that offers to evaluate.
type Applicant struct {
	Client uint64
	// Draw is uniform in [0, 1). The client cannot predict it, and it changes only with an accepted update.
	Draw float64
	// Balance is the weight that its next update would have now. Its square root is proportional to the time since the last.
	Balance float64
	// HasReported is set if the client has sent a report since then.
	HasReported bool
}

// IsSampled reports whether the applicant is asked in a group that asks share of its clients. Repeated check-ins
// do not raise its number of reports, and neither do frequent updates, each of which has a lower Balance.
func (a Applicant) IsSampled(share float64) bool {
	return share >= 1 || !a.HasReported && a.Draw < share*math.Sqrt(a.Balance)
}

// RecordUpdate counts an update of that balance in the group's share of evaluators.
func (s *State) RecordUpdate(isEvaluator bool, balance float64) {
	value, weight := 0.0, math.Sqrt(balance)
	if isEvaluator {
		value = 1
	}
	s.EvaluatorWeight = min(s.EvaluatorWeight, evaluatorMemory) + weight
	s.EvaluatorShare += (value - s.EvaluatorShare) * weight / s.EvaluatorWeight
}

// HasEvaluators reports whether enough of the group's clients evaluate. A group without any update is assumed to have them.
func (s *State) HasEvaluators() bool {
	return s.EvaluatorWeight == 0 || s.EvaluatorShare >= minEvaluatorShare
}
