package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOnlyAClearOutlierThatOpposesItsGroupIsUnrelated(t *testing.T) {
	newVector := func(values ...float32) []float32 { return slices.Concat(values, make([]float32, 64-len(values))) }
	c := newTraining(t, newVector(1))
	c.runEpoch(c.trainClients(12, 1))
	isUnrelated := func(signature, deltaSketch []float32) bool {
		return c.EvaluateUpdate(Upload{Base: c.GetBase(1), Signature: signature, DeltaSketch: deltaSketch}, grouping.Outcome{Group: 1}).BaseMass == unrelatedMass
	}
	opposingDelta := newVector(1, -1)
	c.Groups[1].Check.RecordProjections([]float32{10, 10, 10})
	require.True(t, isUnrelated(newVector(0, 1), opposingDelta), "a foreign client that undoes the model is not unrelated")
	require.True(t, !isUnrelated(newVector(0, 1), newVector(0, -1)), "a client that trains other parameters is unrelated")
	for range 200 {
		signature := tensor.DrawNormal(c.random, 64, 1)
		signature[0]++
		require.True(t, !isUnrelated(signature, opposingDelta), "a noisy signature with the projection %v is unrelated", signature[0])
	}
	// The other clients' projections now have a deviation of 0.35.
	c.Groups[1].Check.RecordProjections([]float32{10, 10, 12.5})
	require.True(t, !isUnrelated(newVector(0, 1), opposingDelta), "a client within the spread of its group is unrelated")
}
