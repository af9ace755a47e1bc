package engine

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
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
	require.True(t, actualError <= 0.4, "a new device is offered entry %v with the error %.2f, expected at most 0.4", offer.ID, actualError)
}

func TestEveryMergedModelWithoutAnchorIsStillOffered(t *testing.T) {
	c := newRoutedTraining(t, []float32{0, 10}, []float32{-1e-6, 0}, []float32{1e-6, 0})
	c.addCommunity(1, 6, nil, 0, 10)
	merged := []*community{c.addCommunity(2, 6, nil, 10, 0), c.addCommunity(3, 6, nil, -10, 0)}
	c.Pool.GetSeed(2).GetState().CentroidMass, c.Pool.GetSeed(3).GetState().CentroidMass = 0, 0
	c.runRoutedEpochs(20)
	c.mergeGroups(2, 1)
	c.mergeGroups(3, 1)
	lowestErrors := []float64{math.Inf(1), math.Inf(1)}
	c.communities = c.communities[:1]
	for range 20 {
		c.runRoutedEpochs(1)
		for index, m := range merged {
			lowestErrors[index] = min(lowestErrors[index], m.measureError(c.checkIn(m).Offer.Model))
			offer := c.selectModel(m.group, registry.Client{Signature: m.signature}).Offer
			require.True(t, offer.ID.Group <= 1, "a client that does not decide is offered entry %v, which covers nobody", offer.ID)
		}
	}
	require.True(t, slices.Max(lowestErrors) <= 0.4, "the best offers have the errors %.2f, expected at most 0.4", lowestErrors)
}
