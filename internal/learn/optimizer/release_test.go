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
			g.AdaptToTrial(Trial{HasPassed: index >= test.divergedCount, HasDiverged: index < test.divergedCount})
			g.AdaptToTrial(Trial{})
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

func TestStaleUpdatesDoNotSlowASteadyMovement(t *testing.T) {
	// measureSpeed returns the last release's movement for each unit of gain.
	measureSpeed := func(delayCount int) float64 {
		g := newTestGroup(1, 10, 1e-4, 0)
		var models [][]float32
		for index := range 300 {
			models = append(models, slices.Clone(g.release.Served))
			g.releaseFrom(models[max(index-delayCount, 0)], float64(testClientCount*min(index, delayCount)))
		}
		return measureDistance(g.release.Served, models[len(models)-1]) * (g.Damping/testClientCount + float64(1+delayCount))
	}
	expectWithin(t, "the relative speed", measureSpeed(3)/measureSpeed(0), 0.9, 1.2)
}

func TestFirstStaleNightDoesNotMistakeThePriorsMovementForAnOvershoot(t *testing.T) {
	g := newTestGroup(1, 0.1, 0.1, 0.1)
	g.release.Prior = &Prior{Prediction: g.optimum, Model: slices.Clone(g.release.Served), Share: 1}
	g.runStaleNight(10)
	expectWithin(t, "the damping", g.Damping, 0.99*initialDamping, 1.01*initialDamping)
	expectWithin(t, "the step size", g.StepSize, testSettings.InitialStepSize, 5)
	expectWithin(t, "the velocity's factor", float64(g.release.velocityFactor), 0, 0.01)
}
