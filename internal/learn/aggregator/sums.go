package aggregator

import (
	"strconv"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// Sums holds vectors by name. A vector that no update touched is absent.
// The Sums of disjoint sets of updates are combined by adding the vectors of equal name.
type Sums map[string][]float32

// The names of a buffer's vectors. They are stored, so they must never change.
const (
	// DeltaSum is the sum of the deltas times their coefficients.
	DeltaSum = "buffer"
	// SquareSums has, for each row, the sum of the clipped deltas' squared norms times their coefficients before clipping.
	SquareSums = "squares"
	// SlotSums has one segment for each slot, with the squared norms of the slot's contributions to each row.
	SlotSums = "slots"
	// ParallelSums is the part of SlotSums that exists only if the deltas of each client are parallel. It is absent unless a client has several.
	ParallelSums = "parallel"
	// SlotSketches has one segment for each slot, with the count sketch of the slot's part of DeltaSum.
	SlotSketches = "sketches"
)

// summedFlags names the vector, in the Sums of an epoch, that has 1 for each update that was added.
const summedFlags = "summed"

// formatSegmentName names one segment of SlotSums, ParallelSums or SlotSketches in the Sums of an epoch, so that a node sends only those that it touched.
func formatSegmentName(name string, segment int) string { return name + strconv.Itoa(segment) }

// AllocateVector returns the vector with that name, after extending it with zeros to at least length values.
func (s Sums) AllocateVector(name string, length int) []float32 {
	if len(s[name]) < length {
		s[name] = append(s[name], make([]float32, length-len(s[name]))...)
	}
	return s[name]
}

// HasUpdate reports whether Batch.AddDelta has added the update at index. It has not if an operator discarded the payload.
func (s Sums) HasUpdate(index int) bool { return s[summedFlags] != nil && s[summedFlags][index] > 0 }

// addValues adds factor times values to the vector with that name, from offset on.
func (s Sums) addValues(name string, offset int, factor float64, values []float32) {
	if len(values) > 0 {
		tensor.AxpyWide(factor, values, s.AllocateVector(name, offset+len(values))[offset:][:len(values)])
	}
}

func (s Sums) scaleRowSums(factor float64) {
	if factor != 1 {
		tensor.Scale(float32(factor), s[SquareSums])
		tensor.Scale(float32(factor), s[SlotSums])
		tensor.Scale(float32(factor), s[ParallelSums])
	}
}
