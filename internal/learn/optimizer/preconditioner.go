package optimizer

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// momentMemory is the mass that the second moments remember.
	momentMemory = 30
	// momentFloor is added to every second moment, whose mean is 1. It bounds the step of rarely used rows.
	momentFloor = 0.1
)

// updateMoments returns the root mean square of the buffer's deltas. The moments do not depend on it,
// so a change of the clients' learning rate leaves no trace in them.
func (s *State) updateMoments(r *Release) (deltaScale float64) {
	var mean float64
	for _, sum := range r.SquareSums {
		mean += float64(sum) / float64(r.Geometry.CountParameters())
	}
	if mean == 0 {
		return 0
	}
	r.measureInputs()
	share := r.Mass / (s.MomentMass + r.Mass)
	for index, row := range r.Geometry.ListRows() {
		moment := float64(r.SquareSums[index]) / float64(row.End-row.Begin) / mean
		r.Moments[index] = float32((1-share)*float64(r.Moments[index]) + share*moment)
	}
	s.MomentMass = min(s.MomentMass+r.Mass, momentMemory)
	return math.Sqrt(mean / r.CoefficientSum)
}

// measureMeanScaling returns the factor by which the division by the moments scales a typical delta along itself.
func (r *Release) measureMeanScaling() float64 {
	return r.Geometry.ComputeMean(func(index int) float64 { return float64(r.Moments[index] / (r.Moments[index] + momentFloor)) })
}

func (r *Release) getCurvature(rowIndex int) float64 {
	return float64(r.Moments[rowIndex]) + momentFloor
}

// computeStep returns the Newton step from Base for the group's loss plus a penalty on the distance from anchor, with one curvature for each row.
func (r *Release) computeStep(stepSize float64, anchor []float32, priorPrecision float64) []float32 {
	factors := make([]float64, r.Geometry.CountRows())
	for index := range factors {
		factors[index] = 1 / (r.getCurvature(index) + priorPrecision)
	}
	r.LimitDominance(factors)
	step, sumFactor := make([]float32, len(r.Base)), stepSize/r.measureMeanScaling()/r.CoefficientSum
	for rowIndex, row := range r.Geometry.ListRows() {
		tensor.AxpyWide(factors[rowIndex]*sumFactor, row.Slice(r.DeltaSum), row.Slice(step))
		if priorPrecision != 0 {
			tensor.AxpyWide(factors[rowIndex]*priorPrecision, r.subtract(row, anchor, r.Base), row.Slice(step))
		}
	}
	return step
}
