package tensor

import (
	"encoding/binary"
	"math"

	"github.com/x448/float16"
)

// The portable kernels define the results. The vector kernels also use them for the elements
// that do not fill a register.

const magnitudeMask = 1<<31 - 1

func dotPortable(a, b []float32) float32 {
	var s0, s1, s2, s3 float32
	for ; len(a) >= 4 && len(b) >= 4; a, b = a[4:], b[4:] {
		s0 += a[0] * b[0]
		s1 += a[1] * b[1]
		s2 += a[2] * b[2]
		s3 += a[3] * b[3]
	}
	for i := range a {
		s0 += a[i] * b[i]
	}
	return s0 + s1 + s2 + s3
}

func dotI8Portable(a []int16, b []byte) int32 {
	var s0, s1, s2, s3 int32
	for ; len(a) >= 4 && len(b) >= 4; a, b = a[4:], b[4:] {
		s0 += int32(a[0]) * int32(int8(b[0]))
		s1 += int32(a[1]) * int32(int8(b[1]))
		s2 += int32(a[2]) * int32(int8(b[2]))
		s3 += int32(a[3]) * int32(int8(b[3]))
	}
	for i := range a {
		s0 += int32(a[i]) * int32(int8(b[i]))
	}
	return s0 + s1 + s2 + s3
}

func squaredDistancePortable(a, b []float32) float32 {
	var sum float32
	for i := range a {
		difference := a[i] - b[i]
		sum += difference * difference
	}
	return sum
}

func axpyPortable(alpha float32, x, y []float32) {
	y = y[:len(x)]
	for i, value := range x {
		y[i] += alpha * value
	}
}

func scalePortable(alpha float32, x []float32) {
	for i := range x {
		x[i] *= alpha
	}
}

// measurePortable compares magnitudes as integers, where NaN > infinity > every finite value.
func measurePortable(x []float32) (magnitudeBits uint32, sumOfSquares float32) {
	for _, value := range x {
		magnitudeBits = max(magnitudeBits, math.Float32bits(value)&magnitudeMask)
		sumOfSquares += value * value
	}
	return magnitudeBits, sumOfSquares
}

func encodeF16Portable(destination []byte, x []float32) {
	for i, value := range x {
		binary.LittleEndian.PutUint16(destination[2*i:], float16.Fromfloat32(value).Bits())
	}
}

func decodeF16Portable(destination []float32, data []byte) {
	for i := range destination {
		destination[i] = float16.Frombits(binary.LittleEndian.Uint16(data[2*i:])).Float32()
	}
}

// encodeBF16Portable rounds to nearest even. x must be finite.
func encodeBF16Portable(destination []byte, x []float32) {
	for i, value := range x {
		bits := math.Float32bits(value)
		binary.LittleEndian.PutUint16(destination[2*i:], uint16((bits+0x7fff+bits>>16&1)>>16))
	}
}

func decodeBF16Portable(destination []float32, data []byte) {
	for i := range destination {
		destination[i] = math.Float32frombits(uint32(binary.LittleEndian.Uint16(data[2*i:])) << 16)
	}
}

// findMaxMagnitudesPortable measures len(magnitudes) rows of equal length.
func findMaxMagnitudesPortable(magnitudes, x []float32) {
	rowLength := len(x) / len(magnitudes)
	for row := range magnitudes {
		magnitudeBits, _ := measurePortable(x[row*rowLength:][:rowLength])
		magnitudes[row] = math.Float32frombits(magnitudeBits)
	}
}

// encodeI8Portable encodes len(scales) rows of equal length. Every value over its scale must round into [-127, 127].
func encodeI8Portable(destination []byte, x, scales []float32) {
	rowLength := len(x) / len(scales)
	for row, scale := range scales {
		output, multiplier := destination[row*rowLength:][:rowLength], 1/scale
		for i, value := range x[row*rowLength:][:rowLength] {
			output[i] = byte(int8(math.RoundToEven(float64(value * multiplier))))
		}
	}
}

// decodeI8Portable decodes len(scales) rows of equal length.
func decodeI8Portable(destination []float32, data []byte, scales []float32) {
	rowLength := len(destination) / len(scales)
	for row, multiplier := range scales {
		output := destination[row*rowLength:][:rowLength]
		for i, value := range data[row*rowLength:][:rowLength] {
			output[i] = float32(int8(value)) * multiplier
		}
	}
}

// lookUpDigitsPortable writes alpha times the table row of each byte of data, at intervals of stride values.
func lookUpDigitsPortable(destination []float32, data []byte, table *[256][paddedDigitCount]float32, stride int, alpha float32) {
	for index, encoded := range data {
		// The local copy cannot overlap destination, so this compiles to vector moves.
		row := table[encoded]
		*(*[paddedDigitCount]float32)(destination[index*stride:]) = row
	}
	scale(alpha, destination[:len(data)*stride])
}

func addRowSquaresPortable(sums, x []float32) {
	rowLength := len(x) / len(sums)
	for index := range sums {
		row := x[index*rowLength:][:rowLength]
		sums[index] += dotPortable(row, row)
	}
}

// addBlocksPortable adds coefficient times each block to its range of sum, and sets its element of squares to its squared norm.
func addBlocksPortable(sum, squares []float32, batch *blockBatch, coefficient float32) {
	for position, blockScale := range batch.scales {
		values := batch.integers[position*batch.stride:][:batch.blockLength]
		scalePortable(blockScale, values)
		axpyPortable(coefficient, values, sum[int(batch.indexes[position])*batch.blockLength:])
		squares[position] = dotPortable(values, values)
	}
}

// findMaxMagnitudePortable is not inlined, because the compiler uses branches instead of conditional moves
// for a value that indexes memory.
//
//go:noinline
func findMaxMagnitudePortable(integers []int8) int {
	var lowest, highest int
	for _, integer := range integers {
		lowest, highest = min(lowest, int(integer)), max(highest, int(integer))
	}
	return max(highest, -lowest)
}

// subtractIntegersPortable sets differences to factor*a - baseFactor*b. Integers and factors have at most the magnitude
// maxI8. excess is the squared norm of differences minus that of a. Both are valid only if maxMagnitude is at most maxI8.
func subtractIntegersPortable(differences, a, b []int8, factor, baseFactor int) (maxMagnitude, excess int) {
	for i, integer := range a {
		difference := factor*int(integer) - baseFactor*int(b[i])
		differences[i], maxMagnitude = int8(difference), max(maxMagnitude, difference, -difference)
		excess += difference*difference - int(integer)*int(integer)
	}
	return maxMagnitude, excess
}

// listMatchesPortable writes the indexes from first on at which data holds value, and up to prefetchBlockCount elements
// after them. Matches are random, so it has no branch on them, which the CPU would mispredict.
func listMatchesPortable(indexes []int32, data []byte, first int, value byte) {
	count := 0
	for index := first; index < len(data); index++ {
		indexes[count] = int32(index)
		count += int((uint32(data[index]^value) - 1) >> 31)
	}
}
