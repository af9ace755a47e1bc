//go:build !amd64 || purego

package tensor

func dot(a, b []float32) float32 { return dotPortable(a, b) }

func dotTilePrefix(*Tile, *[TileRows][]float32, *[TileColumns][]float32) int { return 0 }

func dotI8(a []int16, b []byte) int32 { return dotI8Portable(a, b) }

func squaredDistance(a, b []float32) float32 { return squaredDistancePortable(a, b) }

func axpy(alpha float32, x, y []float32) { axpyPortable(alpha, x, y) }

func scale(alpha float32, x []float32) { scalePortable(alpha, x) }

func measure(x []float32) (uint32, float32) { return measurePortable(x) }

func encodeF16(destination []byte, x []float32) { encodeF16Portable(destination, x) }

func decodeF16(destination []float32, data []byte) { decodeF16Portable(destination, data) }

func encodeBF16(destination []byte, x []float32) { encodeBF16Portable(destination, x) }

func decodeBF16(destination []float32, data []byte) { decodeBF16Portable(destination, data) }

func findMaxMagnitudes(magnitudes, x []float32) { findMaxMagnitudesPortable(magnitudes, x) }

func encodeI8(destination []byte, x, scales []float32) { encodeI8Portable(destination, x, scales) }

func decodeI8(destination []float32, data []byte, scales []float32) {
	decodeI8Portable(destination, data, scales)
}

func lookUpDigits(destination []float32, data []byte, table *[256][paddedDigitCount]float32, stride int, alpha float32) {
	lookUpDigitsPortable(destination, data, table, stride, alpha)
}

func addRowSquares(sums, x []float32) { addRowSquaresPortable(sums, x) }

func encodeOffsets(blocks []byte, values, reference []float32, counter uint32) {
	encodeOffsetsPortable(blocks, values, reference, counter)
}

func decodeOffsets(values []float32, blocks []byte, reference []float32) {
	decodeOffsetsPortable(values, blocks, reference)
}

func addProductPrefix([]float32, Strided, []float32, int) int { return 0 }

func addBlocks(sum, squares []float32, batch *blockBatch, coefficient float32) {
	addBlocksPortable(sum, squares, batch, coefficient)
}

func findMaxMagnitude(integers []int8) int { return findMaxMagnitudePortable(integers) }

func subtractIntegers(differences, a, b []int8, factor, baseFactor int) (maxMagnitude, excess int) {
	return subtractIntegersPortable(differences, a, b, factor, baseFactor)
}

func listMatches(indexes []int32, data []byte, value byte) {
	listMatchesPortable(indexes, data, 0, value)
}

func prefetchBytes([]byte) {}
