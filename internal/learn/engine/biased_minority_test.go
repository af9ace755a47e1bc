package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A fifth of the clients send one direction, at just under the clipping limit. No client reports losses.
func TestBiasedFifthWithinClippingLimitMovesModelByABoundedDistance(t *testing.T) {
	c := newTraining(t, []float32{1})
	c.clientRate = 0.3
	direction := tensor.DrawNormal(c.random, trainingParameterCount, 1)
	tensor.Scale(float32(1/math.Sqrt(float64(tensor.Dot(direction, direction)))), direction)
	for range 200 {
		updates := c.trainClients(20, 1)
		for index := range 4 {
			updates[index].delta = Values(slices.Clone(direction))
			updates[index].scaleDelta(2.9 * updates[10].DeltaNorm)
		}
		c.runEpoch(updates)
	}
	require.True(t, c.measureError(1) < 0.35, "the error is %.2f, expected less than 0.35 of the initial 1", c.measureError(1))
}
