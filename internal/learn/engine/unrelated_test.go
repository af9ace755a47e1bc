package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A client with few examples has a noisy signature, whose projection is often low by chance.
func TestNoisySignatureDoesNotMakeAClientUnrelated(t *testing.T) {
	centroid := make([]float32, 64)
	centroid[0] = 1
	c := newTraining(t, centroid)
	c.runEpoch(c.trainClients(12, 1))
	c.Groups[1].Check.RecordProjections([]float32{10, 10, 10})
	router := require.Value(c.NewRouter(t.Context()))
	for range 200 {
		signature := tensor.DrawNormal(c.random, len(centroid), 1)
		signature[0]++
		base := router.SelectModel(1, signature).Base
		require.True(t, base.Mass != unrelatedMass, "a client with the projection %v is unrelated", signature[0])
	}
	unrelated := make([]float32, len(centroid))
	unrelated[1] = 1
	base := router.SelectModel(1, unrelated).Base
	require.True(t, base.Group == 1 && base.Mass == unrelatedMass, "the base of an unrelated client is %+v, expected the group's model with unrelatedMass", base)
}
