//go:build !purego

package tensor

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

const laneCount, integerLaneCount = 8, 16

// Every CPU with AVX2 and FMA also has F16C: the three are part of x86-64-v3.
var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// countVectorized returns how many of length elements the assembly kernels process.
func countVectorized(length int) int {
	if !hasAVX2 {
		return 0
	}
	return length &^ (laneCount - 1)
}

func dot(a, b []float32) (sum float32) {
	n := countVectorized(len(a))
	if n > 0 {
		sum = dotAVX2(&a[0], &b[0], n)
	}
	return sum + dotPortable(a[n:], b[n:])
}

// dotTilePrefix sets tile to the products of the leading elements, and returns their count.
func dotTilePrefix(tile *Tile, rows *[TileRows][]float32, columns *[TileColumns][]float32) int {
	n := countVectorized(len(rows[0]))
	if n > 0 {
		dotTileAVX2(tile, rows, columns, n)
	}
	return n
}

func dotI8(a []int16, b []byte) (sum int32) {
	n := countVectorized(len(a)) &^ 63
	tail := b[n:]
	if n > 0 {
		sum = dotI8AVX2(&a[0], &b[0], n)
	}
	return sum + dotI8Portable(a[n:], tail)
}

func squaredDistance(a, b []float32) (sum float32) {
	n := countVectorized(len(a))
	if n > 0 {
		sum = squaredDistanceAVX2(&a[0], &b[0], n)
	}
	return sum + squaredDistancePortable(a[n:], b[n:])
}

func axpy(alpha float32, x, y []float32) {
	n := countVectorized(len(x))
	if n > 0 {
		axpyAVX2(&y[0], &x[0], n, alpha)
	}
	axpyPortable(alpha, x[n:], y[n:])
}

func scale(alpha float32, x []float32) {
	n := countVectorized(len(x))
	if n > 0 {
		scaleAVX2(&x[0], n, alpha)
	}
	scalePortable(alpha, x[n:])
}

func measure(x []float32) (magnitudeBits uint32, sumOfSquares float32) {
	n := countVectorized(len(x))
	if n > 0 {
		magnitudeBits, sumOfSquares = measureAVX2(&x[0], n)
	}
	tailBits, tailSum := measurePortable(x[n:])
	return max(magnitudeBits, tailBits), sumOfSquares + tailSum
}

func encodeF16(destination []byte, x []float32) {
	n := countVectorized(len(x))
	tail := destination[2*n:]
	if n > 0 {
		encodeF16AVX2(&destination[0], &x[0], n)
	}
	encodeF16Portable(tail, x[n:])
}

func decodeF16(destination []float32, data []byte) {
	n := countVectorized(len(destination))
	tail := data[2*n:]
	if n > 0 {
		decodeF16AVX2(&destination[0], &data[0], n)
	}
	decodeF16Portable(destination[n:], tail)
}

func encodeBF16(destination []byte, x []float32) {
	n := countVectorized(len(x))
	tail := destination[2*n:]
	if n > 0 {
		encodeBF16AVX2(&destination[0], &x[0], n)
	}
	encodeBF16Portable(tail, x[n:])
}

func decodeBF16(destination []float32, data []byte) {
	n := countVectorized(len(destination))
	tail := data[2*n:]
	if n > 0 {
		decodeBF16AVX2(&destination[0], &data[0], n)
	}
	decodeBF16Portable(destination[n:], tail)
}

func lookUpDigits(destination []float32, data []byte, table *[256][paddedDigitCount]float32, stride int, alpha float32) {
	if !hasAVX2 {
		lookUpDigitsPortable(destination, data, table, stride, alpha)
		return
	}
	lookUpDigitsAVX2(&destination[0], &data[0], len(data), table, stride, alpha)
}

// The kernels of rows loop over them in assembly, since a call would cost more than a row of typical length.

func findMaxMagnitudes(magnitudes, x []float32) {
	rowLength := len(x) / len(magnitudes)
	if countVectorized(rowLength) == 0 {
		findMaxMagnitudesPortable(magnitudes, x)
		return
	}
	findMaxMagnitudesAVX2(&magnitudes[0], &x[0], rowLength, len(magnitudes))
}

func encodeI8(destination []byte, x, scales []float32) {
	rowLength := len(x) / len(scales)
	if countVectorized(rowLength) == 0 {
		encodeI8Portable(destination, x, scales)
		return
	}
	checkLengths(len(destination), len(x))
	encodeI8AVX2(&destination[0], &x[0], rowLength, &scales[0], len(scales))
}

func decodeI8(destination []float32, data []byte, scales []float32) {
	rowLength := len(destination) / len(scales)
	if countVectorized(rowLength) == 0 {
		decodeI8Portable(destination, data, scales)
		return
	}
	checkLengths(len(destination), len(data))
	decodeI8AVX2(&destination[0], &data[0], rowLength, &scales[0], len(scales))
}

func addRowSquares(sums, x []float32) {
	rowLength := len(x) / len(sums)
	if countVectorized(rowLength) == 0 {
		addRowSquaresPortable(sums, x)
		return
	}
	addRowSquaresAVX2(&sums[0], &x[0], rowLength, len(sums))
}

func encodeOffsets(blocks []byte, values, reference []float32, counter uint32) {
	if !hasAVX2 {
		encodeOffsetsPortable(blocks, values, reference, counter)
		return
	}
	encodeOffsetsAVX2(&blocks[0], &values[0], &reference[0], len(values)/roundedBlockLength, counter)
}

func decodeOffsets(values []float32, blocks []byte, reference []float32) {
	if !hasAVX2 {
		decodeOffsetsPortable(values, blocks, reference)
		return
	}
	decodeOffsetsAVX2(&values[0], &blocks[0], &reference[0], len(values)/roundedBlockLength)
}

