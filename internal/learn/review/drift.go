package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// maxDriftSampleClients bounds the updates for which canBeDrift postpones a split.
const maxDriftSampleClients = 24

// canBeDrift reports whether most of one side of found have come from the other side with their last report, and the other
// has hardly reported since. The whole community may then have drifted, and its parts would be too small to follow that.
//
// Meanwhile the changed side trains the other's model. So this holds only in a small sample, and until the changed clients report again.
func (r *round) canBeDrift(found candidate) bool {
	inside := found.listInside()
	outside := excludeMembers(found.cohort.members, inside)
	return len(found.cohort.members) <= maxDriftSampleClients && (r.hasJustLeft(inside, outside) || r.hasJustLeft(outside, inside))
}

func (r *round) hasJustLeft(side, otherSide []*member) bool {
	other := estimateMembers(otherSide)
	var reportTimes []float64
	for _, m := range side {
		if m.previous == nil {
			continue
		}
		own := estimateMembers(excludeMembers(side, []*member{m}))
		m.previous.decodeSignature(r.buffer)
		if float64(tensor.SquaredDistance(r.buffer, other.Centroid))-other.Noise < float64(tensor.SquaredDistance(r.buffer, own.Centroid))-own.Noise {
			reportTimes = append(reportTimes, m.seenAt)
		}
	}
	changedAt := grouping.ComputeMedian(reportTimes)
	confirmingMembers := slices.DeleteFunc(slices.Clone(otherSide), func(m *member) bool { return m.seenAt < changedAt })
	return 2*len(reportTimes) > len(side) && len(confirmingMembers) < minSideClients
}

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
