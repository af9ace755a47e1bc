package task

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// maskedDelta is the delta of a tensor with masks, at which it is zero. tensor.FindMasks defines them.
// It leaves AddToSketch to the terms, and AddTo is only for running statistics, which have no masks.
type maskedDelta struct {
	deltaView
	masks []int
}

func (d maskedDelta) VisitValues(visit func(offset int, values []float32)) {
	var buffer []float32
	d.deltaView.VisitValues(func(offset int, values []float32) {
		first, _ := slices.BinarySearch(d.masks, offset)
		end, _ := slices.BinarySearch(d.masks, offset+len(values))
		if first < end {
			buffer = append(buffer[:0], values...) // The values can alias the body.
			values = buffer
		}
		for _, index := range d.masks[first:end] {
			values[index-offset] = 0
		}
		visit(offset, values)
	})
}

// Measure keeps the masks in MaxMagnitude, which validates the body.
func (d maskedDelta) Measure() tensor.Norms {
	norms := tensor.Norms{MaxMagnitude: d.deltaView.Measure().MaxMagnitude}
	d.VisitValues(func(_ int, values []float32) { norms.SumOfSquares += tensor.Dot(values, values) })
	return norms
}

// findMasks returns the masks of each trainable tensor.
func (t *Task) findMasks() [][]int {
	masks := make([][]int, len(t.trainable))
	for index, trainable := range t.trainable {
		if !trainable.isStatistic {
			masks[index] = tensor.FindMasks(t.InitialParameters[trainable.begin:trainable.end])
		}
	}
	return masks
}
