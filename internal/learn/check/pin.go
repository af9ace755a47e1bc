package check

import "slices"

// maxPinSupport bounds Pin.Support, and so the reports after which a substitute that no client gets is unpinned.
const maxPinSupport = 8

// IsPinned reports whether the route's substitute is the pinned one. A foreign client's needs are not those of the pin's voters.
func (s *State) IsPinned(route Route) bool {
	return s.Pin != nil && s.Pin.Group == route.Substitute && !route.IsForeign
}

// recordPinReport counts a report whose losses are indexed by Source. It can start a Pin, whose Version is then 0.
func (s *State) recordPinReport(report Report, losses [SourceCount]float32) {
	route := report.Route
	if route.IsForeign {
		return
	}
	isDeployed := route.Deployed == SubstituteSource || route.Deployed == PinnedSource
	if s.Pin != nil && (!isDeployed || !s.IsPinned(route)) {
		if s.Pin.Support--; s.Pin.Support > 0 {
			return
		}
		s.Pin = nil
	}
	if !isDeployed {
		return
	}
	if s.Pin == nil {
		s.Pin = &Pin{Group: route.Substitute}
	}
	pin := s.Pin
	pin.Support, pin.UnreportedSeconds = min(pin.Support+1, maxPinSupport), 0
	if route.Deployed == PinnedSource && pin.PendingVersion != 0 && report.TaskTime >= pin.PendingSince && !hasVote(pin.Votes, report.Client) {
		pin.Votes = append(pin.Votes, &Vote{Client: report.Client, Differences: []float32{losses[SubstituteSource] - losses[PinnedSource]}})
	}
}

// IsExpired reports whether the group has been active for so long without a reporter that got the substitute, that the pin might never advance.
func (p *Pin) IsExpired() bool { return p.UnreportedSeconds > gainMemorySeconds }

// DecidePin reports whether the evaluation of the pending model has ended, and whether that model replaces the pinned one.
// It has passed a trial of its own group, so a majority of a few clients suffices. An evaluation without votes ends once none is in transit.
func (s *State) DecidePin(now float64) (isDecided, isAccepted bool) {
	votes := s.Pin.Votes
	if len(votes) == 0 {
		return now-s.Pin.PendingSince > 2*max(s.MedianLatency, maxLatencySeconds), false
	}
	if len(votes) < min(len(s.Reporters), minGainClientCount) {
		return false, false
	}
	return true, 2*estimateDifference(votes, 0).WorseCount < len(votes)
}

func (p *Pin) eraseClient(client uint64) {
	if p != nil {
		p.Votes = slices.DeleteFunc(p.Votes, func(vote *Vote) bool { return vote.Client == client })
	}
}
