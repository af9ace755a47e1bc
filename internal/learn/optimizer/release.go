package optimizer

import (
	"math"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// journal/server-optimizer.md has what each of these gains.
const (
	// momentMemory is the mass that the second moments remember.
	momentMemory = 30
	// momentFloor is added to every second moment, whose mean is 1. It bounds the step of rarely used rows.
	momentFloor = 0.1
	// trailLength is the number of full steps that the trailing model averages.
	trailLength = 4
	// momentum is the share of the recent velocity that is added to each target.
	momentum = 0.5

	// The damping and the step size change by these rates, in each round, times the cosine between a step and the recent movement.
	dampingRate, stepSizeRate = 2, 2
	// toleratedCosine is the reversal that noise causes at the optimum. Only a stronger one lowers the step size.
	toleratedCosine = 0.1
	// staleCosineMargin is the further cosine that stale updates need to raise the step size, since they reveal an excessive one only late.
	staleCosineMargin = 0.6
	// minSquaredMovement is relative to the squared step.
	minSquaredMovement = 0.01
	// A step size of 1 applies a typical delta at its own length. At the minimum, no row moves further than its mean delta.
	minStepSize, maxStepSize = 0.1, 1e4
	// These are fitted to the best step sizes of three architectures.
	extrapolationFactor, minConcentration = 8, 2
	// trustRatio bounds the step size times the scale of the deltas, relative to the scale of the initial parameters.
	trustRatio = 1.2
	// maxRowChange bounds the step of one row in one release, relative to the scale of the parameters. Larger steps
	// saturate the units of a deep model, after which no delta reverses them. A row may always move by minRowStepSize mean deltas.
	maxRowChange, minRowStepSize = 0.1, 2
	// maxAdaptation is the factor by which the step size may exceed its estimate. It may always reach this value despite trustRatio, since a model can start at zero.
	maxAdaptation = 16
	// maxScaleGrowth is the growth of the deltas between two releases beyond which the step size shrinks in proportion.
	maxScaleGrowth = 2
)

// Release holds the inputs of a step. State.Release modifies Served, Trailing and Moments in place.
type Release struct {
	*aggregator.Aggregate
	Geometry *tensor.Geometry
	// Base is the mean of the buffer's base models.
	Base []float32
	// Trailing is a running mean of Base.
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
		cosine := r.moveModel(stepSize, gain)
		r.restartMomentum(cosine, r.Mass/staleness)
		// All releases of a night of stale updates answer the same movement, and together count as one round.
		s.RoundMass = max(s.RoundMass-r.Mass/2, s.Damping+staleness)
		roundShare := r.Mass / s.RoundMass
		// A reversal shows an excessive step size as far as stale updates outweigh the damping, and noise otherwise.
		evidence := roundShare * staleness / (s.Damping + staleness)
		margin := staleCosineMargin * (staleness - r.Mass) / (s.Damping + staleness)
		excess := cosine + toleratedCosine
		s.StepSize = max(s.StepSize*math.Exp(stepSizeRate*evidence*(excess-min(max(excess, 0), margin))), minStepSize)
		s.StepSizeEvidence += evidence
		s.Damping = max(min(s.Damping*math.Exp(-dampingRate*roundShare*cosine), initialDamping+r.Support), settings.MinDamping)
	}
	s.ReleasedMass, s.LastReleaseMass = s.ReleasedMass+r.Mass, r.Mass
}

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

// estimateExtrapolation returns how far beyond the mean delta a step can go: at first, and at most. The clients' learning rate
// is limited by their most active rows, so the others have room. Clients that agree, however, may already have reached their
// common optimum. And where they agree on equal changes to all rows, an optimizer such as Adam has normalized a negligible gradient.
// parallelScale is the scale that DeltaSum would have if all deltas were equal.
func (r *Release) estimateExtrapolation(parallelScale float64) (initial, limit float64) {
	concentration := r.measureMeanScaling() * r.Geometry.ComputeMean(func(index int) float64 { return float64(r.Moments[index] * r.Moments[index]) })
	disagreement := max(1-math.Pow(r.Geometry.MeasureScale(r.DeltaSum)/parallelScale, 2), 0)
	room := extrapolationFactor * disagreement * disagreement * max(concentration-minConcentration, 0)
	return max(room, 1), 1 + maxAdaptation*(room+math.Pow(disagreement, 4))
}

