package tensor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
)

// A rounded model stores the offsets of a model from a reference in 12 bits. All numbers are little-endian:
//
//	model  "off" | 1 | runs
//	run    exact count (uint32) | block count (uint32) | exact values (float32) | blocks
//	block  biased exponent of the step (1 byte) | 24 words (int16)
//
// Word i has code i in its upper 12 bits. The low nibbles of the words i, i + 8 and i + 16 are code 24 + i, most
// significant first. Code 0 is the offset 0, the codes ±1 are ±leastSteps steps, and code ±n is ±(n - 1) steps.
//
// The rounding is stochastic, so the errors of successive models do not add up in one direction. A step is a power of
// two, so a value that has not changed is rounded to itself while its block's step does not grow. No offset becomes
// zero or changes its sign, so the least update stays observable. Both directions are identical on every CPU.
var roundedHeader = []byte{'o', 'f', 'f', 1}

// RelativeRoundingStep is about the largest step of a block, relative to its largest offset.
const RelativeRoundingStep = 1.0 / (1 << integerBitCount)

const (
	roundedBlockLength, roundedBlockBytes, runHeaderBytes = 32, 49, 8
	// minRoundedLength keeps shorter tensors exact. They take little space, and include the biases and scales.
	minRoundedLength = 4096
	leastSteps       = 0x1p-26
	// The step is the least power of two of which the largest offset is at most 2,046 times: its exponent is that of
	// the offset plus exponentCarry in the mantissa, less integerBitCount. At minStepExponent, leastSteps is still normal.
	exponentCarry, integerBitCount, minStepExponent = 0x3fff, 10, 27
	// maxRoundedMagnitude keeps every offset, and every rounded value, finite.
	maxRoundedMagnitude = 0x1p120
	// The random threshold of a value is the upper 12 bits of a hash of a counter.
	counterIncrement, hashMultiplier = 0x9e3779b1, 0x7feb352d
)

// roundedRun has exact values from Begin to blocksBegin, and blocks from there to End.
type roundedRun struct {
	Span
	blocksBegin int
}

// addRoundedSpans adds the whole blocks of a long tensor that have no outlier.
// The offset of an outlier can be as large as its value, as under weight decay.
func (g *Geometry) addRoundedSpans(offset int, initialValues []float32) {
	if len(initialValues) < minRoundedLength {
		return
	}
	begin, end := 0, len(initialValues)-len(initialValues)%roundedBlockLength
	outliers := findOutliersAbove(initialValues[:end], roundedBlockLength, maxRoundedRatio)
	g.hasOutliers = g.hasOutliers || len(outliers) > 0
	for _, index := range append(outliers, end) {
		blockBegin := index - index%roundedBlockLength
		if blockBegin > begin {
			g.roundedSpans = append(g.roundedSpans, Span{offset + begin, offset + blockBegin})
		}
		begin = blockBegin + roundedBlockLength
	}
}

// HasOutliers reports whether RoundModel keeps a block exact because of an outlier.
func (g *Geometry) HasOutliers() bool { return g.hasOutliers }

func (g *Geometry) listRoundedRuns() iter.Seq[roundedRun] {
	return func(yield func(roundedRun) bool) {
		begin := 0
		for _, span := range g.roundedSpans {
			if !yield(roundedRun{Span{begin, span.End}, span.Begin}) {
				return
			}
			begin = span.End
		}
		if begin < g.Length {
			yield(roundedRun{Span{begin, g.Length}, g.Length})
		}
	}
}

func (r roundedRun) countBlocks() int { return (r.End - r.blocksBegin) / roundedBlockLength }

// CountModelBytes returns the size of the result of RoundModel, or that of the float32 values if that is less.
func (g *Geometry) CountModelBytes() int {
	byteCount := len(roundedHeader)
	for run := range g.listRoundedRuns() {
		byteCount += runHeaderBytes + 4*(run.blocksBegin-run.Begin) + roundedBlockBytes*run.countBlocks()
	}
	return min(byteCount, 4*g.Length)
}

// RoundModel returns values as a rounded model. Successive models need different seeds.
// It returns nil if that would save nothing, or if a value or a reference is too large or not finite.
func (g *Geometry) RoundModel(values, reference []float32, seed uint64) []byte {
	checkLengths(len(values), g.Length)
	checkLengths(len(reference), g.Length)
	byteCount := g.CountModelBytes()
	if byteCount == 4*g.Length {
		return nil
	}
	data := append(make([]byte, 0, byteCount), roundedHeader...)
	seed = (seed + 1) * 0x9e3779b97f4a7c15
	counter := uint32((seed ^ seed>>32) * 0xbf58476d1ce4e5b9 >> 32)
	for run := range g.listRoundedRuns() {
		exactValues := values[run.Begin:run.blocksBegin]
		if !IsFinite(exactValues) {
			return nil
		}
		data = binary.LittleEndian.AppendUint32(data, uint32(len(exactValues)))
		data = binary.LittleEndian.AppendUint32(data, uint32(run.countBlocks()))
		data = append(data, AliasFloats(exactValues)...)
		for begin := run.blocksBegin; begin < run.End; begin += chunkLength {
			end := min(begin+chunkLength, run.End)
			chunk, origins := values[begin:end], reference[begin:end]
			if !(Measure(chunk).Combine(Measure(origins)).MaxMagnitude <= maxRoundedMagnitude) {
				return nil
			}
			blocks := data[len(data):][:len(chunk)/roundedBlockLength*roundedBlockBytes]
			encodeOffsets(blocks, chunk, origins, counter+uint32(begin)*counterIncrement)
			data = data[:len(data)+len(blocks)]
		}
	}
	return data
}

