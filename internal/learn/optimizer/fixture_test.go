package optimizer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	testRowCount, testColumnCount = 64, 32
	testParameterCount            = testRowCount * testColumnCount
	testClientCount, testSupport  = 5, 500
)

var testSettings = Settings{InitialStepSize: 1.5, MinDamping: 1.5}

// testGroup optimizes a quadratic loss of matrixCount equal matrices, whose initial values have the scale 1.
type testGroup struct {
	*State
	release *Release
	random  *rand.Rand
	optimum []float32
	// getClientRate returns the share of the way to its own optimum that a client goes in one parameter.
	getClientRate func(row, column int) float64
	// As with a log loss, a delta's variance is its client rate times clientNoise².
	clientNoise float64
}

func newTestGroup(matrixCount int, initialError, clientRate, clientNoise float64) *testGroup {
	random := rand.New(rand.NewPCG(1, 1))
	model, optimum := tensor.DrawNormal(random, testParameterCount, 1), tensor.DrawNormal(random, testParameterCount, initialError)
	tensor.Axpy(1, model, optimum)
	geometry, length := &tensor.Geometry{Length: testParameterCount}, testParameterCount/matrixCount
	for offset := 0; offset < testParameterCount; offset += length {
		geometry.AddTensor(offset, []int{testRowCount / matrixCount, testColumnCount}, model[offset:][:length])
	}
	return &testGroup{
		State: NewState(), random: random, optimum: optimum, clientNoise: clientNoise,
		getClientRate: func(int, int) float64 { return clientRate },
		release: &Release{
			Geometry: geometry, Served: slices.Clone(model), Trailing: slices.Clone(model),
			Moments: make([]float32, testRowCount), Prior: &Prior{Prediction: slices.Clone(model), Model: model},
		},
	}
}

// getZipfRate describes an embedding, whose first rows are used far more than the others.
func getZipfRate(row, _ int) float64 { return 0.3 / float64(1+row) }

// releaseFrom releases updates that were trained from base, which lacks missingMass.
func (g *testGroup) releaseFrom(base []float32, missingMass float64) {
	geometry, coefficient := g.release.Geometry, 1/(g.GetFreshDivisor(testSettings)+missingMass)
	deltaSum, squareSums := make([]float32, testParameterCount), make([]float32, testRowCount)
	for range testClientCount {
		delta := tensor.DrawNormal(g.random, testParameterCount, g.clientNoise)
		for index, noise := range delta {
			rate := g.getClientRate(index/testColumnCount, index%testColumnCount)
			delta[index] = float32(rate)*(g.optimum[index]-base[index]) + float32(math.Sqrt(rate))*noise
		}
		tensor.Axpy(float32(coefficient), delta, deltaSum)
		geometry.AddSquares(squareSums, 0, delta)
	}
	tensor.Scale(float32(coefficient), squareSums)
	state := &aggregator.State{Buffer: &aggregator.Buffer{Scale: 1, Mass: testClientCount, CoefficientSum: testClientCount * coefficient}}
	g.release.Aggregate = aggregator.Robust{Geometry: geometry, MinReleaseClients: 1}.
		Release(state, aggregator.Sums{aggregator.DeltaSum: deltaSum, aggregator.SquareSums: squareSums})
	g.release.Base, g.release.Support = slices.Clone(base), min(g.ReleasedMass, testSupport)
	prediction := slices.Clone(g.release.Prior.Prediction)
	g.Release(testSettings, g.release)
	g.release.Prior.Prediction = prediction
}

// runReleases releases fresh updates, and returns the final error.
func (g *testGroup) runReleases(count int) float64 {
	for range count {
		g.releaseFrom(g.release.Served, 0)
	}
	return g.measureError()
}

// runStaleNight releases updates that all have the same base.
func (g *testGroup) runStaleNight(releaseCount int) {
	base, baseMass := slices.Clone(g.release.Served), g.ReleasedMass
	for range releaseCount {
		g.releaseFrom(base, g.ReleasedMass-baseMass)
	}
}

func (g *testGroup) measureError() float64 { return measureDistance(g.release.Served, g.optimum) }

// measureDistance returns the root mean square of the difference.
func measureDistance(left, right []float32) float64 {
	return math.Sqrt(float64(tensor.SquaredDistance(left, right)) / float64(len(left)))
}

func expectWithin(t *testing.T, name string, actual, low, high float64) {
	t.Helper()
	if !(low <= actual && actual <= high) {
		t.Errorf("%s is %.4g, expected %.4g to %.4g", name, actual, low, high)
	}
}
