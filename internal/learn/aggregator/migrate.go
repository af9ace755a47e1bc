package aggregator

import (
	"cmp"
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// Migrate returns the state that l describes.
// unserved, if not nil, is the sum of the updates that release 0.1.x had applied and not served; it is added to vectors.
func (l *LegacySeedState) Migrate(geometry *tensor.Geometry, vectors Sums, unserved []float32, servedVersion, appliedCount uint64) *State {
	state := cmp.Or(l.Optimizer, NewState())
	buffer := state.Buffer
	for _, slot := range buffer.Slots {
		slot.OtherSquaredNorms = buffer.LegacySquaredNorms / float64(len(buffer.Slots))
	}
	buffer.LegacySquaredNorms = 0
	if unserved != nil {
		l.addUnservedSum(geometry, buffer, vectors, unserved)
	}
	for _, update := range state.RecentUpdates {
		update.Age = activeAge // Its weight was not stored.
	}
	// The buffered deltas are at their own norms, so the typical norm must count as known, from however few clients.
	if state.TypicalNorm = buffer.MaxNorm; len(state.RecentUpdates) > 0 {
		state.TypicalNorm = computeQuantile(state.RecentUpdates, (*RecentUpdate).GetNorm, 2)
	}
	if state.TypicalNorm > 0 {
		buffer.Scale = 1
	}
	// Release 0.2.0 kept only the heaviest bases.
	missingWeight := buffer.CoefficientSum
	for _, base := range buffer.Bases {
		missingWeight -= base.Weight
	}
	if missingWeight > 0 {
		buffer.Bases = append(buffer.Bases, &Base{Version: servedVersion, Weight: missingWeight})
	}
	// Release 0.2.0 also counted the updates whose payloads were discarded.
	buffer.UpdateCount = min(buffer.UpdateCount, appliedCount)
	state.ReleasedUpdateCount = appliedCount - buffer.UpdateCount
	return state
}

// addUnservedSum counts the sum as one client's contribution, since one of its clients may dominate it.
// The coefficient of a fresh update was about its weight. Release 0.1.0 stored no mass, so each of its contributors counts as 1.
func (l *LegacySeedState) addUnservedSum(geometry *tensor.Geometry, buffer *Buffer, vectors Sums, unserved []float32) {
	count, squares := max(len(l.Contributors), 1), make([]float32, geometry.CountRows())
	geometry.AddSquares(squares, 0, unserved)
	mass := cmp.Or(l.UnreleasedMass, float64(count))
	slot := &Slot{Norm: geometry.MeasureScale(unserved) * math.Sqrt(float64(geometry.CountParameters()))}
	if len(l.Contributors) > 0 {
		slot.Client = l.Contributors[0]
	}
	vectors.addValues(DeltaSum, 0, 1, unserved)
	vectors.addValues(SquareSums, 0, 1/mass, squares)
	buffer.Slots = append(buffer.Slots, slot)
	buffer.Mass += mass
	buffer.CoefficientSum += mass
	buffer.MaxNorm = max(buffer.MaxNorm, slot.Norm/mass)
	buffer.UpdateCount += uint64(count)
}

// EstimateSlotSums returns SlotSums for a migrated buffer. No earlier release recorded which client
// uses which rows, so every slot gets the distribution of the buffer's squareSums.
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
