package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// Group 2 has no centroid, so its head has no anchor. A device with an incumbent keeps that, and a new one needs the offer.
func TestMergeRetainsModelOfGroupWhoseClientsASpareWins(t *testing.T) {
	c := newRoutedTraining(t, []float32{0, 10}, []float32{-1e-6, 0})
	c.Pool.GetSeed(2).GetState().CentroidMass = 0
	c.addCommunity(1, 6, nil, 0, 10)
	merged := c.addCommunity(2, 6, nil, 10, 0)
	c.runRoutedEpochs(20)
	c.expectModelOf(merged, 2)
	incumbent := c.checkIn(merged).Offer.ID
	c.mergeGroups(2, 1)
	deployment := c.selectModel(merged.group, registry.Client{Signature: merged.signature, Decides: true, Incumbent: incumbent})
	require.True(t, !deployment.IsIncumbentWithdrawn, "the merge withdrew the incumbent %v", incumbent)
	offer := c.checkIn(merged).Offer
	actualError := merged.measureError(offer.Model)
	require.True(xfail.Mark(t), actualError <= 0.4, "a new device is offered entry %v with the error %.2f, expected at most 0.4", offer.ID, actualError)
}
