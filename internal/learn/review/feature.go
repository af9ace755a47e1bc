package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

const (
	// minFeatureCount is the number of unrelated small partitions from which their overlap is evidence.
	minFeatureCount = 12
	// maxFeatureRatio is the multiple of the median feature's shift and separation within which a candidate is one more feature.
	maxFeatureRatio = 2
	// maxFeatureCostMultiple bounds the loss gain that the rule can forgo. A small language is no more distinct than the topics of its host.
	maxFeatureCostMultiple = 2
)

// excludeFeatures omits the candidates that are merely the most distinct of many sparse features, such as the clients that overuse one token.
// fitted holds the small partitions of one search, with or without a gain. One candidate crosses too few of them for excludeCrossedCandidates.
// Together they show what they are: communities are disjoint, while features share as many clients as random sets do.
func excludeFeatures(candidates, fitted []candidate) []candidate {
	var sets [][]*member
	var shifts, separations []float64
	var sharedCount, expectedCount float64
	for _, c := range fitted {
		inside := c.listInside()
		if slices.ContainsFunc(sets, func(set []*member) bool { return isMostlyWithin(set, inside) || isMostlyWithin(inside, set) }) {
			continue
		}
		for _, set := range sets {
			sharedCount += float64(len(inside) - len(excludeMembers(inside, set)))
			expectedCount += float64(len(inside)*len(set)) / float64(len(c.labels))
		}
		sets, shifts, separations = append(sets, inside), append(shifts, c.squaredShift), append(separations, c.Separation)
	}
	if len(sets) < minFeatureCount || 2*sharedCount < max(expectedCount, minFeatureCount) {
		return candidates
	}
	maxShift, maxSeparation := maxFeatureRatio*grouping.ComputeMedian(shifts), maxFeatureRatio*grouping.ComputeMedian(separations)
	return slices.DeleteFunc(candidates, func(c candidate) bool {
		return c.squaredShift < maxShift && c.Separation < maxSeparation && c.PredictedLossGain < maxFeatureCostMultiple*c.Cost && !c.hasArrivedLate()
	})
}
