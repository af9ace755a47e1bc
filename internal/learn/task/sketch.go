package task

import (
	"math/rand/v2"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// A delta's sketch covers the first sampleLength of every sampleStride values of each tensor.
// That takes a quarter of the time on the path of an upload, and halves its cosine with a signature.
const sampleLength, sampleStride = 128, 512

// prefetchRunCount is the number of sampled runs by which a prefetch precedes its use.
const prefetchRunCount = 4

// SketchGradient returns the signature that a client computes from its flattened gradient.
func (t *Task) SketchGradient(gradient []float32) []float32 {
	sketch := make([]float32, t.SignatureSize)
	buckets, weights := t.getSketch()
	for i, value := range gradient {
		sketch[buckets[i]] += weights[i] * value
	}
	return sketch
}

// SketchUpdate maps a fixed sample of the values of update's delta to signature space. The result comes from bufferpool.
func (t *Task) SketchUpdate(update *Update) []float32 {
	var buffer [sampleLength]float32
	return t.sketchSample(func(tensorIndex int, sketch []float32, terms []sketchTerm) {
		switch delta := update.deltas[tensorIndex].(type) {
		case tensor.Floats:
			visitSample(0, delta.Len(), func(offset, length, termIndex int) {
				delta.PrefetchRange(offset+prefetchRunCount*sampleStride, sampleLength)
				// Most rows of an embedding's delta are zero.
				if delta.DecodeRange(buffer[:length], offset); tensor.Measure(buffer[:length]).MaxMagnitude != 0 {
					addTerms(sketch, buffer[:length], terms[termIndex:])
				}
			})
		case *tensor.Packed:
			delta.VisitBlocks(func(block, upcoming tensor.Span, decode func(tensor.Span) []float32) {
				if sampled := terms[countSampled(upcoming.Begin):countSampled(upcoming.End)]; len(sampled) > 0 {
					tensor.Prefetch(sampled)
				}
				visitSample(block.Begin, block.End, func(offset, length, termIndex int) {
					addTerms(sketch, decode(tensor.Span{Begin: offset, End: offset + length}), terms[termIndex:])
				})
			})
		}
	})
}

// SketchDelta is SketchUpdate for a flattened delta.
func (t *Task) SketchDelta(delta []float32) []float32 {
	return t.sketchSample(func(tensorIndex int, sketch []float32, terms []sketchTerm) {
		values := delta[t.trainable[tensorIndex].begin:t.trainable[tensorIndex].end]
		visitSample(0, len(values), func(offset, length, termIndex int) {
			addTerms(sketch, values[offset:][:length], terms[termIndex:])
		})
	})
}

func (t *Task) sketchSample(addTensor func(tensorIndex int, sketch []float32, terms []sketchTerm)) []float32 {
	sketch := bufferpool.GetFloats(t.SignatureSize)
	clear(sketch)
	for tensorIndex, terms := range t.getSampleTerms() {
		addTensor(tensorIndex, sketch, terms)
	}
	return sketch
}

// countSampled returns the number of sampled values before index.
func countSampled(index int) int {
	return index/sampleStride*sampleLength + min(index%sampleStride, sampleLength)
}

// visitSample calls visit for each run of sampled values between two indexes of a tensor.
// termIndex is the number of sampled values before offset.
func visitSample(begin, end int, visit func(offset, length, termIndex int)) {
	for runIndex := begin / sampleStride; runIndex*sampleStride < end; runIndex++ {
		runBegin := runIndex * sampleStride
		if offset := max(begin, runBegin); offset < runBegin+sampleLength {
			visit(offset, min(end, runBegin+sampleLength)-offset, runIndex*sampleLength+offset-runBegin)
		}
	}
}

// sketchTerm is the bucket and the weight of one parameter.
type sketchTerm struct {
	bucket uint32
	weight float32
}

func addTerms(sketch, values []float32, terms []sketchTerm) {
	// A load of a sum can wait for the addresses of all earlier stores, so those are loaded first.
	for ; len(values) >= 4 && len(terms) >= 4; values, terms = values[4:], terms[4:] {
		sum0, sum1, sum2, sum3 := &sketch[terms[0].bucket], &sketch[terms[1].bucket], &sketch[terms[2].bucket], &sketch[terms[3].bucket]
		term0, term1, term2, term3 := terms[0].weight*values[0], terms[1].weight*values[1], terms[2].weight*values[2], terms[3].weight*values[3]
		*sum0 += term0
		*sum1 += term1
		*sum2 += term2
		*sum3 += term3
	}
	for i, term := range terms[:len(values)] {
		sketch[term.bucket] += term.weight * values[i]
	}
}

// listSampleTerms makes the terms of each tensor's sampled parameters contiguous, so that the CPU prefetches them.
func (t *Task) listSampleTerms() [][]sketchTerm {
	buckets, weights := t.getSketch()
	terms := make([][]sketchTerm, len(t.trainable))
	for tensorIndex, trainable := range t.trainable {
		visitSample(0, trainable.end-trainable.begin, func(offset, length, _ int) {
			for i := trainable.begin + offset; i < trainable.begin+offset+length; i++ {
				terms[tensorIndex] = append(terms[tensorIndex], sketchTerm{buckets[i], weights[i]})
			}
		})
	}
	return terms
}

// computeSketch derives the count sketch from the task's digest. The buckets are a random
// permutation modulo SignatureSize, so they are evenly filled, and a model with at most
// SignatureSize parameters has no collisions.
//
// Stored centroids are only meaningful under this exact sketch. It therefore uses only the
// specified ChaCha8 output stream, and no library shuffle whose algorithm could change.
func (t *Task) computeSketch() (buckets []uint32, weights []float32) {
	random := rand.NewChaCha8(t.digest)
	buckets = make([]uint32, t.ParameterCount)
	weights = make([]float32, t.ParameterCount)
	for i := range buckets {
		bits := random.Uint64()
		other := (bits >> 1) % uint64(i+1)
		buckets[i] = buckets[other]
		buckets[other] = uint32(i % t.SignatureSize)
		weights[i] = t.signatureScales[i] * (1 - 2*float32(bits&1))
	}
	return buckets, weights
}
