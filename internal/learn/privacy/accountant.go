package privacy

import (
	"math"

	"github.com/acfl/acfl/api"
)

// ComputeEpsilon returns the epsilon, at api.PrivacyDelta, that rho-zCDP implies. rho is positive.
//
// Every Renyi order gives a valid bound (Canonne, Kamath and Steinke, arXiv:2004.00010, section 2.3).
// The least one is where its derivative, rho + log(order * delta) / (order - 1)^2, is 0.
func ComputeEpsilon(rho float64) float64 {
	order := findLargest(1, 1/api.PrivacyDelta, func(order float64) bool {
		return rho*(order-1)*(order-1)+math.Log(order*api.PrivacyDelta) <= 0
	})
	return order*rho + math.Log1p(-1/order) - math.Log(order*api.PrivacyDelta)/(order-1)
}

// ComputeRho returns the largest rho for which ComputeEpsilon is at most epsilon.
func ComputeRho(epsilon float64) float64 {
	return findLargest(0, epsilon, func(rho float64) bool { return ComputeEpsilon(rho) <= epsilon })
}

// findLargest bisects [low, high] for the largest value that satisfies isValid, which low must.
func findLargest(low, high float64, isValid func(float64) bool) float64 {
	const bisectionCount = 64
	for range bisectionCount {
		if middle := (low + high) / 2; isValid(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
