package review

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// EstimateLostCentroid returns the centroid of signatures, which are of distinct clients.
// It returns nil for fewer than two, or for one and an outlier, since an erasure would not find the copy of one client's signature.
func EstimateLostCentroid(signatures [][]float32) *grouping.Estimate {
	if len(signatures) < 2 {
		return nil
	}
	estimate, squaredRadii := estimateCentroid(signatures)
	if len(signatures) == 2 && slices.Max(squaredRadii) > grouping.OutlierSquaredRatio*slices.Min(squaredRadii) {
		return nil
	}
	return estimate
}