// IsRoundedModel reports whether data has the header of a rounded model.
func IsRoundedModel(data []byte) bool { return bytes.HasPrefix(data, roundedHeader) }

// VisitRoundedModel calls visit for consecutive runs of the values of data. visit must neither keep nor modify them.
func VisitRoundedModel(data []byte, reference []float32, visit func(offset int, values []float32)) error {
	runs, isRounded := bytes.CutPrefix(data, roundedHeader)
	buffer, offset := make([]float32, chunkLength), 0
	for isRounded && len(runs) >= runHeaderBytes {
		exactCount, blockCount := uint64(binary.LittleEndian.Uint32(runs)), uint64(binary.LittleEndian.Uint32(runs[4:]))
		if runHeaderBytes+4*exactCount+roundedBlockBytes*blockCount > uint64(len(runs)) ||
			exactCount+roundedBlockLength*blockCount > uint64(len(reference)-offset) {
			break
		}
		runs = runs[runHeaderBytes:]
		for end := offset + int(exactCount); offset < end; {
			chunk := buffer[:min(chunkLength, end-offset)]
			decodeF32(chunk, runs[:4*len(chunk)])
			visit(offset, chunk)
			runs, offset = runs[4*len(chunk):], offset+len(chunk)
		}
		for end := offset + roundedBlockLength*int(blockCount); offset < end; {
			chunk := buffer[:min(chunkLength, end-offset)]
			blocks := runs[:len(chunk)/roundedBlockLength*roundedBlockBytes]
			decodeOffsets(chunk, blocks, reference[offset:][:len(chunk)])
			visit(offset, chunk)
			runs, offset = runs[len(blocks):], offset+len(chunk)
		}
	}
	if !isRounded || len(runs) > 0 || offset != len(reference) {
		return fmt.Errorf("rounded model has %d values and %d further bytes, expected %d values", offset, len(runs), len(reference))
	}
	return nil
}

// encodeOffsetsPortable takes whole blocks. counter is that of the first value.
func encodeOffsetsPortable(blocks []byte, values, reference []float32, counter uint32) {
	for ; len(values) > 0; blocks, values, reference = blocks[roundedBlockBytes:], values[roundedBlockLength:], reference[roundedBlockLength:] {
		var offsets [roundedBlockLength]float32
		var magnitudeBits uint32
		for i := range offsets {
			offsets[i] = values[i] - reference[i]
			magnitudeBits = max(magnitudeBits, math.Float32bits(offsets[i])&magnitudeMask)
		}
		exponent := max((magnitudeBits+exponentCarry)>>23, minStepExponent+integerBitCount) - integerBitCount
		inverseStep := math.Float32frombits((254 - exponent) << 23)
		var codes [roundedBlockLength]uint16
		for i, offset := range offsets {
			threshold := (float32((counter^counter>>16)*hashMultiplier>>20) + 0.5) * 0x1p-12
			code := int32(math.Floor(float64(float32(offset*inverseStep) + threshold)))
			if offset > 0 {
				code++
			} else if offset < 0 {
				code--
			}
			codes[i], counter = uint16(code), counter+counterIncrement
		}
		blocks[0] = byte(exponent)
		for i, code := range codes[:24] {
			binary.LittleEndian.PutUint16(blocks[1+2*i:], code<<4|codes[24+i%8]>>(8-i/8*4)&15)
		}
	}
}

// decodeOffsetsPortable takes whole blocks. Each product is exact, so a fused multiply-add changes nothing.
func decodeOffsetsPortable(values []float32, blocks []byte, reference []float32) {
	for ; len(values) > 0; blocks, values, reference = blocks[roundedBlockBytes:], values[roundedBlockLength:], reference[roundedBlockLength:] {
		var words [roundedBlockLength]uint16
		for i := range 24 {
			words[i] = binary.LittleEndian.Uint16(blocks[1+2*i:])
			words[24+i%8] |= words[i] & 15 << (12 - i/8*4)
		}
		step := math.Float32frombits(uint32(blocks[0]) << 23)
		for i, word := range words {
			code := int32(int16(word) >> 4)
			sign := min(max(code, -1), 1)
			values[i] = reference[i] + (float32(code-sign)+float32(sign)*leastSteps)*step
		}
	}
}
