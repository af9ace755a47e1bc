package tensor

import (
	"math"
	"slices"
)

// Every lossy encoding of a model shares a step among neighboring values. An outlier, such as a logit that is masked
// with -1e4, would set that step and round its neighbors to zero.
//
// Invariant: neither an outlier of the task's initial model nor its later change lowers the precision of another value.
// Only the initial model defines the outliers, so every node finds the same ones for the life of the task.
const (
	// A block has outliers if its largest magnitude exceeds its typical one by these ratios, for integers of 8 and of 12 bits.
	maxServedRatio, maxRoundedRatio = 64, 1024
	// The outliers are then its values above minOutlierRatio times the typical one.
	minOutlierRatio = 8
	// In a block that has only zeros besides its largest values, those are outliers if they exceed maxSparseMagnitude.
	// The ones of an identity matrix or of a gate's bias do not.
	maxSparseMagnitude = 2
)

// FindOutliers returns the ascending indexes of the outliers in each block of blockLength values of a served model.
func FindOutliers(values []float32, blockLength int) []int {
	return findOutliersAbove(values, blockLength, maxServedRatio)
}

func findOutliersAbove(values []float32, blockLength int, maxRatio float32) (indexes []int) {
	for begin := 0; begin < len(values); begin += blockLength {
		block := values[begin:min(begin+blockLength, len(values))]
		if threshold, hasOutliers := findOutlierThreshold(block, maxRatio); hasOutliers {
			for index, value := range block {
				if max(value, -value) > threshold {
					indexes = append(indexes, begin+index)
				}
			}
		}
	}
	return indexes
}

// findOutlierThreshold takes as the typical magnitude the median of the nonzero ones up to half of the largest.
// So any share of the block may be masked. The result is identical on every CPU.
func findOutlierThreshold(block []float32, maxRatio float32) (threshold float32, hasOutliers bool) {
	maxMagnitude := Measure(block).MaxMagnitude
	zeroCount := countMagnitudesUpTo(block, 0)
	ordinaryCount := countMagnitudesUpTo(block, maxMagnitude/2) - zeroCount
	if ordinaryCount == 0 {
		return 0, zeroCount > 0 && maxMagnitude > maxSparseMagnitude
	}
	medianIndex := zeroCount + ordinaryCount/2
	if countMagnitudesUpTo(block, maxMagnitude/maxRatio) <= medianIndex {
		return 0, false
	}
	magnitudes := make([]float32, len(block))
	for index, value := range block {
		magnitudes[index] = max(value, -value)
	}
	slices.Sort(magnitudes)
	return minOutlierRatio * magnitudes[medianIndex], true
}

func countMagnitudesUpTo(values []float32, limit float32) (count int) {
	// The bits of non-negative floats are ordered as their values are.
	limitBits := math.Float32bits(limit)
	for _, value := range values {
		if math.Float32bits(value)&magnitudeMask <= limitBits {
			count++
		}
	}
	return count
}
