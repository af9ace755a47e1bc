package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// fullTrainingClients is a lower estimate of the number of updates that move a model all the way to their clients' optimum.
const fullTrainingClients = 48

// canBeDrift reports whether most of one side of found have come from the other side with their last report, and the other
// has hardly reported since. The whole community may then have drifted, and a split would cost it its ID.
//
// Meanwhile the changed side trains the other's model. So this holds only in a small sample, until the changed clients report again,
// and while the updates since their change cannot have moved the model further than a client is from its centroid, which is the error of local training.
func (r *round) canBeDrift(found candidate) bool {
	inside := found.listInside()
	outside := excludeMembers(found.cohort.members, inside)
	return len(found.cohort.members) <= maxSmallSampleClients && (r.hasJustLeft(inside, outside) || r.hasJustLeft(outside, inside))
}

func (r *round) hasJustLeft(side, otherSide []*member) bool {
	changed, other, updateCount := estimateMembers(side), estimateMembers(otherSide), len(side)
	var reportTimes []float64
	for _, m := range side {
		if m.previous == nil {
			continue
		}
		own := estimateMembers(excludeMembers(side, []*member{m}))
		m.previous.decodeSignature(r.buffer)
		if float64(tensor.SquaredDistance(r.buffer, other.Centroid))-other.Noise < float64(tensor.SquaredDistance(r.buffer, own.Centroid))-own.Noise {
			reportTimes, updateCount = append(reportTimes, m.seenAt), max(updateCount, r.getSample(m.group).reportCount-m.reportIndex)
		}
	}
	squaredShift := float64(tensor.SquaredDistance(changed.Centroid, other.Centroid)) - changed.Noise - other.Noise
	trainedShare := float64(updateCount) / fullTrainingClients
	if trainedShare*trainedShare*squaredShift > max(changed.SquaredRadius, other.SquaredRadius) {
		return false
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
