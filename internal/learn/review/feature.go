package review

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// A feature is a direction that some of a community's clients share, such as one overused token. A client has one
// community but many features, so communities are disjoint, while features overlap as random sets do.
//
// One feature cannot be told from a dialect, and the one that a search selects is the most overestimated of hundreds.
// So a group's features are measured together, and a subset that is no outlier among them neither gets nor keeps a group.
const (
	// minFeatureCount is the number of unrelated small partitions from which their overlap is evidence.
	minFeatureCount = 12
	// maxFeatureSizeRatio is the multiple of the median feature's clients from which a subset is no feature.
	maxFeatureSizeRatio = 2
	// maxFeatureCostMultiple bounds the predicted loss gain that the rule can forgo, and maxRefutedCostMultiple that which
	// one measurement can refute. In a task that learns slowly, a distinct dialect also measures little at first.
	maxFeatureCostMultiple, maxRefutedCostMultiple = 4, 8
)

// medianFeature describes the features of a group. It is the zero value if the group has none.
type medianFeature struct {
	squaredShift, clientShare, lossGain float64
}

// measureFeatures returns the median of fitted, which holds the small partitions of one search, with or without a gain.
// isConclusive is false if they are too few to show an overlap, but too many to rule features out.
func measureFeatures(fitted []candidate) (_ medianFeature, isConclusive bool) {
	var shifts, shares, gains []float64
	var sets [][]*member
	var overlapCount, expectedCount float64
	for _, c := range fitted {
		inside := c.listInside()
		if slices.ContainsFunc(sets, func(set []*member) bool { return isMostlyWithin(set, inside) || isMostlyWithin(inside, set) }) {
			continue
		}
		// A pair counts once, since two adjacent topics share many clients.
		for _, set := range sets {
			overlapCount += float64(min(len(inside)-len(excludeMembers(inside, set)), 1))
			expectedCount -= math.Expm1(-float64(len(inside)*len(set)) / float64(len(c.labels)))
		}
		sets, shifts = append(sets, inside), append(shifts, c.squaredShift)
		shares, gains = append(shares, float64(len(inside))/float64(len(c.labels))), append(gains, c.PredictedLossGain)
	}
	if len(sets) < minFeatureCount || 2*overlapCount < max(expectedCount, minFeatureCount) {
		return medianFeature{}, len(sets) >= minFeatureCount || 2*len(sets) < minFeatureCount
	}
	return medianFeature{grouping.ComputeMedian(shifts), grouping.ComputeMedian(shares), grouping.ComputeMedian(gains)}, true
}

// resemblesFeature reports whether the inside of c, which is clientShare of all clients, could be one more feature of host
// with a predicted gain below costMultiple times the cost.
func (r *round) resemblesFeature(host *groupSample, c candidate, clientShare, costMultiple float64) bool {
	return clientShare < maxFeatureSizeRatio*host.feature.clientShare &&
		c.PredictedLossGain < costMultiple*r.config.GroupCost && !c.hasArrivedLate()
}

// isFeature also requires the lower bound of the shift to be below the median feature's, so a subset with more clients
// needs less of a lead. An incomplete sample cannot measure features, so its last ones apply only if they would get groups.
func (r *round) isFeature(host *groupSample, c candidate, clientShare float64) bool {
	divisor := computeBoundDivisor(confidenceErrors, float64(c.ClientCount))
	return (r.isComplete(host) || host.feature.lossGain > r.config.GroupCost) &&
		c.squaredShift/(divisor*divisor) < host.feature.squaredShift && r.resemblesFeature(host, c, clientShare, maxFeatureCostMultiple)
}

// findFeatureComparison returns the comparison with the neighbor of which group is a feature, or nil. All comparisons have passed.
//
// The strongest few of many features pass for dialects, and are too few for their results to refute them. So if signatures
// predict a gain for the median feature too, only a measured gain keeps such a group.
func (r *round) findFeatureComparison(group *grouping.Seed, comparisons []comparison) *comparison {
	clientCount := len(r.getSample(group.ID).members)
	measuredNeighbor, _ := r.findMeasuredNeighbor(group)
	for index, c := range comparisons {
		host := r.getSample(c.neighbor.ID)
		clientShare := float64(clientCount) / float64(clientCount+len(host.members))
		needsMeasuredGain := host.feature.lossGain > r.config.GroupCost && measuredNeighbor == c.neighbor
		if r.isFeature(host, c.candidate, clientShare) ||
			needsMeasuredGain && r.resemblesFeature(host, c.candidate, clientShare, maxRefutedCostMultiple) {
			return &comparisons[index]
		}
	}
	return nil
}
