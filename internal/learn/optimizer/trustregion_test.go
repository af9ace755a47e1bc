package optimizer

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Clients converge in the first column, and the others need a large step size.
func TestStiffDirectionNeitherOvershootsNorSlowsTheOthers(t *testing.T) {
	g := newTestGroup(4, 0.1, 0, 0)
	g.getClientRate = func(_, column int) float64 { return max(1-float64(column), 0.02) }
	g.releaseFrom(g.release.Served, 0)
	step := make([]float32, testParameterCount)
	tensor.Axpy(float32(20/g.release.CoefficientSum), g.release.DeltaSum, step)
	g.release.limitStep(step, 20, 1e-3, 1, 0)
	tensor.Axpy(1, g.release.Base, step)
	expectWithin(t, "the error of the target", measureDistance(step, g.optimum), 0, 0.07)
}

// measureFirstStep returns the root mean square of the first target's distance, for deltas that are noise.
func measureFirstStep(matrixCount int, missingMass float64, configure func(*testGroup)) float64 {
	g := newTestGroup(matrixCount, 0, 0, 0.1)
	g.getClientRate, g.release.TaskStepSize, g.Damping = getZipfRate, 40, 1000
	configure(g)
	g.releaseFrom(g.release.Served, missingMass)
	return measureDistance(g.release.Served, g.release.Base) * (1000 + testClientCount + missingMass) / testClientCount
}

func TestRadiusFollowsTheDepthAndTheAveragedReleases(t *testing.T) {
	keepDefaults := func(*testGroup) {}
	radius := measureFirstStep(8, 0, keepDefaults)
	expectWithin(t, "the step of 8 matrices", radius, 0.04, 0.07)
	expectWithin(t, "the factor for 2 matrices", measureFirstStep(2, 0, keepDefaults)/radius, 3, 5)
	expectWithin(t, "the factor for 3 releases from one base", measureFirstStep(8, 2*testClientCount, keepDefaults)/radius, 1.95, 2.05)
	expectWithin(t, "the factor for 101 releases from one base", measureFirstStep(8, 100*testClientCount, keepDefaults)/radius, 3.8, 4.05)
	expectWithin(t, "the factor for one expansion", measureFirstStep(8, 0, func(g *testGroup) { g.Expansion, g.release.HasTrials = 1, true })/radius, 1.95, 2.05)
	expectWithin(t, "that factor once trials have ceased", measureFirstStep(8, 0, func(g *testGroup) { g.Expansion = 1 })/radius, 1, 1)
	zeroStep := measureFirstStep(8, 0, func(g *testGroup) {
		for _, model := range [][]float32{g.release.Served, g.release.Trailing, g.optimum} {
			clear(model)
		}
	})
	expectWithin(t, "the step of matrices that are zero", zeroStep, 0.01, 0.03)
}

func TestMatrixThatStartsAtZeroHasTheModelsScale(t *testing.T) {
	base, geometry := []float32{2, 2, 2, 2, 0, 0, 0, 0}, &tensor.Geometry{Length: 8}
	geometry.AddTensor(0, []int{2, 2}, base[:4])
	geometry.AddTensor(4, []int{2, 2}, base[4:])
	step := []float32{10, 0, 0, 0, 10, 0, 0, 0}
	(&Release{Geometry: geometry, Base: base, baseScale: geometry.MeasureScale(base)}).limitSingularValues(step, 1000, 1)
	expectWithin(t, "the ratio of the steps", float64(step[4]/step[0]), 0.7, 0.71)
}

func TestRowMovesAtMostATenthOfTheParameterScale(t *testing.T) {
	g := newTestGroup(1, 0.03, 0, 0)
	g.getClientRate = func(row, _ int) float64 { return max(1-float64(row), 0) }
	g.runReleases(1)
	for gain, expected := range map[float64]float64{0.5: 0.1, 0.025: 0.01} {
		step := slices.Clone(g.release.DeltaSum)
		tensor.Scale(1000, step)
		g.release.limitStep(step, 1000, gain, 1, 0)
		expectWithin(t, "the row's change", gain*measureDistance(step[:testColumnCount], make([]float32, testColumnCount)), 0.95*expected, 1.05*expected)
	}
}

// The deltas are as large as the parameters, as those of a LoRA factor are.
func TestBothLimitsTogetherAllowTwiceTheMeanDelta(t *testing.T) {
	g := newTestGroup(8, 10, 0.1, 0)
	g.runReleases(1)
	step := make([]float32, testParameterCount)
	tensor.Axpy(float32(20/g.release.CoefficientSum), g.release.DeltaSum, step)
	g.release.limitStep(step, 20, 1, 1, 0)
	expectWithin(t, "the step's scale", g.release.Geometry.MeasureScale(step), 1.9, 2.1)
}

// Each of 5 clients changes its own matrix, and the last matrix has both the smallest moment and the largest radius.
func TestNeitherPreconditionerNorClippingMakesAClientDominant(t *testing.T) {
	const clientCount, length = 5, 16
	base, geometry := make([]float32, clientCount*length), &tensor.Geometry{Length: clientCount * length}
	base[len(base)-1] = 1000
	step, slotSums := slices.Repeat([]float32{1}, len(base)), make([]float32, clientCount*clientCount)
	for client := range clientCount {
		geometry.AddTensor(client*length, []int{1, length}, base[client*length:][:length])
		slotSums[client*clientCount+client] = length
	}
	state := &aggregator.State{Buffer: &aggregator.Buffer{Scale: 1, Mass: clientCount, CoefficientSum: 1}}
	aggregate := aggregator.Robust{Geometry: geometry, MinReleaseClients: clientCount}.
		Release(state, aggregator.Sums{aggregator.DeltaSum: slices.Clone(step), aggregator.SlotSums: slotSums})
	release := &Release{Aggregate: aggregate, Geometry: geometry, Base: base, Served: base, Trailing: base, Moments: []float32{1.25, 1.25, 1.25, 1.25, 0}, Prior: &Prior{Model: base}}
	release.measureInputs()
	release.limitStep(step, 20, 1, 1, 0)
	release.restoreDominanceLimit(step, make([]float32, len(step)), 1)
	for name, step := range map[string][]float32{"clipped": step, "preconditioned": release.computeStep(1, release.Prior.Model, 0)} {
		lastStep := step[len(step)-length:]
		expectWithin(t, "the last client's share of the "+name+" step", float64(tensor.Dot(lastStep, lastStep)/tensor.Dot(step, step)), 0.2, 0.401)
	}
}
