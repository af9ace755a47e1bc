package tensor

import (
	"math"
	"slices"
)

// ComputeMedian returns the middle value, or the mean of the two middle ones. It sorts values, which must not be empty.
func ComputeMedian(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// ComputeMedianDeviation returns the median of values, and the upper median of their absolute deviations from it.
// It sorts values, and overwrites deviations, which has the same length.
func ComputeMedianDeviation(values, deviations []float64) (median, deviation float64) {
	median = ComputeMedian(values)
	for index, value := range values {
		deviations[index] = math.Abs(value - median)
	}
	slices.Sort(deviations)
	return median, deviations[len(values)/2]
}
