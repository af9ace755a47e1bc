package aggregator

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// IsUpdateSum reports whether the vector with that name holds buffered updates. A buffer keeps its updates without any other vector.
func IsUpdateSum(name string) bool { return name == DeltaSum || name == OpenSum || name == ClosedSum }

// EstimateSquareSums returns the SquareSums that the buffer would have if its deltas were equal, which is a lower bound.
func (b *Buffer) EstimateSquareSums(geometry *tensor.Geometry, deltaSum []float32) []float32 {
	squareSums, scale := make([]float32, geometry.CountRows()), cmp.Or(b.Scale, 1)
	if b.CoefficientSum > 0 {
		for index, row := range geometry.ListRows() {
			squareSums[index] = float32(min(row.ComputeDot(deltaSum, deltaSum)*scale*scale/b.CoefficientSum, math.MaxFloat32))
		}
	}
	return squareSums
}

// RemoveSums implements Aggregator. All vectors describe the same updates, so it empties the buffer.
func (r Robust) RemoveSums(state *State, _ []string) []string {
	state.Buffer, state.RemovedUpdateCount = &Buffer{}, state.RemovedUpdateCount+state.Buffer.UpdateCount
	return r.ListVectorNames()
}

func (b *robustBatch) ExcludeSums(lostNames []string) Batch {
	next := *b
	next.state, next.isReleasable, next.needsPrediction = proto.CloneOf(b.state), false, false
	Robust{}.RemoveSums(next.state, lostNames)
	// AddDelta has divided each delta by this scale.
	next.state.Buffer.Scale = b.state.Buffer.Scale
	return &next
}

// RemoveSums implements Aggregator. An emptied closed window is still released. It has new noise, since no backup holds its sum.
func (p Private) RemoveSums(state *State, lostNames []string) []string {
	closedCount := state.ClosedWindow.GetUpdateCount()
	openCount := state.Buffer.UpdateCount - closedCount
	if slices.Contains(lostNames, OpenSum) {
		openCount, state.OpenBackups = 0, nil
	}
	if slices.Contains(lostNames, ClosedSum) {
		closedCount, state.ClosedWindow = 0, &ClosedWindow{Parent: state.ClosedWindow.GetParent()}
	}
	state.RemovedUpdateCount += state.Buffer.UpdateCount - openCount - closedCount
	state.Buffer = &Buffer{UpdateCount: openCount + closedCount}
	return slices.DeleteFunc(p.ListVectorNames(), func(name string) bool { return !slices.Contains(lostNames, name) })
}

func (b *privateBatch) ExcludeSums(lostNames []string) Batch {
	next := *b
	next.state = proto.CloneOf(b.state)
	b.rule.RemoveSums(next.state, lostNames)
	return &next
}

// EstimateSlotSums returns a replacement of lost SlotSums, in which every slot has the distribution of squareSums.
func (b *Buffer) EstimateSlotSums(squareSums []float32) []float32 {
	vectors, total := Sums{}, math.SmallestNonzeroFloat32
	for _, square := range squareSums {
		total += float64(square)
	}
	for index, slot := range b.Slots {
		vectors.addValues(SlotSums, index%maxSegmentCount*len(squareSums), slot.getSquaredNorm()/total, squareSums)
	}
	return vectors[SlotSums]
}
