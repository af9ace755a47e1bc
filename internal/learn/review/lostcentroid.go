package review

import "github.com/acfl/acfl/internal/learn/grouping"

// EstimateLostCentroid returns the centroid of signatures, which are of distinct clients.
// It returns nil for fewer than two, since an erasure would not find the copy of one client's signature.
func EstimateLostCentroid(signatures [][]float32) *grouping.Estimate {
	if len(signatures) < 2 {
		return nil
	}
	estimate, _ := estimateCentroid(signatures)
	return estimate
}
