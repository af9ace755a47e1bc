package tensor

import "math"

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
// Steps are powers of two, so that SubtractBlocks is exact. The result is identical on every CPU.
func RoundOffset(values, reference []float32, stepFactors []float64) []Block {
	blocks, blockLength := make([]Block, len(stepFactors)), divideRoundingUp(len(values), len(stepFactors))
	storage, buffer := make([]int8, len(values)), make([]float32, blockLength)
	for index, stepFactor := range stepFactors {
		begin, end := index*blockLength, min((index+1)*blockLength, len(values))
		offsets := buffer[:end-begin]
		copy(offsets, values[begin:end])
		axpy(-1, reference[begin:end], offsets)
		exponent := selectStepExponent(values[begin:end], offsets, stepFactor)
		block := Block{float32(math.Ldexp(1, exponent)), storage[begin:end]}
		encodeI8(viewIntegerBytes(block.Integers), offsets, []float32{block.Scale})
		blocks[index] = block
	}
	return blocks
}

// selectStepExponent returns the exponent of a block's step, which float64 sums in index order define.
// The vectorized float32 sums depend on the CPU, so they decide only if their whole error interval gives one exponent.
func selectStepExponent(values, offsets []float32, stepFactor float64) int {
	// The errors bound the rounding and the underflow of a float32 sum of maxBlockLength squares.
	const relativeError, absoluteError = maxBlockLength * 0x1p-22, maxBlockLength * 0x1p-126
	offsetNorms, length := Measure(offsets), float64(len(offsets))
	computeExponent := func(valueSquares, offsetSquares float64) int {
		valueSize, offsetSize := math.Sqrt(valueSquares/length), math.Sqrt(offsetSquares/length)
		step := stepFactor * min(max(offsetSize, minRelativeStep*valueSize), maxRelativeStep*valueSize)
		// Frexp rounds up, so the division by the square root of 2 selects the nearest power of two.
		_, exponent := math.Frexp(max(step/math.Sqrt2, float64(offsetNorms.MaxMagnitude)/maxOffsetInteger, minI8Scale))
		return exponent
	}
	valueSquares, offsetSquares := float64(dot(values, values)), float64(offsetNorms.SumOfSquares)
	lowest := computeExponent(max(0, valueSquares*(1-relativeError)-absoluteError), max(0, offsetSquares*(1-relativeError)-absoluteError))
	highest := computeExponent(valueSquares*(1+relativeError)+absoluteError, offsetSquares*(1+relativeError)+absoluteError)
	if lowest == highest && valueSquares+offsetSquares <= math.MaxFloat32 {
		return lowest
	}
	return computeExponent(sumSquaresInOrder(values), sumSquaresInOrder(offsets))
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
