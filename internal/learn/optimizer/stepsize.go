package optimizer

import (
	"cmp"
	"math"
)

// journal/server-optimizer.md has what each of these gains.
const (
	// In each round, the logarithms of the damping and the step size change by adaptationRate times the cosine between a step and the recent movement.
	adaptationRate = 2
	// toleratedCosine is the reversal that noise causes at the optimum. Only a stronger one lowers the step size.
	// A group without trials serves that noise, and tolerates less.
	toleratedCosine, uncheckedToleratedCosine = 0.15, 0.1
	// staleCosineMargin is the further cosine that stale updates need to raise the step size without trials, since they reveal an excessive one only late.
	staleCosineMargin = 0.6
	// A step size of 1 applies a typical delta at its own length. At the minimum, no row moves further than its mean delta.
	minStepSize = momentFloor
	// maxStepSize bounds the stored step size between releases, each of which applies its own limit.
	maxStepSize = 1e6
	// These are fitted to the best step sizes of three architectures.
	extrapolationFactor, minConcentration = 8, 2
	// trustRatio bounds the step size times the scale of the deltas, relative to the scale of the initial parameters.
	// Beyond it the trust region clips every step, so no reversal would stop the step size from growing.
	trustRatio = 1.2
	// maxAdaptation is the factor by which the step size may exceed its estimate. It may always reach this value despite trustRatio, since a model can start at zero.
	maxAdaptation = 16
)

// selectStepSize brings the group's step size within its limits, and returns its combination with the task's.
func (s *State) selectStepSize(settings Settings, r *Release, deltaScale float64) float64 {
	extrapolation, maxExtrapolation := r.estimateExtrapolation(r.CoefficientSum * deltaScale)
	trustedStepSize := max(trustRatio*r.Geometry.GetInitialScale()/deltaScale, settings.InitialStepSize)
	taskStepSize := cmp.Or(r.TaskStepSize, min(settings.InitialStepSize*extrapolation, trustedStepSize))
	limit := min(max(trustedStepSize, maxAdaptation), settings.InitialStepSize*maxExtrapolation)
	s.StepSize = min(cmp.Or(s.StepSize, taskStepSize), limit)
	return min(s.StepSize*math.Pow(taskStepSize/s.StepSize, 1/(1+s.StepSizeEvidence)), limit)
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

// adaptToCosine raises the step size and lowers the damping after a step that continues the recent movement, and the opposite after a reversal.
func (s *State) adaptToCosine(settings Settings, r *Release, cosine, staleness float64) {
	// All releases of a night of stale updates answer the same movement, and together count as one round.
	s.RoundMass = max(s.RoundMass-r.Mass/2, s.Damping+staleness)
	roundShare := r.Mass / s.RoundMass
	// A reversal shows an excessive step size as far as stale updates outweigh the damping, and noise otherwise.
	evidence := roundShare * staleness / (s.Damping + staleness)
	excess := cosine + toleratedCosine
	if !r.HasTrials {
		excess = cosine + uncheckedToleratedCosine
		excess -= min(max(excess, 0), staleCosineMargin*(staleness-r.Mass)/(s.Damping+staleness))
	}
	s.StepSize = min(max(s.StepSize*math.Exp(adaptationRate*evidence*excess), minStepSize), maxStepSize)
	s.StepSizeEvidence += evidence
	s.Damping = max(min(s.Damping*math.Exp(-adaptationRate*roundShare*cosine), initialDamping+r.Support), settings.MinDamping)
}
