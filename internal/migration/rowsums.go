package migration

import (
	"cmp"
	"errors"
	"math"

	"github.com/acfl/acfl/internal/migration/format4pb"
)

// maxSegmentCount bounds the segments of the slots' row sums. Further slots share them.
const maxSegmentCount = 64

// completeRowSums estimates or drops the row sums and statistics of a buffer that are lost, and those that format 2 lacked.
// They join the blob of the buffer's updates, which would otherwise be lost with them.
func (c *conversion) completeRowSums(record *format4pb.Seed, state *format4pb.SeedState) error {
	buffer := cmp.Or(state.Aggregator.Buffer, &format4pb.Buffer{})
	for _, name := range []string{oldSquareSums, oldSlotSums, "parallel", "statistics_slots"} {
		if _, err := c.readVector(findVector(record, name)); errors.Is(err, errLost) {
			removeVector(record, name)
			buffer.HasEstimatedSlots = buffer.HasEstimatedSlots || name == "parallel"
		} else if err != nil {
			return err
		}
	}
	if len(buffer.Slots) == 0 {
		return nil
	}
	if findVector(record, oldSquareSums) == nil {
		deltaSum, err := c.readVector(findVector(record, oldDeltaSum))
		if deltaSum == nil {
			return ignoreLoss(err)
		}
		if err := c.replaceVector(record, oldSquareSums, c.estimateSquareSums(buffer, deltaSum)); err != nil {
			return err
		}
	}
	if findVector(record, oldSlotSums) != nil {
		return nil
	}
	squareSums, err := c.readVector(findVector(record, oldSquareSums))
	if err != nil {
		return err
	}
	buffer.HasEstimatedSlots = true
	removeVector(record, "parallel")
	return c.replaceVector(record, oldSlotSums, estimateSlotSums(buffer, squareSums))
}

// estimateSquareSums returns the row sums that buffer would have if its deltas were equal, which is a lower bound.
func (c *conversion) estimateSquareSums(buffer *format4pb.Buffer, deltaSum []float32) []float32 {
	squareSums, scale := make([]float32, c.layout.Geometry.CountRows()), cmp.Or(buffer.Scale, 1)
	if buffer.CoefficientSum > 0 {
		for index, row := range c.layout.Geometry.ListRows() {
			squareSums[index] = float32(min(row.ComputeDot(deltaSum, deltaSum)*scale*scale/buffer.CoefficientSum, math.MaxFloat32))
		}
	}
	return squareSums
}

// estimateSlotSums gives every slot the distribution of squareSums over the rows.
func estimateSlotSums(buffer *format4pb.Buffer, squareSums []float32) []float32 {
	sums, total := make([]float32, min(len(buffer.Slots), maxSegmentCount)*len(squareSums)), math.SmallestNonzeroFloat32
	for _, square := range squareSums {
		total += float64(square)
	}
	for index, slot := range buffer.Slots {
		for row, square := range squareSums {
			sums[index%maxSegmentCount*len(squareSums)+row] += float32(
				(slot.Norm*slot.Norm + slot.OtherSquaredNorms) / total * float64(square))
		}
	}
	return sums
}
