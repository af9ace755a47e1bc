package optimizer

import (
	"math"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// trailLength is the number of full steps that the trailing model averages.
	trailLength = 4
	// momentum is the share of the recent velocity that is added to each target.
	momentum = 0.5
	// minSquaredMovement is relative to the squared step.
	minSquaredMovement = 0.01
)

// Release holds the inputs of a step. State.Release modifies Served, Trailing and Moments in place.
type Release struct {
	*aggregator.Aggregate
	Geometry *tensor.Geometry
	// Base is the mean of the buffer's base models.
	Base []float32
	// Served is the group's candidate, and Trailing a running mean of Base.
	Served, Trailing []float32
	// Moments is the running mean of each row's squared deltas, relative to their mean over the rows.
	Moments []float32
	Prior   *Prior
	// Support is the mass of about the group's last day.
	Support float64
	// TaskStepSize is the result of PoolStepSizes.
	TaskStepSize float64
}

// Release takes the step of the aggregated updates.
func (s *State) Release(settings Settings, r *Release) {
	s.Damping = max(s.Damping, settings.MinDamping)
	// The harmonic mean, over the updates, of the mass that a base model lacks, the buffer's included.
	staleness := max(r.Mass/r.CoefficientSum-s.GetFreshDivisor(settings), 0) + r.Mass
	gain := r.Mass / (s.Damping + staleness)
	// The deltas can be too small for their squares to be represented.
	if deltaScale := s.updateMoments(r); deltaScale > 0 {
		stepSize := s.selectStepSize(settings, r, deltaScale)
		priorPrecision, priorMovement := r.advancePrior(stepSize)
		step := r.computeStep(stepSize, priorPrecision)
		r.limitStep(step, stepSize, gain, staleness/r.Mass)
		tensor.Scale(s.getBackoffFactor(), step)
		cosine := r.measureCosine(step, gain)
		r.moveModel(step, priorMovement, float32(gain))
		r.restartMomentum(cosine, r.Mass/staleness)
		s.adaptToCosine(settings, r, cosine, staleness)
	}
	s.ReleasedMass, s.LastReleaseMass = s.ReleasedMass+r.Mass, r.Mass
}

// moveModel moves Served by gain toward the target, which is Base plus step and the momentum.
func (r *Release) moveModel(step, priorMovement []float32, gain float32) {
	for index, base := range r.Base {
		velocity := (base - r.Trailing[index]) / trailLength
		r.Served[index] += gain*(base-r.Served[index]+step[index]+momentum*velocity) + priorMovement[index]
		r.Trailing[index] += gain*velocity + priorMovement[index]
	}
}

// measureCosine returns the cosine, in the metric of the moments, between step and the movement from Trailing to Base.
func (r *Release) measureCosine(step []float32, gain float64) float64 {
	var product, squaredStep, squaredMovement float64
	for rowIndex, row := range r.Geometry.ListRows() {
		curvature := r.getCurvature(rowIndex)
		for index := row.Begin; index < row.End; index++ {
			value, movement := float64(step[index]), float64(r.Base[index]-r.Trailing[index])
			product += curvature * value * movement
			squaredStep += curvature * value * value
			squaredMovement += curvature * movement * movement
		}
	}
	// A movement far smaller than the step can be a rounding error, whose direction means nothing.
	squaredMovement += minSquaredMovement * gain * gain * squaredStep
	return product / math.Sqrt(max(squaredStep*squaredMovement, math.SmallestNonzeroFloat64))
}

// restartMomentum forgets the recent movement as far as the step reverses it. Otherwise one overshoot would raise
// the damping in every later release, while the momentum holds the model away from the optimum.
func (r *Release) restartMomentum(cosine, freshShare float64) {
	share := float32(freshShare * math.Pow(min(cosine, 0), 4))
	tensor.Scale(1-share, r.Trailing)
	tensor.Axpy(share, r.Base, r.Trailing)
}
