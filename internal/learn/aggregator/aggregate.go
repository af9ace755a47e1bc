package aggregator

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// minUncancelledShare is the least squared norm that a row's sum counts for, relative to that of its contributions.
	// It keeps the factors of LimitDominance positive if all other clients' deltas cancel exactly.
	minUncancelledShare = 1e-6
	bisectionCount      = 16
)

// Aggregate is all that the optimizer learns of the released updates. It is immutable.
type Aggregate struct {
	// DeltaSum is the sum of the clipped deltas times their coefficients. SquareSums is the same sum of each row's squared norm.
	DeltaSum, SquareSums []float32
	// Mass is the sum of the weights, and CoefficientSum that of the coefficients.
	Mass, CoefficientSum float64
	// StaleMass is the part of Mass that was trained before the last release. Only Private sets it.
	StaleMass float64
	// Bases divides CoefficientSum among the models that the deltas were trained from.
	Bases []*Base

	geometry               *tensor.Geometry
	slotSums, parallelSums []float32
	maxShare               float64
	hasEstimatedSlots      bool
}

// Release implements Aggregator.
func (r Robust) Release(state *State, vectors Sums) *Aggregate {
	aggregate := state.Buffer.newAggregate(vectors)
	// A segment that several slots share has about 1/maxSegmentCount of the squared norm.
	aggregate.geometry, aggregate.slotSums, aggregate.maxShare = r.Geometry, vectors[SlotSums], max(r.getMaxShare(), 4.0/maxSegmentCount)
	aggregate.parallelSums, aggregate.hasEstimatedSlots = vectors[ParallelSums], state.Buffer.HasEstimatedSlots
	state.Buffer, state.ReleasedUpdateCount = &Buffer{}, state.ReleasedUpdateCount+state.Buffer.UpdateCount
	return aggregate
}

func (b *Buffer) newAggregate(vectors Sums) *Aggregate {
	deltaSum := vectors[DeltaSum]
	if b.Scale != 1 {
		deltaSum = slices.Clone(deltaSum)
		tensor.Scale(float32(b.Scale), deltaSum)
	}
	return &Aggregate{DeltaSum: deltaSum, SquareSums: vectors[SquareSums], Mass: b.Mass, CoefficientSum: b.CoefficientSum, Bases: b.Bases}
}

// LimitDominance takes the positive factors by which a step multiplies each row of DeltaSum, and lowers the largest until no client
// supplies more than the allowed share of the step's squared norm. A client supplies the squared norm of its contribution
// to a row, or its proportion of the row's squared norm if the contributions cancel.
//
// A row's amplification is its squared factor, times the share of its contributions that does not cancel. The release condition
// ensures the limit if all amplifications are equal, so some cap between the smallest and the largest always satisfies it.
//
// The norm of a contribution of several deltas is not known, so the limit is applied for parallel deltas, and then for orthogonal ones.
func (a *Aggregate) LimitDominance(factors []float64) {
	if a.maxShare == 1 {
		return
	}
	a.limitShares(factors, a.slotSums)
	if a.parallelSums != nil {
		orthogonalSums := slices.Clone(a.slotSums)
		for index, value := range a.parallelSums {
			orthogonalSums[index] = max(orthogonalSums[index]-value, 0)
		}
		a.limitShares(factors, orthogonalSums)
	}
}

func (a *Aggregate) limitShares(factors []float64, slotSums []float32) {
	segments := slices.Collect(slices.Chunk(slotSums, len(factors)))
	totals, amplifications := make([]float64, len(factors)), make([]float64, len(factors))
	low, high := math.Inf(1), 0.0
	for index, row := range a.geometry.ListRows() {
		for _, segment := range segments {
			totals[index] += float64(segment[index])
		}
		if totals[index] == 0 || factors[index] == 0 {
			continue
		}
		squaredNorm := max(row.ComputeDot(a.DeltaSum, a.DeltaSum), minUncancelledShare*totals[index])
		totals[index] = max(totals[index], squaredNorm)
		amplifications[index] = factors[index] * factors[index] * squaredNorm / totals[index]
		low, high = min(low, amplifications[index]), max(high, amplifications[index])
	}
	isDominated := func(maxAmplification float64) bool {
		// An estimate does not show which client supplies a row, so it permits only equal amplifications.
		return a.hasEstimatedSlots || slices.ContainsFunc(segments, func(segment []float32) bool {
			var excess float64
			for index, value := range segment {
				excess += min(amplifications[index], maxAmplification) * (float64(value) - a.maxShare*totals[index])
			}
			return excess > 0
		})
	}
	if high == 0 || !isDominated(high) {
		return
	}
	for range bisectionCount {
		if middle := math.Sqrt(low * high); isDominated(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	for index, amplification := range amplifications {
		factors[index] *= math.Sqrt(low / max(amplification, low))
	}
}
