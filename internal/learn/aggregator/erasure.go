package aggregator

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// An erased client's contribution stays in DeltaSum, and no other vector may tell it apart from the rest of that sum.
// Clearing only its own segments is not enough, since the sum minus the other slots' segments gives them again.

// RowSumNames names the vectors that have segments of one value for each row.
var RowSumNames = []string{SquareSums, SlotSums, ParallelSums}

// HasSlot reports whether client has the largest contribution to a slot.
func (b *Buffer) HasSlot(client uint64) bool { return b.findSlot(client) >= 0 }

// HasAnonymousSlot reports whether a slot has lost its client's key, by an erasure or a retirement.
func (b *Buffer) HasAnonymousSlot() bool { return b.HasSlot(erasedClient) }

// EraseSketches returns the zeros that replace SlotSketches. Each slot keeps the norm that its sketch measured as an upper bound.
func (b *Buffer) EraseSketches(modelLength int) []float32 {
	for _, slot := range b.Slots {
		slot.UnsketchedNorm, slot.UnsketchedSquaredNorm = math.Sqrt(slot.getMeasuredSquaredNorm()), b.estimateSquaredNorm(slot)
	}
	return make([]float32, min(len(b.Slots), maxSegmentCount)*getSketchLength(modelLength))
}

// SpreadRowSums distributes the total of each segment of rowSums over the rows in proportion to their squared norms in deltaSum.
// The buffer must then have HasEstimatedSlots.
func SpreadRowSums(geometry *tensor.Geometry, rowSums, deltaSum []float32) {
	squaredNorms, squaredNorm := make([]float64, geometry.CountRows()), math.SmallestNonzeroFloat64
	for index, row := range geometry.ListRows() {
		squaredNorms[index] = row.ComputeDot(deltaSum, deltaSum)
		squaredNorm += squaredNorms[index]
	}
	for segment := range slices.Chunk(rowSums, len(squaredNorms)) {
		var total float64
		for _, value := range segment {
			total += float64(value)
		}
		for index := range segment {
			segment[index] = float32(min(total*(squaredNorms[index]/squaredNorm), math.MaxFloat32))
		}
	}
}
