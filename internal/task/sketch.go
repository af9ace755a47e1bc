package task

import "math/rand/v2"

// A delta's sketch covers the first sampleLength of every sampleStride values of each tensor.
// That takes a quarter of the time on the path of an upload, and halves its cosine with a signature.
const sampleLength, sampleStride = 128, 512

// SketchGradient returns the signature that a client computes from its flattened gradient.
func (t *Task) SketchGradient(gradient []float32) []float32 {
	sketch := make([]float32, t.SignatureSize)
	t.addToSketch(sketch, gradient, 0)
	return sketch
}

// SketchUpdate maps a fixed sample of the values of update's delta to signature space.
func (t *Task) SketchUpdate(update *Update) []float32 {
	var buffer [sampleLength]float32
	return t.sketchSample(func(tensorIndex, offset, length int) []float32 {
		update.deltas[tensorIndex].DecodeRange(buffer[:length], offset)
		return buffer[:length]
	})
}

// SketchDelta is SketchUpdate for a flattened delta.
func (t *Task) SketchDelta(delta []float32) []float32 {
	return t.sketchSample(func(tensorIndex, offset, length int) []float32 {
		return delta[t.trainable[tensorIndex].begin+offset:][:length]
	})
}

func (t *Task) sketchSample(readValues func(tensorIndex, offset, length int) []float32) []float32 {
	sketch := make([]float32, t.SignatureSize)
	for tensorIndex, trainable := range t.trainable {
		for begin := trainable.begin; begin < trainable.end; begin += sampleStride {
			t.addToSketch(sketch, readValues(tensorIndex, begin-trainable.begin, min(sampleLength, trainable.end-begin)), begin)
		}
	}
	return sketch
}

// addToSketch adds values, which belong to the parameters from index begin on.
func (t *Task) addToSketch(sketch, values []float32, begin int) {
	buckets, weights := t.getSketch()
	buckets, weights = buckets[begin:][:len(values)], weights[begin:][:len(values)]
	for i, value := range values {
		sketch[buckets[i]] += weights[i] * value
	}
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
