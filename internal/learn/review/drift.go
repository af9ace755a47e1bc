package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// When a whole community drifts, the clients that have reported since differ from the outdated signatures of the others,
// as a dialect would. Only later reports tell the two apart, so such a split stays pending until then.

// timeResolutionSeconds exceeds the error of a signature's time, which is that of its epoch less a staleness in whole seconds.
const timeResolutionSeconds = 2

// outdatedSide is a side of a partition that has hardly reported since most of the other side changed their signatures.
type outdatedSide struct {
	isInside bool
	clients  []grouping.ClientKey
	// changedAt is the median time of those changes.
	changedAt float64
	// confirmingClients have since reported on this side, and movedClients are those of clients that have reported on the other.
	confirmingClients, movedClients map[grouping.ClientKey]bool
}

// findOutdatedSide returns nil if both sides of found are current.
func findOutdatedSide(found candidate) *outdatedSide {
	inside := found.listInside()
	sides := [2][]*member{excludeMembers(found.cohort.members, inside), inside}
	for index, members := range sides {
		// A client that has joined the group since this side's reports shows no drift of the group's community.
		changeTimes, reportedAt := make([]float64, len(sides[1-index])), findLastReportTime(members)
		for position, m := range sides[1-index] {
			if m.joinedAt <= reportedAt+timeResolutionSeconds {
				changeTimes[position] = m.changedAt
			}
		}
		side := &outdatedSide{
			isInside: index == 1, changedAt: grouping.ComputeMedian(changeTimes),
			confirmingClients: map[grouping.ClientKey]bool{}, movedClients: map[grouping.ClientKey]bool{},
		}
		for _, m := range members {
			side.clients = append(side.clients, m.client)
			side.addReport(m, side.isInside)
		}
		if side.changedAt > 0 && !side.isConfirmed() {
			return side
		}
	}
	return nil
}

// findLastReportTime returns the time since which minSideClients of members have reported, or 0 if they are fewer.
func findLastReportTime(members []*member) float64 {
	if len(members) < minSideClients {
		return 0
	}
	times := make([]float64, len(members))
	for index, m := range members {
		times[index] = m.signedAt
	}
	slices.Sort(times)
	return times[len(times)-minSideClients]
}

// addReport counts the last report of m, which lies inside the partition's boundary or not.
func (s *outdatedSide) addReport(m *member, isInside bool) {
	switch {
	case m.signedAt < s.changedAt-timeResolutionSeconds || s.isConfirmed() || s.hasMoved():
	case isInside == s.isInside:
		s.confirmingClients[m.client] = true
	case slices.Contains(s.clients, m.client):
		s.movedClients[m.client] = true
	}
}

func (s *outdatedSide) isConfirmed() bool { return len(s.confirmingClients) >= minSideClients }

// hasMoved reports whether the side's clients follow the others.
func (s *outdatedSide) hasMoved() bool { return len(s.movedClients) >= minSideClients }

// estimateDriftedCentroid returns the mean of group's latest clients if its centroid is further from that than they are, or nil.
// The running mean would follow them only over its whole memory. Meanwhile it locates new models among clients that they do not suit.
func (r *round) estimateDriftedCentroid(group *grouping.Seed) *grouping.Estimate {
	members := getLatest(r.getSample(group.ID).members, quickTestClients)
	if len(members) < r.config.GetMinTestClients() || group.GetState().Composite {
		return nil
	}
	estimate := estimateMembers(members)
	if float64(tensor.SquaredDistance(estimate.Centroid, group.GetCentroid())) <= estimate.SquaredRadius {
		return nil
	}
	return estimate
}
