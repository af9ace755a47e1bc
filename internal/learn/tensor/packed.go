package tensor

import (
	"slices"

	"github.com/acfl/acfl/api"
)

// A packed tensor is a sequence of blocks of equal length, of which the last may be shorter. A block holds small
// integers that share one scale. Three vectors store it:
//
//	__limits__.NAME  U8     the limit of each block: 0 if it is all zeros, and otherwise one of packings
//	__scale__.NAME   float  the scale of each nonzero block
//	__packed__.NAME  U8     the integers of each nonzero block, as digits in base 2*limit+1
//
// The last two are ordered by limit and then by block index. A vectorized decoder therefore needs one pass for
// each limit, and a Huffman coder sees long runs with the same distribution.
const (
	maxBlockLength = chunkLength
	// minBlockLength bounds the limit and the scale of a block to 0.75 bits for each value.
	minBlockLength     = 32
	defaultBlockLength = 128
	// minPackedLength excludes biases and normalization vectors, which are sensitive and a negligible share of the bytes.
	minPackedLength = 8192
	// paddedDigitCount is the number of values that one table lookup writes.
	paddedDigitCount = 8
)

// packing stores digitCount integers from -limit to limit in a byte, the first as the least significant digit.
type packing struct {
	limit, digitCount int
	// zeroByte encodes digitCount zeros.
	zeroByte byte
	// integers holds the decoded form of every byte.
	integers [256][paddedDigitCount]float32
	// squareSums[n] holds the sum of the squares of the first n integers of every byte.
	squareSums [paddedDigitCount][256]uint16
}

var packings = [...]*packing{newPacking(1, 5), newPacking(2, 3), newPacking(7, 2), newPacking(maxI8, 1)}

func newPacking(limit, digitCount int) *packing {
	p := &packing{limit: limit, digitCount: digitCount}
	for range digitCount {
		p.zeroByte = p.zeroByte*byte(2*limit+1) + byte(limit)
	}
	for encoded := range p.integers {
		for index, remainder := 0, encoded; index < digitCount; index, remainder = index+1, remainder/(2*limit+1) {
			integer := remainder%(2*limit+1) - limit
			p.integers[encoded][index] = float32(integer)
			p.squareSums[index+1][encoded] = p.squareSums[index][encoded] + uint16(integer*integer)
		}
	}
	return p
}

// packingIndexes maps a magnitude to the index of the densest packing that holds it.
var packingIndexes = func() (indexes [maxI8 + 1]uint8) {
	for magnitude := range indexes {
		indexes[magnitude] = uint8(slices.IndexFunc(packings[:], func(p *packing) bool { return p.limit >= magnitude }))
	}
	return indexes
}()

func (p *packing) countBytes(length int) int { return divideRoundingUp(length, p.digitCount) }

// encodeIntegers fills the first bytes of data. The unused digits of the last one stand for zeros, which compress best.
func (p *packing) encodeIntegers(data []byte, integers []int8) {
	for index := range p.countBytes(len(integers)) {
		data[index] = p.zeroByte
	}
	// One pass for each digit position has no loop of a few iterations, whose end the CPU would mispredict.
	weight, limit, digitCount := byte(1), byte(p.limit), p.digitCount
	for position := range digitCount {
		for index, byteIndex := position, 0; index < len(integers); index, byteIndex = index+digitCount, byteIndex+1 {
			data[byteIndex] += weight * byte(integers[index])
		}
		weight *= 2*limit + 1
	}
}

// decodeValues writes scale times the integers of data, and up to paddedDigitCount values beyond them.
func (p *packing) decodeValues(destination []float32, data []byte, scale float32) {
	lookUpDigits(destination[:(len(data)-1)*p.digitCount+paddedDigitCount], data, &p.integers, p.digitCount, scale)
}

// findMaxMagnitude is not inlined, because the compiler uses branches instead of conditional moves for a value that indexes memory.
//
//go:noinline
func findMaxMagnitude(integers []int8) int {
	var lowest, highest int
	for _, integer := range integers {
		lowest, highest = min(lowest, int(integer)), max(highest, int(integer))
	}
	return max(highest, -lowest)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// IsPackable reports whether the encoders pack a tensor of the given shape.
func IsPackable(shape []int) bool { return CountElements(shape) >= minPackedLength }

// SelectBlockLength returns the block length that the encoders use for a non-empty tensor. A block is a row if
// possible, since the rows of an embedding differ in magnitude by orders.
func SelectBlockLength(shape []int) int {
	length := CountElements(shape)
	blockCount := divideRoundingUp(length, defaultBlockLength)
	if len(shape) > 1 {
		switch rowLength := length / shape[0]; {
		case rowLength < minBlockLength:
			blockCount = divideRoundingUp(shape[0], divideRoundingUp(minBlockLength, rowLength))
		case rowLength <= maxBlockLength:
			blockCount = shape[0]
		}
	}
	return divideRoundingUp(length, blockCount)
}

// Block represents Scale times each of Integers. The zero value represents zeros.
type Block struct {
	// Scale must be representable in BF16.
	Scale float32
	// Integers are at least -127.
	Integers []int8
}

// AddPacked adds the packed tensor that consists of blocks.
func (b *Builder) AddPacked(name string, blocks []Block) {
	limits, byteCount := make([]byte, len(blocks)), 0
	for index, block := range blocks {
		if magnitude := findMaxMagnitude(block.Integers); magnitude > 0 {
			p := packings[packingIndexes[magnitude]]
			limits[index] = byte(p.limit)
			byteCount += p.countBytes(len(block.Integers))
		}
	}
	data, scales := make([]byte, byteCount), make([]float32, 0, len(blocks))
	unwritten := data
	for _, p := range packings {
		for index, block := range blocks {
			if int(limits[index]) == p.limit {
				p.encodeIntegers(unwritten, block.Integers)
				unwritten, scales = unwritten[p.countBytes(len(block.Integers)):], append(scales, block.Scale)
			}
		}
	}
	b.AddBytes(api.LimitsPrefix+name, limits)
	b.AddFloats(api.ScalePrefix+name, []int{len(scales)}, scales, BF16)
	b.AddBytes(api.PackedPrefix+name, data)
}

// AddBytes adds data as a U8 vector.
func (b *Builder) AddBytes(name string, data []byte) {
	b.AddTensor(Tensor{Name: name, DType: U8, Shape: []int{len(data)}, Data: data})
}
