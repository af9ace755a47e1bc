package check

import (
	"cmp"
	"slices"
)

const (
	// maxPinSupport bounds Pin.Support, and so the reports after which a substitute that no client gets has none.
	maxPinSupport = 8
	// maxPinCount bounds State.Pins. Every node stores up to two models for each.
	maxPinCount = 2
)

// FindPin returns the pin of the model of the group substitute, or nil.
func (s *State) FindPin(substitute uint64) *Pin {
	if index := slices.IndexFunc(s.Pins, func(pin *Pin) bool { return pin.Group == substitute }); index >= 0 {
		return s.Pins[index]
	}
	return nil
}

// AddPin starts a pin with the Version 0, unless substitute has one or there are maxPinCount.
func (s *State) AddPin(substitute uint64) {
	if s.FindPin(substitute) == nil && len(s.Pins) < maxPinCount {
		s.Pins = append(s.Pins, &Pin{Group: substitute})
	}
}

// recordPinReport counts a report whose losses are indexed by Source. A foreign client's needs are not those of a pin's voters.
func (s *State) recordPinReport(report Report, losses [SourceCount]float32) {
	route := report.Route
	if route.IsForeign {
		return
	}
	isDeployed, isMinority := route.Deployed == SubstituteSource || route.Deployed == PinnedSource, false
	for _, pin := range s.Pins {
		if pin.Support > 0 && (!isDeployed || pin.Group != route.Substitute) {
			pin.Support--
			isMinority = pin.Support > 0
		}
	}
	if !isDeployed {
		return
	}
	if !isMinority && s.FindPin(route.Substitute) == nil {
		slices.SortStableFunc(s.Pins, func(left, right *Pin) int { return cmp.Compare(left.UnreportedSeconds, right.UnreportedSeconds) })
		s.Pins = s.Pins[:min(len(s.Pins), maxPinCount-1)]
	}
	s.AddPin(route.Substitute)
	pin := s.FindPin(route.Substitute)
	if pin == nil {
		return
	}
	if pin.UnreportedSeconds = 0; !isMinority {
		pin.Support = min(pin.Support+1, maxPinSupport)
	}
	if route.Deployed == PinnedSource && pin.PendingVersion != 0 && report.TaskTime >= pin.PendingSince && !hasVote(pin.Votes, report.Client) {
		pin.Votes = append(pin.Votes, &Vote{Client: report.Client, Differences: []float32{losses[SubstituteSource] - losses[PinnedSource]}})
	}
}

// IsExpired reports whether the group has been active for so long without a reporter that got the substitute, that the pin might never advance.
func (p *Pin) IsExpired() bool { return p.UnreportedSeconds > gainMemorySeconds }

// IsOutdated reports whether the substitute's latest release, which holds servedMass, has twice the training of the pinned model,
// while neither a majority of recent reporters nor a rejection justifies the pin. Its clients may never evaluate that release.
// Unlike UnreportedSeconds, secondsSinceReport includes the time in which the group had no updates.
func (p *Pin) IsOutdated(servedMass, secondsSinceReport float64) bool {
	return (p.Support == 0 || p.IsExpired() || secondsSinceReport > gainMemorySeconds) && !p.PendingRejected && servedMass > 2*p.Mass
}

// DecidePin reports whether the evaluation of the pending model of pin has ended, and whether that model replaces the pinned one.
// It has passed a trial of its own group, so a majority of a few clients suffices, or of any number if they are a minority of the group.
// An evaluation without votes ends once none is in transit.
func (s *State) DecidePin(pin *Pin, now float64) (isDecided, isAccepted bool) {
	votes := pin.Votes
	if len(votes) == 0 {
		return now-pin.PendingSince > 2*max(s.MedianLatency, maxLatencySeconds), false
	}
	if pin.Support > 0 && len(votes) < min(len(s.Reporters), minGainClientCount) {
		return false, false
	}
	return true, 2*estimateDifference(votes, 0).WorseCount < len(votes)
}