// addProductPrefix is AddProduct for the leading rows of sum, and returns their count.
func addProductPrefix(sum []float32, left Strided, right []float32, columnCount int) int {
	if !hasAVX2 {
		return 0
	}
	rowCount := len(sum) / columnCount &^ (productTileRows - 1)
	for row := 0; row < rowCount; row += productTileRows {
		for column := 0; column < columnCount; column += productTileColumns {
			addProductTileAVX2(&sum[row*columnCount+column], &left.Values[row*left.RowStride], &right[column],
				left.RowStride, left.ColumnStride, columnCount, len(right)/columnCount, min(productTileColumns, columnCount-column))
		}
	}
	return rowCount
}

func addBlocks(sum, squares []float32, batch *blockBatch, coefficient float32) {
	if countVectorized(batch.blockLength) == 0 {
		addBlocksPortable(sum, squares, batch, coefficient)
		return
	}
	addBlocksAVX2(&sum[0], &squares[0], &batch.integers[0], &batch.scales[0], &batch.indexes[0],
		len(batch.scales), batch.blockLength, batch.stride, coefficient)
}

func findMaxMagnitude(integers []int8) int {
	if countVectorized(len(integers)) < integerLaneCount {
		return findMaxMagnitudePortable(integers)
	}
	return findMaxMagnitudeAVX2(&integers[0], len(integers))
}

func subtractIntegers(differences, a, b []int8, factor, baseFactor int) (maxMagnitude, excess int) {
	n := countVectorized(len(a)) &^ (integerLaneCount - 1)
	maxMagnitude, excess = subtractIntegersPortable(differences[n:len(a)], a[n:], b[n:len(a)], factor, baseFactor)
	if n == 0 {
		return maxMagnitude, excess
	}
	prefixMagnitude, prefixExcess := subtractIntegersAVX2(&differences[0], &a[0], &b[0], n, factor, baseFactor)
	return max(maxMagnitude, int(prefixMagnitude)), excess + int(prefixExcess)
}

// bitIndexes holds the indexes of the set bits of every byte.
var bitIndexes = func() (table [256][laneCount]byte) {
	for mask := range table {
		for count, rest := 0, uint(mask); rest != 0; count, rest = count+1, rest&(rest-1) {
			table[mask][count] = byte(bits.TrailingZeros(rest))
		}
	}
	return table
}()

func listMatches(indexes []int32, data []byte, value byte) {
	n, count := countVectorized(len(data)), 0
	if n > 0 {
		count = listMatchesAVX2(&indexes[0], &data[0], n, &bitIndexes, int(value))
	}
	listMatchesPortable(indexes[count:], data, n, value)
}

//go:noescape
func listMatchesAVX2(indexes *int32, data *byte, count int, table *[256][laneCount]byte, value int) int

// findMaxMagnitudeAVX2 takes any count of at least integerLaneCount.
//
//go:noescape
func findMaxMagnitudeAVX2(integers *int8, count int) int

// subtractIntegersAVX2 takes a positive multiple of integerLaneCount.
//
//go:noescape
func subtractIntegersAVX2(differences, a, b *int8, count, factor, baseFactor int) (maxMagnitude, excess int32)

//go:noescape
func addProductTileAVX2(sum, left, right *float32, rowStride, innerStride, columnCount, innerCount, tileColumnCount int)

//go:noescape
func addBlocksAVX2(sum, squares, integers, scales *float32, indexes *int32, blockCount, blockLength, stride int, coefficient float32)

//go:noescape
func encodeOffsetsAVX2(blocks *byte, values, reference *float32, blockCount int, counter uint32)

//go:noescape
func decodeOffsetsAVX2(values *float32, blocks *byte, reference *float32, blockCount int)

//go:noescape
func prefetchBytes(data []byte)

// The assembly kernels take a count that is a positive multiple of laneCount, and need no alignment.

//go:noescape
func dotAVX2(a, b *float32, count int) float32

//go:noescape
func dotTileAVX2(tile *Tile, rows *[TileRows][]float32, columns *[TileColumns][]float32, count int)

// dotI8AVX2 takes a positive multiple of 64.
//
//go:noescape
func dotI8AVX2(a *int16, b *byte, count int) int32

//go:noescape
func squaredDistanceAVX2(a, b *float32, count int) float32

//go:noescape
func axpyAVX2(y, x *float32, count int, alpha float32)

//go:noescape
func scaleAVX2(x *float32, count int, alpha float32)

//go:noescape
func measureAVX2(x *float32, count int) (magnitudeBits uint32, sumOfSquares float32)

//go:noescape
func encodeF16AVX2(destination *byte, source *float32, count int)

//go:noescape
func decodeF16AVX2(destination *float32, source *byte, count int)

//go:noescape
func encodeBF16AVX2(destination *byte, source *float32, count int)

//go:noescape
func decodeBF16AVX2(destination *float32, source *byte, count int)

// The kernels of rows take any rowLength of at least laneCount.

//go:noescape
func findMaxMagnitudesAVX2(magnitudes, source *float32, rowLength, rowCount int)

//go:noescape
func addRowSquaresAVX2(sums, source *float32, rowLength, rowCount int)

//go:noescape
func encodeI8AVX2(destination *byte, source *float32, rowLength int, scales *float32, rowCount int)

//go:noescape
func decodeI8AVX2(destination *float32, source *byte, rowLength int, scales *float32, rowCount int)

// lookUpDigitsAVX2 takes any positive byteCount.
//
//go:noescape
func lookUpDigitsAVX2(destination *float32, source *byte, byteCount int, table *[256][paddedDigitCount]float32, stride int, alpha float32)
