package privacy

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// A mass is a sum of update weights, in deviations of the noise. journal/privacy.md has the measurements behind these constants.
const (
	stepSize, momentum = 2.4, 0.8
	// noiseMass is twice the deviation of an empty window's mass. A sum counts only as far as its mass exceeds it.
	noiseMass = 10
	// maxNoiseShare bounds the norm of the noise in a mean delta, relative to the clip norm. A small group divides its sum by more than its mass.
	maxNoiseShare = 0.25
	// maxParentPull is the share of its distance from the parent's model that an empty group loses in a window.
	maxParentPull = 0.01
	// minParentRatio is the least mass of a parent, relative to its child's.
	minParentRatio = 4
)

// CanBeParent reports whether a group of parentMass is large enough for one of childMass to follow it. The relation has no cycle.
func CanBeParent(parentMass, childMass float64) bool {
	return parentMass >= minParentRatio*max(childMass, noiseMass)
}

// Step is the change of one group's model at a release. Every field is a function of noisy sums, so it costs no privacy.
type Step struct {
	// DeltaSum and Mass are the window's noisy sums, and MeanMass is the mean of Mass over the recent windows.
	DeltaSum       []float32
	Mass, MeanMass float64
	// Model and Velocity are changed in place.
	Model, Velocity []float32
	// ParentModel and FormerParentModel are the parent's model after and before its own step, or nil.
	ParentModel, FormerParentModel []float32
}

// UpdateModel takes a step with momentum. A group with a parent also copies that group's change, so its own noisy sums
// have to supply only the difference between the two.
func (s Step) UpdateModel() {
	meanMass, minDivisor := max(s.MeanMass, 0), math.Sqrt(float64(len(s.Model)))/maxNoiseShare
	// A large group has empty windows too: by day, in an outage, and after its task has ended.
	excessMass := max(min(s.Mass, meanMass)-noiseMass, 0)
	confidence := excessMass * excessMass / (excessMass*excessMass + noiseMass*noiseMass)
	tensor.Scale(momentum, s.Velocity)
	tensor.Axpy(float32(confidence/max(s.Mass, meanMass, minDivisor)), s.DeltaSum, s.Velocity)
	tensor.Axpy(stepSize, s.Velocity, s.Model)
	if s.ParentModel == nil {
		return
	}
	noiseShare := minDivisor / (meanMass + minDivisor)
	pull := float32(maxParentPull * noiseShare * noiseShare)
	for index, parent := range s.ParentModel {
		s.Model[index] = parent + (1-pull)*(s.Model[index]-s.FormerParentModel[index])
	}
}
