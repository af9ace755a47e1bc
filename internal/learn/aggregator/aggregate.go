package aggregator

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// factorMargin further multiplies the factors that LimitDominance lowers. Lowering one client's share raises
	// those of the others, so without a margin the iteration would reach the limit only asymptotically.
	factorMargin = 0.97
	// maxLimitIterations is reached only if no row factors can satisfy the limit. All are then set to 0.
	maxLimitIterations = 256
)

// Aggregate is all that the optimizer learns of the released updates. It is immutable.
type Aggregate struct {
	// DeltaSum is the sum of the clipped deltas times their coefficients. SquareSums is the same sum of each row's squared norm.
	DeltaSum, SquareSums []float32
	// Mass is the sum of the weights, and CoefficientSum that of the coefficients.
	Mass, CoefficientSum float64
	// Bases divides CoefficientSum among the models that the deltas were trained from.
	Bases []*Base

	geometry *tensor.Geometry
	slotSums []float32
	maxShare float64
}

// Release implements Aggregator.
func (r Robust) Release(state *State, vectors Sums) *Aggregate {
	aggregate := state.Buffer.newAggregate(vectors)
	// A segment that several slots share has about 1/maxSegmentCount of the squared norm.
	aggregate.geometry, aggregate.slotSums, aggregate.maxShare = r.Geometry, vectors[SlotSums], max(r.getMaxShare(), 4.0/maxSegmentCount)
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

// LimitDominance takes the factors by which a step multiplies each row of DeltaSum, and lowers some until no client supplies more
// than the allowed share of the step's squared norm. The release condition ensures that only for equal factors and orthogonal deltas.
//
// A client supplies the squared norm of its contribution to a row, or its proportion of the row's if the contributions cancel.
// Only the rows in which a dominant client exceeds the share are lowered, so the step keeps what the clients have in common.
func (a *Aggregate) LimitDominance(factors []float64) {
	if a.maxShare == 1 {
		return
	}
	segments := slices.Collect(slices.Chunk(a.slotSums, len(factors)))
	// A segment's share of a row is its value times inverseTotals[row].
	squaredNorms, inverseTotals := make([]float64, len(factors)), make([]float64, len(factors))
	for index, row := range a.geometry.ListRows() {
		var total float64
		for _, segment := range segments {
			total += float64(segment[index])
		}
		squaredNorms[index] = row.ComputeDot(a.DeltaSum, a.DeltaSum)
		inverseTotals[index] = 1 / max(total, squaredNorms[index], math.SmallestNonzeroFloat32)
	}
	// limitSegment reports whether it changed a factor.
	limitSegment := func(segment []float32) bool {
		var total, excess, deficit float64
		for index, value := range segment {
			squaredStep := factors[index] * factors[index] * squaredNorms[index]
			difference := squaredStep * (float64(value)*inverseTotals[index] - a.maxShare)
			total, excess, deficit = total+squaredStep, excess+max(difference, 0), deficit-min(difference, 0)
		}
		// The tolerance covers the rounding of float32 sums that the release condition has just admitted.
		const tolerance = 1e-5
		if excess-deficit <= tolerance*total {
			return false
		}
		for index, value := range segment {
			if float64(value)*inverseTotals[index] > a.maxShare {
				factors[index] *= factorMargin * math.Sqrt(deficit/excess)
			}
		}
		return true
	}
	for range maxLimitIterations {
		if !slices.ContainsFunc(segments, limitSegment) {
			return
		}
	}
	clear(factors)
}
