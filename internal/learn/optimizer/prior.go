package optimizer

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// followedShare is the share of the prior model's movement that the group copies. Below 1, mutual copying converges.
	followedShare = 0.8
	// plausibleDistance is the distance of the prior, in standard deviations of the clients' targets, beyond which it loses weight.
	plausibleDistance = 2.5
)

// Prior is what a release takes from the other groups.
type Prior struct {
	// Model is the model that they predict for this group, and Movement is how their models have changed it since the last release.
	Model, Movement []float32
	// OwnShare is the coefficient of the group's own model in Model.
	OwnShare float32
	// Precision is the weight of Model relative to that of the group's data, for a row of mean curvature.
	Precision float64
}

// advancePrior returns the weight of the prior's model in this release, and the movement that the group copies.
func (r *Release) advancePrior(stepSize float64) (precision float64, movement []float32) {
	plausibility := r.measurePlausibility(stepSize)
	tensor.Scale(float32(plausibility*followedShare), r.Prior.Movement)
	return plausibility * r.Prior.Precision, r.Prior.Movement
}

// measurePlausibility is 1, unless Prior was beyond plausibleDistance from Base before its latest movement.
func (r *Release) measurePlausibility(stepSize float64) float64 {
	var variance, squaredDistance float64
	prior := slices.Clone(r.Prior.Model)
	tensor.Axpy(-1, r.Prior.Movement, prior)
	for index, row := range r.Geometry.ListRows() {
		deltaSum := r.DeltaSum[row.Begin:row.End]
		variance += (float64(r.SquareSums[index]) - float64(tensor.Dot(deltaSum, deltaSum))/r.CoefficientSum) / r.CoefficientSum
		squaredDistance += float64(r.Moments[index]) * float64(tensor.SquaredDistance(prior[row.Begin:row.End], r.Base[row.Begin:row.End]))
	}
	if variance = plausibleDistance * plausibleDistance * stepSize * stepSize * max(variance, 0); variance < squaredDistance {
		return (variance / squaredDistance) * (variance / squaredDistance)
	}
	return 1
}

// PoolStepSizes returns the geometric mean of the groups' step sizes, or 0 if there is none. The right step size mostly
// depends on the model and the clients' learning rate, so a group with few releases can use what the others have found.
func PoolStepSizes(states []*State) float64 {
	var logarithmSum, evidence float64
	for _, state := range states {
		if state.StepSize > 0 {
			logarithmSum += state.StepSizeEvidence * math.Log(state.StepSize)
			evidence += state.StepSizeEvidence
		}
	}
	if evidence == 0 {
		return 0
	}
	return math.Exp(logarithmSum / evidence)
}
