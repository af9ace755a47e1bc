package task

// SketchDescent returns the vector whose product with a signature estimates, to first order, how much lower
// the client's loss is under model than under the reference model.
func (t *Task) SketchDescent(model []float32) []float32 {
	buckets, weights := t.getSketch()
	sketch := make([]float32, t.SignatureSize)
	for index, weight := range weights {
		if weight != 0 {
			sketch[buckets[index]] += (t.InitialParameters[index] - model[index]) / weight
		}
	}
	return sketch
}
