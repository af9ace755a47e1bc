package migration

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// The names of a buffer's vectors in formats 2 to 4.
const oldDeltaSum, oldSquareSums, oldSlotSums = "buffer", "squares", "slots"

const (
	initialDamping = 5
	// inactiveAge is the age from which a recent update has no weight.
	inactiveAge = 300
)

// raiseFormat2Seed converts a seed of format 1 or 2, which has no AggregatorState. state is the decoded record.State.
func (c *conversion) raiseFormat2Seed(record *format4pb.Seed, state *format4pb.SeedState) error {
	if record.Spare {
		state.Optimizer = &format4pb.OptimizerState{Damping: initialDamping}
		state.Aggregator = &format4pb.AggregatorState{Buffer: &format4pb.Buffer{}}
		return nil
	}
	legacy, err := format4pb.Decode[format4pb.LegacySeedState](record.State)
	if err != nil {
		return err
	}
	state.Optimizer = cmp.Or(state.Optimizer, &format4pb.OptimizerState{
		Damping: initialDamping, ReleasedMass: legacy.AbsorbedMass - legacy.UnreleasedMass,
	})
	state.Aggregator = cmp.Or(legacy.Optimizer, &format4pb.AggregatorState{})
	buffer := cmp.Or(state.Aggregator.Buffer, &format4pb.Buffer{})
	for _, slot := range buffer.Slots {
		slot.OtherSquaredNorms = buffer.LegacySquaredNorms / float64(len(buffer.Slots))
	}
	state.Aggregator.Buffer, buffer.LegacySquaredNorms = buffer, 0
	// Format 2 kept this mass until the group's first release. With a lost model, the records stay as they are for a discard.
	if legacy.AbsorbedMass > 0 && !bytes.Equal(record.WorkingModel, record.ServedModel) {
		if err := c.bufferUnservedSum(record, legacy, buffer); ignoreLoss(err) != nil {
			return err
		}
	}
	completeAggregator(state.Aggregator, record)
	record.BufferedUpdateCount, record.ReleasedUpdateCount = buffer.UpdateCount, state.Aggregator.ReleasedUpdateCount
	return nil
}

// bufferUnservedSum moves the updates that format 1 had applied but not served from the working model to the buffer.
// They count as one client's contribution, since one of their clients may dominate them.
func (c *conversion) bufferUnservedSum(record *format4pb.Seed, legacy *format4pb.LegacySeedState, buffer *format4pb.Buffer) error {
	var vectors [4][]float32
	for index, digest := range [][]byte{
		record.WorkingModel, record.ServedModel, findVector(record, oldDeltaSum), findVector(record, oldSquareSums),
	} {
		var err error
		if vectors[index], err = c.readVector(digest); err != nil {
			return err
		}
	}
	unserved, served, geometry := vectors[0], vectors[1], c.layout.Geometry
	if tensor.Axpy(-1, served, unserved); tensor.Measure(unserved).MaxMagnitude == 0 {
		return nil
	}
	// The coefficient of a fresh update was about its weight. Release 0.1.0 stored no mass, so each contributor counts as 1.
	count, squares := max(len(legacy.Contributors), 1), make([]float32, geometry.CountRows())
	mass := cmp.Or(legacy.UnreleasedMass, float64(count))
	geometry.AddSquares(squares, 0, unserved)
	tensor.Scale(float32(1/mass), squares)
	slot := &format4pb.Slot{Norm: geometry.MeasureScale(unserved) * math.Sqrt(float64(geometry.CountParameters()))}
	if len(legacy.Contributors) > 0 {
		slot.Client = legacy.Contributors[0]
	}
	buffer.Slots, buffer.MaxNorm = append(buffer.Slots, slot), max(buffer.MaxNorm, slot.Norm/mass)
	buffer.Mass, buffer.CoefficientSum, buffer.UpdateCount = buffer.Mass+mass, buffer.CoefficientSum+mass, buffer.UpdateCount+uint64(count)
	if vectors[2] != nil {
		tensor.Axpy(1, vectors[2], unserved)
	}
	if vectors[3] != nil {
		tensor.Axpy(1, vectors[3], squares)
	}
	record.WorkingModel = record.ServedModel
	return errors.Join(c.replaceVector(record, oldDeltaSum, unserved), c.replaceVector(record, oldSquareSums, squares))
}

// completeAggregator sets the fields that format 2 lacked.
func completeAggregator(state *format4pb.AggregatorState, record *format4pb.Seed) {
	buffer := state.Buffer
	var norms []float32
	for _, update := range state.RecentUpdates {
		update.Age, norms = inactiveAge, append(norms, update.Norm)
	}
	// The buffered deltas are at their own norms, so the typical norm must count as known, from however few clients.
	if state.TypicalNorm = buffer.MaxNorm; len(norms) > 0 {
		slices.Sort(norms)
		state.TypicalNorm = float64(norms[(len(norms)-1)/2])
	}
	if state.TypicalNorm > 0 {
		buffer.Scale = 1
	}
	// Format 2 kept only the heaviest bases.
	missingWeight := buffer.CoefficientSum
	for _, base := range buffer.Bases {
		missingWeight -= base.Weight
	}
	if missingWeight > 0 {
		buffer.Bases = append(buffer.Bases, &format4pb.Base{Version: record.ReleasedVersion, Weight: missingWeight})
	}
	// It also counted the updates whose payloads were discarded.
	buffer.UpdateCount = min(buffer.UpdateCount, record.AppliedUpdateCount)
	state.ReleasedUpdateCount = record.AppliedUpdateCount - buffer.UpdateCount
}
