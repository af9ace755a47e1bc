package tensor

import (
	"encoding/binary"
	"slices"
	"unsafe"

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
	// integers holds the decoded form of every byte.
	integers [256][paddedDigitCount]float32
	// integerWords holds the same integers as the bytes of a little-endian word.
	integerWords [256]uint64
	// digitWeights times a little-endian word of digits has their encoded form in byte digitCount-1.
	digitWeights uint64
	// squareSums[n] holds the sum of the squares of the first n integers of every byte.
	squareSums [paddedDigitCount][256]uint16
}

var packings = [...]*packing{newPacking(1, 5), newPacking(2, 3), newPacking(7, 2), newPacking(maxI8, 1)}

func newPacking(limit, digitCount int) *packing {
	p, weight := &packing{limit: limit, digitCount: digitCount}, 1
	for range digitCount {
		p.digitWeights = p.digitWeights<<8 | uint64(weight)
		weight *= 2*limit + 1
	}
	for encoded := range p.integers {
		for index, remainder := 0, encoded; index < digitCount; index, remainder = index+1, remainder/(2*limit+1) {
			integer := remainder%(2*limit+1) - limit
			p.integers[encoded][index] = float32(integer)
			p.integerWords[encoded] |= uint64(byte(integer)) << (8 * index)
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
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	limits, weights, shift, digitCount := uint64(p.limit)*lowBits, p.digitWeights, uint(8*(p.digitCount-1))%64, p.digitCount
	// The sum adds the limit to each byte without a carry. No byte of the product up to the result exceeds 255 either.
	encodeWord := func(word uint64) byte { return byte(((word&^highBits + limits) ^ word&highBits) * weights >> shift) }
	source, begin, index := viewIntegerBytes(integers), 0, 0
	for ; begin+8 <= len(source); begin, index = begin+digitCount, index+1 {
		data[index] = encodeWord(binary.LittleEndian.Uint64(source[begin : begin+8]))
	}
	var tail uint64
	for _, integer := range slices.Backward(source[begin:]) {
		tail = tail<<8 | uint64(integer)
	}
	for ; begin < len(source); begin, index, tail = begin+digitCount, index+1, tail>>shift>>8 {
		data[index] = encodeWord(tail)
	}
}

// decodeIntegers is the inverse of encodeIntegers. It writes up to paddedDigitCount integers beyond those of data.
func (p *packing) decodeIntegers(integers []int8, data []byte) {
	destination, digitCount := viewIntegerBytes(integers), p.digitCount
	for index, encoded := range data {
		binary.LittleEndian.PutUint64(destination[index*digitCount:index*digitCount+8], p.integerWords[encoded])
	}
}

func viewIntegerBytes(integers []int8) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(integers))), len(integers))
}

// decodeValues writes scale times the integers of data, and up to paddedDigitCount values beyond them.
func (p *packing) decodeValues(destination []float32, data []byte, scale float32) {
	lookUpDigits(destination[:(len(data)-1)*p.digitCount+paddedDigitCount], data, &p.integers, p.digitCount, scale)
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
