package aggregator

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// FoldBuffer implements Aggregator. It modifies foldedVectors, but not folded.
func (r Robust) FoldBuffer(successor *State, successorVectors Sums, folded *State, foldedVectors Sums, foldWeight float64) []float32 {
	folded = proto.CloneOf(folded)
	successor.ReleasedUpdateCount += folded.ReleasedUpdateCount
	successor.RemovedUpdateCount += folded.RemovedUpdateCount
	successor.setRecentUpdates(slices.Concat(folded.RecentUpdates, successor.RecentUpdates))
	successor.TypicalNorm, successor.NormCeiling = cmp.Or(successor.TypicalNorm, folded.TypicalNorm), cmp.Or(successor.NormCeiling, folded.NormCeiling)

	successor.Buffer.claimErasedSlots(folded.Buffer)
	folded.Buffer.claimErasedSlots(successor.Buffer)
	mix := bufferMix{Robust: r, typicalNorm: successor.TypicalNorm, buffer: &Buffer{}, vectors: Sums{}, remainder: Sums{}}
	mix.buffer.setScale(mix.typicalNorm)
	mix.addBuffer(successor.Buffer, successorVectors, 1-foldWeight)
	mix.addBuffer(folded.Buffer, foldedVectors, foldWeight)
	mix.buffer.measureSum(r.Geometry, mix.vectors[DeltaSum])
	mix.buffer.measureSlots(mix.vectors[SlotSketches], r.Geometry.Length)
	// The clients of a merged group may still contribute.
	if len(folded.RecentUpdates) == 0 {
		mix.buffer.WaitedSeconds = successor.Buffer.WaitedSeconds
	}
	successor.Buffer = mix.buffer
	for name, values := range mix.vectors {
		successorVectors[name] = values
	}
	return mix.remainder[DeltaSum]
}

// ScaleCoefficients multiplies the coefficients of a Robust buffer, whose vectors are given, by factor. It leaves Bases unchanged.
func (b *Buffer) ScaleCoefficients(vectors Sums, factor float64) {
	b.Mass, b.CoefficientSum, b.MaxNorm, b.SquaredNorm = factor*b.Mass, factor*b.CoefficientSum, factor*b.MaxNorm, factor*factor*b.SquaredNorm
	b.scaleSlots(factor)
	for name, vectorFactor := range map[string]float64{DeltaSum: factor, SquareSums: factor, SlotSketches: factor, SlotSums: factor * factor, ParallelSums: factor * factor} {
		tensor.Scale(float32(vectorFactor), vectors[name])
	}
}

// bufferMix is a weighted sum of buffers. Its scale is 1, unless typicalNorm is 0.
type bufferMix struct {
	Robust
	typicalNorm        float64
	buffer             *Buffer
	vectors, remainder Sums
}

func (m bufferMix) addBuffer(added *Buffer, vectors Sums, weight float64) {
	vectors.scaleRowSums(added.setScale(m.typicalNorm))
	scale := cmp.Or(added.Scale, 1)
	m.vectors.addValues(DeltaSum, 0, weight*scale, vectors[DeltaSum])
	if scale != 1 {
		m.remainder.addValues(DeltaSum, 0, weight*(1-scale), vectors[DeltaSum])
	}
	m.vectors.addValues(SquareSums, 0, weight, vectors[SquareSums])
	m.buffer.Mass += weight * added.Mass
	m.buffer.CoefficientSum += weight * added.CoefficientSum
	m.buffer.UpdateCount += added.UpdateCount
	m.buffer.HasEstimatedSlots = m.buffer.HasEstimatedSlots || added.HasEstimatedSlots
	if m.usesSketches(added) {
		added.restartInvalidSketches(vectors, m.Geometry.Length)
		m.buffer.SketchedUpdateCount += added.SketchedUpdateCount
	}
	m.buffer.MaxNorm = max(m.buffer.MaxNorm, weight*added.MaxNorm)
	for _, base := range added.Bases {
		m.buffer.Bases = append(m.buffer.Bases, &Base{Version: base.Version, Weight: weight * base.Weight, Lagging: base.Lagging, Initial: base.Initial})
	}
	var segmentTotals [maxSegmentCount]float64
	for index, slot := range added.Slots {
		segmentTotals[index%maxSegmentCount] += slot.getSquaredNorm()
	}
	rowCount, sketchLength := m.Geometry.CountRows(), getSketchLength(m.Geometry.Length)
	for index, slot := range added.Slots {
		if slot.getSquaredNorm() == 0 {
			continue
		}
		segment, target, others := index%maxSegmentCount, m.selectSlot(m.buffer, slot.Client), weight*weight*slot.OtherSquaredNorms
		growth := m.buffer.addContribution(target, slot.Client, weight*slot.Norm) + others
		m.buffer.Slots[target].markErasure(slot.Client, slot.WasErased)
		m.buffer.Slots[target].OtherSquaredNorms += others
		m.buffer.Slots[target].ParallelSquaredNorm += weight * weight * slot.ParallelSquaredNorm
		m.buffer.Slots[target].UnsketchedNorm += weight * slot.UnsketchedNorm
		m.buffer.Slots[target].UnsketchedSquaredNorm += weight * weight * slot.UnsketchedSquaredNorm
		if sketches := vectors[SlotSketches]; len(sketches) > index*sketchLength {
			m.vectors.addValues(SlotSketches, target%maxSegmentCount*sketchLength, weight*scale, sketches[index*sketchLength:][:sketchLength])
		}
		offset, slotSums, ownGrowth := target%maxSegmentCount*rowCount, vectors[SlotSums][segment*rowCount:][:rowCount], weight*weight*slot.getSquaredNorm()
		m.vectors.addValues(SlotSums, offset, growth/segmentTotals[segment], slotSums)
		if m.buffer.Slots[target].ParallelSquaredNorm > 0 {
			m.vectors.addValues(ParallelSums, offset, max(growth-ownGrowth, 0)/segmentTotals[segment], slotSums)
			m.vectors.addValues(ParallelSums, offset, ownGrowth/segmentTotals[segment], vectors.AllocateVector(ParallelSums, (segment+1)*rowCount)[segment*rowCount:][:rowCount])
		}
	}
}
