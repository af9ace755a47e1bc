package optimizer

import (
	"math"
	"slices"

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
	// restoreDominanceLimit is repeated while it lowers a row by more than dominanceTolerance.
	maxDominancePassCount, dominanceTolerance = 4, 0.005
)

// Release holds the inputs of a step. State.Release modifies Base, Served, Trailing and Moments in place.
type Release struct {
	*aggregator.Aggregate
	Geometry *tensor.Geometry
	// Base is the mean of the buffer's base models.
	Base []float32
	// Served is the group's candidate, and Trailing a running mean of Base.
	Served, Trailing []float32
	// Lead is the part of Served's distance from the deployed model that the target keeps although Base lacks it. It can be nil.
	Lead []float32
	// Moments is the running mean of each row's squared deltas, relative to their mean over the rows.
	Moments []float32
	Prior   *Prior
	// Support is the mass of about the group's last day.
	Support float64
	// TaskStepSize is the result of PoolStepSizes.
	TaskStepSize float64
	// HasTrials is set if held-out losses check each candidate.
	HasTrials bool

	// These are the multiples of the recent velocity and of Lead that this release adds to the target.
	velocityFactor, leadFactor float32
}

// Release takes the step of the aggregated updates.
func (s *State) Release(settings Settings, r *Release) {
	s.Damping = max(s.Damping, settings.MinDamping)
	if !r.HasTrials {
		s.Expansion = 0
	}
	// The harmonic mean, over the updates, of the mass that a base model lacks, the buffer's included.
	staleness := max(r.Mass/r.CoefficientSum-s.GetFreshDivisor(settings), 0) + r.Mass
	gain := r.Mass / (s.Damping + staleness)
	// The way from Trailing to Base is the group's own movement only as far as Base holds the group's releases.
	// In a first night of stale updates it holds none, and the way is merely the reverse of the prior's movement.
	seenShare := 1.0
	if staleness > r.Mass {
		seenShare = max(1-(staleness-r.Mass)/s.ReleasedMass, 0)
	}
	// The velocity also bridges the part of a step that Base lacks, so that a delay does not hold back a steady movement.
	r.velocityFactor = float32(seenShare * (momentum + (staleness-r.Mass)/(s.Damping+staleness)))
	// As far as the damping outweighs the staleness, the lead is noise that the deployed model has averaged.
	r.leadFactor = float32(staleness / (s.Damping + staleness))
	// The deltas can be too small for their squares to be represented.
	if deltaScale := s.updateMoments(r); deltaScale > 0 {
		stepSize := s.selectStepSize(settings, r, deltaScale)
		anchor, priorPrecision, priorMovement := r.advancePrior(stepSize, r.computeMaxRowScale(gain))
		anchor, priorPrecision = r.addInitialPull(stepSize, anchor, priorPrecision)
		step := r.computeStep(stepSize, anchor, priorPrecision)
		r.limitStep(step, stepSize, gain, staleness/r.Mass, s.Expansion)
		r.limitPriorMovement(step, priorMovement)
		tensor.Scale(s.getBackoffFactor(), step)
		if s.Displaced {
			r.advanceBase(step)
		}
		// A lowered row can cancel with the momentum more than before, so the change is measured again.
		for range maxDominancePassCount {
			if !r.restoreDominanceLimit(step, priorMovement, float32(gain)) {
				break
			}
		}
		cosine := seenShare * r.measureCosine(step, gain)
		r.moveModel(step, priorMovement, float32(gain))
		r.restartMomentum(cosine, r.Mass/staleness)
		s.adaptToCosine(settings, r, cosine, staleness)
	}
	s.ReleasedMass, s.LastReleaseMass, s.Displaced = s.ReleasedMass+r.Mass, r.Mass, false
}

// advanceBase moves Base toward a displaced Served until the target no longer lies behind it. The buffered updates can be of any age.
// Their step falls short of a model that others have trained for much longer, which is no evidence against that model. It also restarts the momentum.
func (r *Release) advanceBase(step []float32) {
	displacement := slices.Clone(r.Served)
	tensor.Axpy(-1, r.Base, displacement)
	if projection := r.measureProjection(step, displacement); projection > 0 && projection < 1 {
		tensor.Axpy(float32(1-projection), displacement, r.Base)
	}
	copy(r.Trailing, r.Base)
}

// restoreDominanceLimit lowers the rows of step in which one client would dominate the change of Served. The other rows
// may have been clipped, and the momentum and the pulls of Base and the prior can cancel their step.
func (r *Release) restoreDominanceLimit(step, priorMovement []float32, gain float32) (isChanged bool) {
	stepFactors, factors := make([]float64, r.Geometry.CountRows()), make([]float64, r.Geometry.CountRows())
	for rowIndex, row := range r.Geometry.ListRows() {
		squaredSum, squaredChange := row.ComputeDot(r.DeltaSum, r.DeltaSum), 0.0
		if squaredSum == 0 {
			continue
		}
		for index := row.Begin; index < row.End; index++ {
			// A tiny change is lost in the rounding of a large parameter.
			change := float64(r.Served[index]+r.computeChange(index, step, priorMovement, gain)-r.Served[index]) / float64(gain)
			squaredChange += change * change
		}
		stepFactors[rowIndex] = math.Sqrt(row.ComputeDot(step, step) / squaredSum)
		factors[rowIndex] = min(stepFactors[rowIndex], math.Sqrt(squaredChange/squaredSum))
	}
	limitedFactors := slices.Clone(factors)
	r.LimitDominance(limitedFactors)
	for index, row := range r.Geometry.ListRows() {
		if limitedFactors[index] < factors[index] {
			tensor.Scale(float32(limitedFactors[index]/stepFactors[index]), step[row.Begin:row.End])
			isChanged = isChanged || limitedFactors[index] < (1-dominanceTolerance)*stepFactors[index]
		}
	}
	return isChanged
}

func (r *Release) computeVelocity(index int) float32 {
	return (r.Base[index] - r.Trailing[index]) / trailLength
}

// computeChange returns the move of one parameter of Served: by gain toward the target, which is Base plus step, the momentum and Lead.
func (r *Release) computeChange(index int, step, priorMovement []float32, gain float32) float32 {
	offset := r.Base[index] - r.Served[index] + step[index] + r.velocityFactor*r.computeVelocity(index)
	if r.Lead != nil {
		offset += r.leadFactor * r.Lead[index]
	}
	return gain*offset + priorMovement[index]
}

func (r *Release) moveModel(step, priorMovement []float32, gain float32) {
	for index := range r.Base {
		r.Served[index] += r.computeChange(index, step, priorMovement, gain)
		r.Trailing[index] += gain*r.computeVelocity(index) + priorMovement[index]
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
