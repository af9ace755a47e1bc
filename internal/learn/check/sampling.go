package check

import "math"

const (
	// A task asks sampledShare of its clients to evaluate, and more if that is needed to reach either minimum.
	sampledShare, minSampledPerSecond, minSampledClientCount = 0.025, 4, 500
	rateMemorySeconds, peakMemorySeconds                     = 30, 12 * 3600

	// minEvaluatorShare is the share of a group's updates that must come from clients that evaluate. With fewer,
	// each trial would take so many updates that the other clients would hardly learn.
	minEvaluatorShare = 0.25
	// evaluatorMemory is the update weight that State.EvaluatorShare remembers.
	evaluatorMemory = 200
	// regroupedMemory is the weight that it keeps when the group's clients change.
	regroupedMemory = 10
	// Above maxUnansweredCount in State.UnansweredCount, only a confirmed offer counts.
	maxUnansweredCount = 12
)

// Traffic describes a whole task.
type Traffic struct {
	ClientCount      uint64
	GroupCount       int
	UpdatesPerSecond float64
}

// ComputeSampledShare returns the share of the group's clients that are asked to evaluate. Half of the task's
// sample is divided by traffic, and half equally, so that a group with few check-ins asks most of its clients.
func (s *State) ComputeSampledShare(task Traffic) float64 {
	taskShare := max(sampledShare, minSampledPerSecond/max(task.UpdatesPerSecond, s.PeakTaskUpdatesPerSecond), minSampledClientCount/max(float64(task.ClientCount), 1))
	if task.UpdatesPerSecond == 0 {
		return min(taskShare, 1)
	}
	return min(taskShare/2*(1+task.UpdatesPerSecond/float64(task.GroupCount)/s.UpdatesPerSecond), 1)
}

// RecordEpoch counts the updates of an epoch of durationSeconds, which ends at task time now, in the group's rate.
// task is the traffic before that epoch. It precedes the epoch's reports.
func (s *State) RecordEpoch(task Traffic, updateCount int, durationSeconds, now float64) {
	s.PeakTaskUpdatesPerSecond = max(s.PeakTaskUpdatesPerSecond*math.Exp(-durationSeconds/peakMemorySeconds), task.UpdatesPerSecond)
	if updateCount > 0 && s.UnreportedSince == nil {
		s.UnreportedSince = &now
	}
	memorySeconds := min(rateMemorySeconds, now-durationSeconds)
	s.UpdatesPerSecond = (s.UpdatesPerSecond*memorySeconds + float64(updateCount)) / max(memorySeconds+durationSeconds, 1)
}

// Applicant is a client that can train from another model than its offer.
type Applicant struct {
	Client uint64
	// Draw is uniform in [0, 1). The client cannot predict it, and it changes only with an accepted update.
	Draw float64
	// Balance is the weight that its next update would have now. Its square root is proportional to the time since the last.
	Balance float64
	// HasReported is set if the client has sent a report since then.
	HasReported bool
	// OnlyTrains is set unless the client offers to evaluate.
	OnlyTrains bool
}

// IsSampled reports whether the applicant is asked in a group that asks share of its clients. Repeated check-ins
// do not raise its number of reports, and neither do frequent updates, each of which has a lower Balance.
func (a Applicant) IsSampled(share float64) bool {
	return share >= 1 || !a.HasReported && a.Draw < computeRequestProbability(share, a.Balance)
}

func computeRequestProbability(sampledShare, balance float64) float64 {
	if sampledShare >= 1 {
		return 1
	}
	return sampledShare * math.Sqrt(balance)
}

// RecordRevision ends the group's pacing, and lets the next updates outweigh the shares of evaluators,
// if revision shows that the group's clients have changed.
func (s *State) RecordRevision(revision uint64) {
	if s.EvaluatorRevision != revision {
		s.EvaluatorRevision, s.Progress = revision, nil
		s.limitEvaluatorMemory()
	}
}

func (s *State) limitEvaluatorMemory() {
	s.EvaluatorWeight, s.ConfirmedWeight = min(s.EvaluatorWeight, regroupedMemory), min(s.ConfirmedWeight, regroupedMemory)
	// A full list would confirm every offer, even if all those reporters have left.
	s.UnansweredCount, s.Reporters = max(s.UnansweredCount, 0), s.Reporters[max(len(s.Reporters)-maxSmallReporterCount, 0):]
}

// RecordUpdate counts an update of that balance in the group's share of evaluators.
func (s *State) RecordUpdate(isEvaluator bool, balance float64) {
	s.EvaluatorShare, s.EvaluatorWeight = advanceShare(s.EvaluatorShare, s.EvaluatorWeight, isEvaluator, balance)
}

func advanceShare(share, totalWeight float64, isIncluded bool, balance float64) (nextShare, nextWeight float64) {
	value, weight := 0.0, math.Sqrt(balance)
	if isIncluded {
		value = 1
	}
	nextWeight = min(totalWeight, evaluatorMemory) + weight
	return share + (value-share)*weight/nextWeight, nextWeight
}

// Offer is what an update shows of its client's ability to evaluate.
type Offer struct {
	Client  uint64
	Balance float64
	// IsEvaluator is set if the client offered to evaluate, and HasLoss if the update has a held-out loss.
	IsEvaluator, HasLoss bool
}

// ConfirmOffer counts an update whose check-in was in this group, which asks sampledShare of its clients. It follows the epoch's reports.
// A client can offer to evaluate without having held-out data, so only its loss or its report confirms the offer.
func (s *State) ConfirmOffer(offer Offer, sampledShare float64) {
	// A full list lacks some reporters, and has enough of them for any trial.
	isConfirmed := offer.IsEvaluator && (offer.HasLoss || s.isReporter(offer.Client) || len(s.Reporters) > maxSmallReporterCount)
	s.ConfirmedShare, s.ConfirmedWeight = advanceShare(s.ConfirmedShare, s.ConfirmedWeight, isConfirmed, offer.Balance)
	if offer.IsEvaluator && !isConfirmed {
		s.addUnansweredRequests(computeRequestProbability(sampledShare, offer.Balance))
	}
}

func (s *State) addUnansweredRequests(count float64) {
	s.UnansweredCount = min(max(s.UnansweredCount+count, -maxUnansweredCount), 2*maxUnansweredCount)
}

// estimateEvaluatorShare returns the share of the group's updates whose clients can evaluate. It trusts the offers while requests are answered.
func (s *State) estimateEvaluatorShare() float64 {
	if s.UnansweredCount > maxUnansweredCount {
		return s.ConfirmedShare
	}
	return s.EvaluatorShare
}

// HasEvaluators reports whether enough of the group's clients evaluate. A group without any update is assumed to have them.
func (s *State) HasEvaluators() bool {
	return s.EvaluatorWeight == 0 || s.estimateEvaluatorShare() >= minEvaluatorShare
}
