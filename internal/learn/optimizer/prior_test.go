package optimizer

import (
	"fmt"
	"math"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func TestFollowPredictionGoesOnlyAsFarAsTheUpdateSupports(t *testing.T) {
	// The served model is 0, and the prediction is 1 in the first parameter. noise is the delta's second parameter.
	for name, test := range map[string]struct {
		length                       int
		base, delta, noise, expected float32
	}{
		"a target beyond the prediction":   {900, 0, 3, 0, 1},
		"a target short of the prediction": {900, 0, 0.4, 0, 0.25},
		"a negligible delta":               {900, 0, 0.001, 0, 0},
		"an opposite delta":                {900, 0, -1, 0, 0},
		"a cosine that chance explains":    {900, 0, 1, 15, 0},
		"a model of two parameters":        {2, 0, 3, 0, 1},
		"a stale target that is passed":    {900, -2, 1, 0, 0},
		"a stale base at the prediction":   {900, 1, -0.1, 0, 0},
	} {
		newVector := func(values ...float32) []float32 { return append(values, make([]float32, test.length-len(values))...) }
		geometry, delta := &tensor.Geometry{}, newVector(test.delta, test.noise)
		geometry.AddTensor(0, []int{1, test.length}, delta)
		release := &Release{
			Aggregate: &aggregator.Aggregate{DeltaSum: delta, SquareSums: []float32{tensor.Dot(delta, delta)}, Mass: 1, CoefficientSum: 1},
			Geometry:  geometry, Base: newVector(test.base), Served: newVector(), Moments: []float32{0}, Prior: &Prior{Model: newVector(), Prediction: newVector(1)},
		}
		if isMoved := release.FollowPrediction(Settings{InitialStepSize: 1}); release.Served[0] != test.expected || isMoved != (test.expected > 0) {
			t.Errorf("%s: the model moved by %v (reported: %t), expected %v", name, release.Served[0], isMoved, test.expected)
		}
	}
}

func TestNoSingleGroupSetsThePooledStepSize(t *testing.T) {
	for _, test := range []struct {
		stepSizes []float64
		expected  float64
	}{{[]float64{1e4}, 0}, {[]float64{1e4, 3}, 3}, {[]float64{1e4, 3, 4}, 4}, {[]float64{0.1, 3, 4, 5}, 3}, {[]float64{1, 2, 8, 16}, 4}} {
		states := []*State{NewState()}
		for _, stepSize := range test.stepSizes {
			states = append(states, &State{StepSize: stepSize, StepSizeEvidence: 1})
		}
		if actual := PoolStepSizes(states); math.Abs(actual-test.expected) > 1e-9 {
			t.Errorf("the step sizes %v pool to %v, expected %v", test.stepSizes, actual, test.expected)
		}
	}
}

// The group has converged, so its deltas support no movement.
func TestOnlyACheckedGroupCopiesAPlausibleMovementWithoutSupport(t *testing.T) {
	for _, test := range []struct {
		isChecked               bool
		distance, expectedShare float64
	}{{false, 0.01, 0}, {true, 0.01, followedShare}, {true, 100, 0}, {true, 1e30, 0}} {
		g := newTestGroup(1, 0, 0.5, 0.1)
		g.runReleases(1)
		prediction := tensor.DrawNormal(g.random, testParameterCount, test.distance)
		tensor.Axpy(1, g.optimum, prediction)
		g.release.Prior = &Prior{Prediction: prediction, Model: g.optimum, Share: 1, IsChecked: test.isChecked}
		_, _, movement := g.release.advancePrior(1, math.Inf(1))
		actual, expected := g.release.Geometry.MeasureScale(movement), test.expectedShare*test.distance
		expectWithin(t, fmt.Sprintf("the copied movement for %+v", test), actual, expected-5e-4, expected+5e-4)
	}
}
