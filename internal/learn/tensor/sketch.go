package tensor

import (
	"encoding/binary"
	"math"
)

// A delta's sketch covers the first sampleLength of every sampleStride values of each tensor.
// That takes a quarter of the time on the path of an upload, and halves its cosine with a signature.
const sampleLength, sampleStride = 128, 512

// prefetchRunCount is the number of sampled runs by which a prefetch precedes its use.
const prefetchRunCount = 4

// SketchTerm is the float32 weight and the uint16 bucket of one parameter. It has no padding,
// because reading the terms from memory is most of a sketch's time.
type SketchTerm [6]byte

func (t *SketchTerm) getWeight() float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(t[:]))
}

func (t *SketchTerm) getBucket() uint16 { return binary.LittleEndian.Uint16(t[4:]) }

// ListSampleTerms makes the terms of a tensor's sampled parameters contiguous, so that the CPU prefetches them.
// Each of buckets must be below 65,536.
func ListSampleTerms(buckets []uint32, weights []float32) []SketchTerm {
	terms := make([]SketchTerm, 0, countSampled(len(buckets)))
	for index, bucket := range buckets {
		if index%sampleStride < sampleLength {
			var term SketchTerm
			binary.LittleEndian.PutUint32(term[:], math.Float32bits(weights[index]))
			binary.LittleEndian.PutUint16(term[4:], uint16(bucket))
			terms = append(terms, term)
		}
	}
	return terms
}

// countSampled returns the number of sampled values before index.
func countSampled(index int) int {
	return int(uint(index)/sampleStride*sampleLength + min(uint(index)%sampleStride, sampleLength))
}

// AddToSketch adds the sampled ones of a tensor's values to sketch. terms is the result of ListSampleTerms.
func AddToSketch(sketch, values []float32, terms []SketchTerm) {
	for offset := 0; offset < len(values); offset += sampleStride {
		addTerms(sketch, values[offset:min(offset+sampleLength, len(values))], terms[countSampled(offset):])
	}
}

// AddToSketch is the function of that name for the decoded values.
func (v Floats) AddToSketch(sketch []float32, terms []SketchTerm) {
	var buffer [sampleLength]float32
	for offset := 0; offset < v.length; offset += sampleStride {
		values := buffer[:min(sampleLength, v.length-offset)]
		v.prefetchRange(offset+prefetchRunCount*sampleStride, sampleLength)
		// Most rows of an embedding's delta are zero.
		if v.DecodeRange(values, offset); Measure(values).MaxMagnitude != 0 {
			addTerms(sketch, values, terms[countSampled(offset):])
		}
	}
}

// AddToSketch is the function of that name for the decoded values, but adds them in their stored order.
func (v *Packed) AddToSketch(sketch []float32, terms []SketchTerm) {
	v.visitBatches(func(batch *blockBatch) {
		var positions [512]int32
		for first := 0; first < len(batch.scales); first += len(positions) {
			// Blocks are sampled at random, so this loop has no branch on it, which the CPU would mispredict.
			count := 0
			for position := first; position < min(first+len(positions), len(batch.scales)); position++ {
				begin := int(batch.indexes[position]) * v.blockLength
				positions[count] = int32(position)
				count += int(uint64(countSampled(begin)-countSampled(begin+batch.blockLength)) >> 63)
			}
			v.addBlocksToSketch(sketch, terms, batch, positions[:count])
		}
	})
}

// addBlocksToSketch adds the blocks at positions of batch, each of which has a sampled value.
func (v *Packed) addBlocksToSketch(sketch []float32, terms []SketchTerm, batch *blockBatch, positions []int32) {
	byteCount, digitCount := batch.countBytes(batch.blockLength), uint32(batch.digitCount)
	for index, position := range positions {
		if index+prefetchRunCount < len(positions) {
			upcoming := int(batch.indexes[positions[index+prefetchRunCount]]) * v.blockLength
			prefetch(terms[countSampled(upcoming):countSampled(upcoming+batch.blockLength)])
		}
		begin, data := int(batch.indexes[position])*v.blockLength, batch.data[int(position)*byteCount:]
		for runBegin := begin &^ (sampleStride - 1); runBegin < begin+batch.blockLength; runBegin += sampleStride {
			if first, end := max(runBegin-begin, 0), min(runBegin+sampleLength-begin, batch.blockLength); first < end {
				batch.decodeValues(batch.integers, data[uint32(first)/digitCount:(uint32(end)+digitCount-1)/digitCount], batch.scales[position])
				addTerms(sketch, batch.integers[uint32(first)%digitCount:][:end-first], terms[countSampled(begin+first):])
			}
		}
	}
}

func addTerms(sketch, values []float32, terms []SketchTerm) {
	// A load of a sum can wait for the addresses of all earlier stores, so those are loaded first.
	for ; len(values) >= 4 && len(terms) >= 4; values, terms = values[4:], terms[4:] {
		sum0, sum1 := &sketch[terms[0].getBucket()], &sketch[terms[1].getBucket()]
		sum2, sum3 := &sketch[terms[2].getBucket()], &sketch[terms[3].getBucket()]
		term0, term1 := terms[0].getWeight()*values[0], terms[1].getWeight()*values[1]
		term2, term3 := terms[2].getWeight()*values[2], terms[3].getWeight()*values[3]
		*sum0 += term0
		*sum1 += term1
		*sum2 += term2
		*sum3 += term3
	}
	for i, value := range values {
		sketch[terms[i].getBucket()] += terms[i].getWeight() * value
	}
}
