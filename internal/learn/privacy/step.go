package privacy

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// A mass is a sum of update weights, in deviations of the noise. journal/privacy.md has the measurements behind these constants.
const (
	// A full step is deltaGain times the mean delta, plus velocityGain times the velocity. The first term damps the second.
	deltaGain, velocityGain, momentum = 4, 3.5, 0.87
	// StaleWeight multiplies a delta that was trained before the group's last release.
	StaleWeight = 0.25
	// staleMomentum is the momentum if all deltas are stale. They reveal an overshoot one window late, so a higher one oscillates.
	staleMomentum = 0.3
	// backoffRecovery is the decrease of Step.Backoff in a window.
	backoffRecovery, maxBackoff = 0.05, 3
	// Once a model has the noise of annealingWindowCount windows at maxNoiseShare, the step falls linearly over as many again, to minAnnealingFactor.
	annealingWindowCount, minAnnealingFactor = 60, 0.125
	// noiseMass is twice the deviation of an empty window's mass. A sum counts only as far as its mass exceeds it.
	noiseMass = 10
	// maxNoiseShare bounds the norm of the noise in a mean delta, relative to the clip norm. A small group divides its sum by more than its mass.
	maxNoiseShare = 0.25
	// maxParentPull is the share of its distance from the parent's model that an empty group loses in a window.
	maxParentPull = 0.01
	// maxPeerPull is the same share for a peer's model, at maxNoiseShare and a full step.
	maxPeerPull = 0.025
	// minParentRatio is the least mass of a parent, relative to its child's.
	minParentRatio = 4
)

// CanBeParent reports whether a group of parentMass is large enough for one of childMass to follow it. The relation has no cycle.
func CanBeParent(parentMass, childMass float64) bool {
	return parentMass >= minParentRatio*max(childMass, noiseMass)
}

// CanBePeer reports whether a group of peerMass has learned about as much as one of mass.
func CanBePeer(peerMass, mass float64) bool { return peerMass >= max(mass/2, minParentRatio*noiseMass) }

// Step is the change of one group's model at a release. Every field is a function of noisy sums, so it costs no privacy.
type Step struct {
	// DeltaSum and Mass are the window's noisy sums, and MeanMass is the mean of Mass over the recent windows.
	DeltaSum       []float32
	Mass, MeanMass float64
	// StaleMass is the noisy part of Mass whose deltas have StaleWeight.
	StaleMass float64
	// UpdateModel changes Model, Velocity, Backoff and NoiseEnergy.
	Model, Velocity []float32
	// Backoff is the logarithm of the factor by which overshoots have reduced the step.
	Backoff float64
	// NoiseEnergy is the sum over all steps of (MeanMass * noise share / maxNoiseShare)^2. Over MeanMass^2 it is a
	// count of windows, which falls when the group grows, since the earlier sums then count for little.
	NoiseEnergy float64
	// ParentModel and FormerParentModel are the parent's model after and before its own step, or nil.
	ParentModel, FormerParentModel []float32
	// PeerModel is that of a related group of similar size, or nil.
	PeerModel []float32
}

// UpdateModel takes a step with momentum. A group with a parent also copies that group's change, so its own noisy sums
// have to supply only the difference between the two.
//
// It reports false, and leaves Model and Velocity unchanged, if noise explains Mass and no parent has changed.
func (s *Step) UpdateModel() (isChanged bool) {
	meanMass, minDivisor := max(s.MeanMass, 0), math.Sqrt(float64(len(s.Model)))/maxNoiseShare
	// A large group has empty windows too: by day, in an outage, and after its task has ended.
	excessMass := max(min(s.Mass, meanMass)-noiseMass, 0)
	confidence := excessMass * excessMass / (excessMass*excessMass + noiseMass*noiseMass)
	sumFactor := confidence / max(s.Mass, meanMass, minDivisor)
	relativeNoise := sumFactor * minDivisor
	stepFactor := s.updateBackoff(confidence) * s.updateAnnealing(relativeNoise)
	// Only deltas correct the velocity, so a window spends it only as far as it has the group's usual mass.
	participation := min(excessMass/max(meanMass/2, noiseMass), 1)
	tensor.Scale(float32(1-participation*(1-s.computeMomentum())), s.Velocity)
	tensor.Axpy(float32(sumFactor), s.DeltaSum, s.Velocity)
	tensor.Axpy(float32(stepFactor*velocityGain*participation), s.Velocity, s.Model)
	tensor.Axpy(float32(stepFactor*deltaGain*sumFactor), s.DeltaSum, s.Model)
	if s.PeerModel != nil {
		ownStepNorm := (deltaGain + velocityGain) * sumFactor * math.Sqrt(float64(tensor.Dot(s.DeltaSum, s.DeltaSum)))
		s.approachPeer(stepFactor*maxPeerPull*relativeNoise*relativeNoise, stepFactor*ownStepNorm)
	}
	if s.ParentModel == nil || excessMass == 0 && slices.Equal(s.ParentModel, s.FormerParentModel) {
		return excessMass > 0
	}
	noiseShare := minDivisor / (meanMass + minDivisor)
	pull := float32(maxParentPull * noiseShare * noiseShare)
	for index, parent := range s.ParentModel {
		s.Model[index] = parent + (1-pull)*(s.Model[index]-s.FormerParentModel[index])
	}
	return true
}

// computeMomentum falls from momentum to staleMomentum with the square of the stale deltas' share of DeltaSum.
func (s *Step) computeMomentum() float64 {
	massShare := min(max(s.StaleMass, 0)/max(s.Mass, noiseMass), 1)
	sumShare := StaleWeight * massShare / (1 - massShare + StaleWeight*massShare)
	return momentum - (momentum-staleMomentum)*sumShare*sumShare
}

// approachPeer averages the noise of two models in the directions that their deltas correct only slowly.
// maxNorm keeps a faulty peer from outweighing the group's own sums.
func (s *Step) approachPeer(share, maxNorm float64) {
	if distance := math.Sqrt(float64(tensor.SquaredDistance(s.PeerModel, s.Model))); share*distance > maxNorm {
		share = maxNorm / distance
	}
	tensor.Scale(float32(1-share), s.Model)
	tensor.Axpy(float32(share), s.PeerModel, s.Model)
}

// updateBackoff returns a factor that falls while the sums point against the velocity, as they do if the step is too large for the model.
func (s *Step) updateBackoff(confidence float64) float64 {
	var overshoot float64
	if dot := float64(tensor.Dot(s.DeltaSum, s.Velocity)); dot < 0 {
		overshoot = min(-dot/math.Sqrt(float64(tensor.Dot(s.DeltaSum, s.DeltaSum))*float64(tensor.Dot(s.Velocity, s.Velocity))), 1)
	}
	s.Backoff = min(max(s.Backoff+confidence*(overshoot-backoffRecovery), 0), maxBackoff)
	return math.Exp(-s.Backoff)
}

// updateAnnealing returns a factor that falls as noise accumulates, so that a trained model averages more windows.
func (s *Step) updateAnnealing(relativeNoise float64) float64 {
	squaredMass := math.Pow(max(s.MeanMass, noiseMass), 2)
	s.NoiseEnergy += squaredMass * relativeNoise * relativeNoise
	return min(max(2-s.NoiseEnergy/squaredMass/annealingWindowCount, minAnnealingFactor), 1)
}
