package optimizer

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// journal/trust-region.md has what each of these gains.
const (
	// trustRadius bounds the sum, over a model's matrices, of a step's spectral norm relative to the matrix's.
	trustRadius = 0.3
	// maxWidening bounds the factor by which the averaging of several releases widens either limit.
	maxWidening = 4
	// maxRowChange bounds the change of one row in one release, relative to the scale of the parameters.
	maxRowChange = 0.1
	// stableStepSize is the largest step size that cannot diverge, even if each client reaches its optimum.
	stableStepSize = 2
)

// limitStep projects step onto the trust region. releaseCount is the number of releases that are averaged before clients see one.
func (r *Release) limitStep(step []float32, stepSize, gain, releaseCount, expansion float64) {
	// This limit is first, since it derives its lower bound from the unlimited step.
	r.limitSingularValues(step, stepSize, min((1+releaseCount)/2, maxWidening)*math.Exp2(expansion))
	r.limitRows(step, gain)
}

// limitRows bounds the rows that the preconditioner amplifies most. The loss of a rare token is far from
// quadratic, and a saturated unit sends no delta that would reverse its step.
func (r *Release) limitRows(step []float32, gain float64) {
	maxScale := r.computeMaxRowScale(gain)
	for index, row := range r.Geometry.ListRows() {
		if norm, maxNorm := math.Sqrt(row.ComputeDot(step, step)), r.computeMaxRowNorm(index, row, maxScale); norm > maxNorm {
			tensor.Scale(float32(maxNorm/norm), step[row.Begin:row.End])
		}
	}
}

func (r *Release) computeMaxRowScale(gain float64) float64 {
	return maxRowChange * min(1/gain, maxWidening) * max(r.Geometry.GetInitialScale(), r.baseScale)
}

func (r *Release) computeMaxRowNorm(rowIndex int, row tensor.Span, maxScale float64) float64 {
	return max(maxScale*math.Sqrt(float64(row.End-row.Begin)), stableStepSize*math.Sqrt(r.squaredSums[rowIndex])/r.CoefficientSum)
}

// limitSingularValues bounds the spectral norm of each tensor's step.
//
// The step size extrapolates a mean delta tenfold or more. That suits most directions of a matrix, but not the few
// in which its inputs are large: there the clients have already converged, and the step overshoots. These directions
// have the step's largest singular values, so clipping them stops the overshoot and leaves the rest of the step.
//
// A layer's output changes by at most the spectral norm of its step, and the relative changes of layers add up.
// So each matrix gets an equal part of trustRadius, times the spectral norm of a random matrix of its scale.
// A tensor that starts at zero, such as a LoRA factor, has at least the model's scale. Any tensor may move as far as at stableStepSize.
func (r *Release) limitSingularValues(step []float32, stepSize, radiusFactor float64) {
	if stepSize <= stableStepSize {
		return
	}
	relativeRadius := trustRadius * radiusFactor / float64(max(r.Geometry.CountMatrices(), 1))
	for matrix := range r.Geometry.ListTensors() {
		values := step[matrix.Begin:matrix.End]
		shapeFactor := 1/math.Sqrt(float64(matrix.ColumnCount)) + 1/math.Sqrt(float64(len(values)/matrix.ColumnCount))
		norm := math.Sqrt(matrix.ComputeSquaredNorm(r.Base))
		if matrix.StartsAtZero {
			norm = max(norm, r.baseScale*math.Sqrt(float64(len(values))))
		}
		radius := relativeRadius * shapeFactor * norm
		// The Frobenius norm bounds the spectral norm.
		if matrix.ComputeDot(step, step) <= radius*radius {
			continue
		}
		if spectrum := computeSpectrum(values, matrix.ColumnCount); spectrum != nil {
			spectrum.clipValues(max(radius, spectrum.getLargestValue()*stableStepSize/stepSize))
		}
	}
}
