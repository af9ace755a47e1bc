package optimizer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// runAfterMovement releases once, for a model whose recent movement is that multiple of its remaining way.
func runAfterMovement(multiple float32) *testGroup {
	g := newTestGroup(1, 0.1, 0.1, 0)
	tensor.Axpy(multiple, g.release.Served, g.release.Trailing)
	tensor.Axpy(-multiple, g.optimum, g.release.Trailing)
	g.runReleases(1)
	return g
}

func TestMomentumContinuesAMovementAndForgetsAReversedOne(t *testing.T) {
	expectWithin(t, "the gain of the momentum", runAfterMovement(0).measureError()-runAfterMovement(1).measureError(), 0.005, 0.008)
	reversed := runAfterMovement(-1).release
	expectWithin(t, "the movement after a reversal", measureDistance(reversed.Base, reversed.Trailing), 0, 0.02)
}

func TestNegligibleMovementDoesNotAdaptTheDamping(t *testing.T) {
	expectWithin(t, "the damping", runAfterMovement(1e-5).Damping, 0.99*initialDamping, initialDamping)
}

func TestUpdatesFromOneBaseAverageToOneStep(t *testing.T) {
	g := newTestGroup(1, 0.1, 0.1, 0)
	base := slices.Clone(g.release.Served)
	g.runStaleNight(100)
	expectWithin(t, "the distance", measureDistance(g.release.Served, base), 0.014, 0.016)
}

func TestBackoffIsBoundedAndEndsWithPassedTrials(t *testing.T) {
	for _, test := range []struct {
		divergedCount, passedCount int
		expected                   float64
	}{{0, 1, 1}, {1, 0, 0.5}, {50, 0, 1.0 / 16}, {50, 3, 0.5}, {50, 9, 1}} {
		g := newTestGroup(1, 0.1, 0.1, 0)
		for index := range test.divergedCount + test.passedCount {
			g.AdaptToTrial(index >= test.divergedCount, index < test.divergedCount)
			g.AdaptToTrial(false, false)
		}
		g.runReleases(1)
		// A full step is the product of the gain, the step size, the client rate and the error.
		factor := measureDistance(g.release.Served, g.release.Base) / (0.5 * 1.5 * 0.1 * 0.1)
		expectWithin(t, fmt.Sprintf("the step's factor for %+v", test), factor, 0.95*test.expected, 1.05*test.expected)
	}
}

func TestStaleUpdatesHardlyRestartTheMomentum(t *testing.T) {
	g := newTestGroup(1, 0.1, 0.1, 0)
	copy(g.release.Trailing, g.optimum)
	g.releaseFrom(g.release.Served, 100*testClientCount)
	expectWithin(t, "the movement", measureDistance(g.release.Base, g.release.Trailing), 0.095, 0.105)
}

func TestCosineWeighsRowsByTheirCurvature(t *testing.T) {
	release := newTestGroup(1, 0, 0, 0).release
	step := make([]float32, testParameterCount)
	release.Moments[0], step[0], step[testColumnCount] = 1.8, -1, 1
	release.Base = slices.Clone(release.Trailing)
	release.Base[0]++
	release.Base[testColumnCount]++
	expectWithin(t, "the cosine", release.measureCosine(step, 0), -0.901, -0.899)
}
