package review

import "github.com/acfl/acfl/internal/learn/grouping"

// EstimateLostCentroid returns the centroid of signatures, which are of distinct clients.
// It returns nil for fewer than two, or if one dominates the others, since an erasure would not find the copy of one client's signature.
func EstimateLostCentroid(signatures [][]float32) *grouping.Estimate {
	if len(signatures) < 2 {
		return nil
	}
	estimate, _, largestShare := estimateCentroidAndShare(signatures)
	if largestShare >= grouping.MinDominantShare {
		return nil
	}
	return estimate
}
