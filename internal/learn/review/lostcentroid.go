package review

import "github.com/acfl/acfl/internal/learn/grouping"

// EstimateLostCentroid returns the centroid of samples, which are of distinct clients, or nil if they are fewer than two.
func EstimateLostCentroid(samples []Sample) *grouping.Estimate {
	if len(samples) < 2 {
		return nil
	}
	signatures := make(matrix, len(samples))
	for index, sample := range samples {
		signatures[index] = sample.Signature
	}
	estimate, _ := estimateCentroid(signatures)
	for index, sample := range samples {
		estimate.Clients[index].Client = sample.Client.GetContributorID()
	}
	return estimate
}
