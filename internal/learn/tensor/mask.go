package tensor

import "slices"

// A mask is an initial value that only turns an output off, such as a logit of -1e4. It has no gradient, but weight decay
// gives it a delta that is far larger than any other.
//
// Invariant: a mask is a constant. Its delta is ignored, and no norm or scale of a model includes it.

// maxMaskValue is the largest value that is a mask if it is an outlier of its tensor.
const maxMaskValue = -1000

// FindMasks returns the ascending indexes of the masks among a tensor's initial values.
func FindMasks(values []float32) []int {
	if Measure(values).MaxMagnitude < -maxMaskValue {
		return nil
	}
	return slices.DeleteFunc(FindOutliers(values, len(values)), func(index int) bool { return values[index] > maxMaskValue })
}

// ComputeSquaredNorm returns that of the matrix in the parameter vector model, without its masks.
func (m Matrix) ComputeSquaredNorm(model []float32) (squaredNorm float64) {
	begin := m.Begin
	for _, index := range m.masks {
		squaredNorm, begin = squaredNorm+Span{begin, m.Begin + index}.ComputeDot(model, model), m.Begin+index+1
	}
	return squaredNorm + Span{begin, m.End}.ComputeDot(model, model)
}
