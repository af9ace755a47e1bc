package task

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/learn/tensor"
)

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
	return t.sketchSample(func(tensorIndex int, sketch []float32, terms []tensor.SketchTerm) {
		update.deltas[tensorIndex].AddToSketch(sketch, terms)
	})
}

// SketchDelta is SketchUpdate for a flattened delta.
func (t *Task) SketchDelta(delta []float32) []float32 {
	return t.sketchSample(func(tensorIndex int, sketch []float32, terms []tensor.SketchTerm) {
		tensor.AddToSketch(sketch, delta[t.trainable[tensorIndex].begin:t.trainable[tensorIndex].end], terms)
	})
}

func (t *Task) sketchSample(addTensor func(tensorIndex int, sketch []float32, terms []tensor.SketchTerm)) []float32 {
	sketch := bufferpool.GetFloats(t.SignatureSize)
	clear(sketch)
	for tensorIndex, terms := range t.getSampleTerms() {
		addTensor(tensorIndex, sketch, terms)
	}
	return sketch
}

func (t *Task) listSampleTerms() [][]tensor.SketchTerm {
	buckets, weights := t.getSketch()
	terms := make([][]tensor.SketchTerm, len(t.trainable))
	for index, trainable := range t.trainable {
		tensorWeights := slices.Clone(weights[trainable.begin:trainable.end])
		for _, mask := range t.getMasks()[index] {
			tensorWeights[mask] = 0
		}
		terms[index] = tensor.ListSampleTerms(buckets[trainable.begin:trainable.end], tensorWeights)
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
	weights = slices.Clone(t.signatureScales)
	return drawSketch[uint32](t.digest, t.SignatureSize, weights), weights
}

// drawSketch returns the buckets of computeSketch, and converts the signature scales to its weights in place.
func drawSketch[Bucket uint16 | uint32](digest [sha256.Size]byte, signatureSize int, scales []float32) []Bucket {
	random, buckets := rand.NewChaCha8(digest), make([]Bucket, len(scales))
	for i := range buckets {
		bits := random.Uint64()
		other := (bits >> 1) % uint64(i+1)
		buckets[i] = buckets[other]
		buckets[other] = Bucket(i % signatureSize)
		scales[i] *= 1 - 2*float32(bits&1)
	}
	return buckets
}