// selectStepSize brings the group's step size within its limits, and returns its combination with the task's.
func (s *State) selectStepSize(settings Settings, r *Release, deltaScale float64) float64 {
	trustedStepSize := max(trustRatio*r.Geometry.GetInitialScale()/deltaScale, settings.InitialStepSize)
	extrapolation, maxExtrapolation := r.estimateExtrapolation(r.CoefficientSum * deltaScale)
	taskStepSize := r.TaskStepSize
	if taskStepSize == 0 {
		taskStepSize = min(settings.InitialStepSize*extrapolation, trustedStepSize)
	}
	if s.StepSize == 0 {
		s.StepSize, s.DeltaScale = taskStepSize, deltaScale
	}
	limit := min(max(trustedStepSize, maxAdaptation), settings.InitialStepSize*maxExtrapolation,
		max(s.StepSize*maxScaleGrowth*s.DeltaScale/deltaScale, 1), maxStepSize)
	s.StepSize, s.DeltaScale = min(s.StepSize, limit), deltaScale
	return min(s.StepSize*math.Pow(taskStepSize/s.StepSize, 1/(1+s.StepSizeEvidence)), limit)
}

// moveModel moves Served toward the target by gain. It returns the cosine, in the
// metric of the moments, between the step from Base and the movement from Trailing to Base.
func (r *Release) moveModel(stepSize, gain float64) (cosine float64) {
	priorPrecision, priorMovement := r.advancePrior(stepSize)
	sumFactor := stepSize / r.measureMeanScaling() / r.CoefficientSum
	parameterScale := max(r.Geometry.GetInitialScale(), r.Geometry.MeasureScale(r.Base))
	// force is the step before the division by the curvature.
	force, movement := make([]float32, len(r.Base)), make([]float32, len(r.Base))
	for index, base := range r.Base {
		force[index] = float32(sumFactor*float64(r.DeltaSum[index]) + priorPrecision*float64(r.Prior.Model[index]-base))
		movement[index] = base - r.Trailing[index]
		followed, trailStep := priorMovement[index], float32(gain/trailLength)*movement[index]
		r.Served[index] += float32(gain)*(base-r.Served[index]) + momentum*trailStep + followed
		r.Trailing[index] += trailStep + followed
	}
	var product, squaredStep, squaredMovement float64
	factors := make([]float64, r.Geometry.CountRows())
	for index, row := range r.Geometry.ListRows() {
		curvature := float64(r.Moments[index]) + momentFloor + priorPrecision
		force, movement := force[row.Begin:row.End], movement[row.Begin:row.End]
		squaredForce, deltaSum := float64(tensor.Dot(force, force)), r.DeltaSum[row.Begin:row.End]
		maxNorm := max(maxRowChange*parameterScale*math.Sqrt(float64(len(force))), minRowStepSize*gain*math.Sqrt(float64(tensor.Dot(deltaSum, deltaSum)))/r.CoefficientSum)
		factor := gain / curvature
		if norm := factor * math.Sqrt(squaredForce); norm > maxNorm {
			factor *= maxNorm / norm
		}
		factors[index] = factor
		product += float64(tensor.Dot(force, movement))
		squaredStep += squaredForce / curvature
		squaredMovement += float64(tensor.Dot(movement, movement)) * curvature
	}
	r.LimitDominance(factors)
	for index, row := range r.Geometry.ListRows() {
		tensor.Axpy(float32(factors[index]), force[row.Begin:row.End], r.Served[row.Begin:row.End])
	}
	// A movement far smaller than the step can be a rounding error, whose direction means nothing.
	squaredMovement += minSquaredMovement * gain * gain * squaredStep
	if cosine = product / math.Sqrt(squaredStep*squaredMovement); !(math.Abs(cosine) < 2) {
		return 0 // A vector is zero, or its square is outside the range of float32.
	}
	return cosine
}

// restartMomentum forgets the recent movement as far as the step reverses it. Otherwise one overshoot would raise
// the damping in every later release, while the momentum holds the model away from the optimum.
func (r *Release) restartMomentum(cosine, freshShare float64) {
	share := float32(freshShare * math.Pow(min(cosine, 0), 4))
	tensor.Scale(1-share, r.Trailing)
	tensor.Axpy(share, r.Base, r.Trailing)
}
