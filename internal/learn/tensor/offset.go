package tensor

import (
	"math"
	"slices"
)

// The step of a block of an offset, before its precision factor. journal/packed-encoding.md has the alternatives.
const (
	// maxRelativeStep and minRelativeStep are multiples of the root mean square of the block's parameters.
	maxRelativeStep, minRelativeStep = 1.0 / 4, 1.0 / 64
	// maxOffsetInteger leaves room for the difference of two blocks in an I8.
	maxOffsetInteger = 63
)

// RoundOffset returns the blocks of values minus reference. A block's step is the root mean square of its offset, within
// the limits above, times its element of stepFactors. A coarser step would round the learned change to zero.
//
// outliers is the result of FindOutliers for the blocks of reference. Neither root mean square includes them.
//
// Steps are powers of two, so that SubtractBlocks is exact. The result is identical on every CPU.
func RoundOffset(values, reference []float32, stepFactors []float64, outliers []int) []Block {
	blocks, blockLength := make([]Block, len(stepFactors)), divideRoundingUp(len(values), len(stepFactors))
	storage, buffer := make([]int8, len(values)), make([]float32, blockLength)
	for index, stepFactor := range stepFactors {
		begin, end := index*blockLength, min((index+1)*blockLength, len(values))
		offsets := subtractReference(buffer, values[begin:end], reference[begin:end])
		block := Block{Integers: storage[begin:end]}
		if blockOutliers := selectIndexes(outliers, begin, end); len(blockOutliers) == 0 {
			block.Scale = selectStep(values[begin:end], offsets, stepFactor)
		} else {
			block.Scale = max(selectOrdinaryStep(values[begin:end], offsets, stepFactor, blockOutliers, begin), findMinStep(offsets))
		}
		encodeI8(viewIntegerBytes(block.Integers), offsets, []float32{block.Scale})
		blocks[index] = block
	}
	return blocks
}

// CanRoundOffset reports whether the offset of each outlier fits the step that the other values of its block have with
// a step factor of 1. Otherwise RoundOffset would round their change to zero. It reads only the blocks with outliers.
func CanRoundOffset(values, reference []float32, blockCount int, outliers []int) bool {
	blockLength := divideRoundingUp(len(values), blockCount)
	buffer := make([]float32, blockLength)
	for len(outliers) > 0 {
		begin := outliers[0] - outliers[0]%blockLength
		end := min(begin+blockLength, len(values))
		offsets, blockOutliers := subtractReference(buffer, values[begin:end], reference[begin:end]), selectIndexes(outliers, begin, end)
		if findMinStep(offsets) > selectOrdinaryStep(values[begin:end], offsets, 1, blockOutliers, begin) {
			return false
		}
		outliers = outliers[len(blockOutliers):]
	}
	return true
}

// findMinStep returns the least step whose integers hold offsets.
func findMinStep(offsets []float32) float32 {
	return float32(findNextPowerOfTwo(max(float64(Measure(offsets).MaxMagnitude)/maxOffsetInteger, minI8Scale)))
}

func subtractReference(buffer, values, reference []float32) (offsets []float32) {
	offsets = buffer[:copy(buffer, values)]
	axpy(-1, reference, offsets)
	return offsets
}

// selectIndexes returns the part of the ascending indexes that is at least begin and below end.
func selectIndexes(indexes []int, begin, end int) []int {
	first, _ := slices.BinarySearch(indexes, begin)
	last, _ := slices.BinarySearch(indexes, end)
	return indexes[first:last]
}

// selectOrdinaryStep returns the step of the values other than outliers, whose indexes start at begin.
func selectOrdinaryStep(values, offsets []float32, stepFactor float64, outliers []int, begin int) float32 {
	var ordinaryValues, ordinaryOffsets []float32
	for index, value := range values {
		if len(outliers) > 0 && outliers[0] == begin+index {
			outliers = outliers[1:]
		} else {
			ordinaryValues, ordinaryOffsets = append(ordinaryValues, value), append(ordinaryOffsets, offsets[index])
		}
	}
	return selectStep(ordinaryValues, ordinaryOffsets, stepFactor)
}

// selectStep returns the step of a block, which float64 sums in index order define.
// The vectorized float32 sums depend on the CPU, so they decide only if their whole error interval gives one step.
func selectStep(values, offsets []float32, stepFactor float64) float32 {
	// From minValueSquares on, relativeError bounds the effect of rounding and underflow in sums of maxBlockLength squares.
	const relativeError, minValueSquares = maxBlockLength * 0x1p-22, 0x1p-80
	offsetNorms, length := Measure(offsets), float64(len(offsets))
	minStep := max(float64(offsetNorms.MaxMagnitude)/maxOffsetInteger, minI8Scale)
	computeStep := func(valueSquares, offsetSquares float64) float64 {
		valueSize, offsetSize := math.Sqrt(valueSquares/length), math.Sqrt(offsetSquares/length)
		// The step is rounded up, so the division by the square root of 2 selects the nearest power of two.
		return stepFactor * min(max(offsetSize, minRelativeStep*valueSize), maxRelativeStep*valueSize) / math.Sqrt2
	}
	valueSquares, offsetSquares := float64(dot(values, values)), float64(offsetNorms.SumOfSquares)
	if valueSquares >= minValueSquares && valueSquares+offsetSquares <= math.MaxFloat32 {
		estimate := computeStep(valueSquares, offsetSquares)
		if step := findNextPowerOfTwo(max(estimate*(1-relativeError), minStep)); estimate*(1+relativeError) < step {
			return float32(step)
		}
	}
	return float32(findNextPowerOfTwo(max(computeStep(sumSquaresInOrder(values), sumSquaresInOrder(offsets)), minStep)))
}

// findNextPowerOfTwo returns the least power of two above value, which must be positive and normal. It is 1 unless value is finite.
func findNextPowerOfTwo(value float64) float64 {
	const mantissaBitCount = 52
	if !(value <= math.MaxFloat64) {
		return 1
	}
	return math.Float64frombits((math.Float64bits(value)>>mantissaBitCount + 1) << mantissaBitCount)
}

// sumSquaresInOrder is identical on every CPU. Its products are exact in float64, so a fused multiply-add changes nothing.
func sumSquaresInOrder(values []float32) (sum float64) {
	for _, value := range values {
		sum += float64(value) * float64(value)
	}
	return sum
}

// SubtractBlocks replaces each of blocks by its exact difference from the same block of base, if that has smaller
// integers. Both are results of RoundOffset. addsBase is 1 for each replaced block, and otherwise 0.
func SubtractBlocks(blocks, base []Block) (addsBase []byte) {
	checkLengths(len(blocks), len(base))
	addsBase = make([]byte, len(blocks))
	var buffer [maxBlockLength]int8
	for index, block := range blocks {
		subtrahend := base[index]
		unit := min(block.Scale, subtrahend.Scale)
		if len(subtrahend.Integers) == 0 || max(block.Scale, subtrahend.Scale) > maxI8*unit {
			continue
		}
		factor, baseFactor := int(block.Scale/unit), int(subtrahend.Scale/unit)
		maxMagnitude, excess := subtractIntegers(buffer[:len(block.Integers)], block.Integers, subtrahend.Integers, factor, baseFactor)
		if excess < 0 && maxMagnitude <= maxI8 {
			copy(block.Integers, buffer[:])
			blocks[index].Scale, addsBase[index] = unit, 1
		}
	}
	return addsBase
}
