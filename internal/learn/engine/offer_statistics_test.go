package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newOfferVarianceTask returns a task whose group 1 serves the variance 0.5, also as the offer of group 2.
func newOfferVarianceTask(t *testing.T) *testTask {
	c := newVarianceTask(t, 1)
	c.Pool.GetSeed(1).Centroid = []float32{0, -10}
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.5))
	c.Groups[1].Head.IsChecked = true
	return c
}

// newOfferUpdates returns updates for group that measure variance. Their clients check in now, in group 2.
func (c *testTask) newOfferUpdates(group uint64, variance float32) []testUpdate {
	deployment := c.selectModel(2, registry.Client{Signature: c.Pool.GetSeed(1).GetCentroid()})
	require.True(c.t, deployment.Base.Group == 1, "the client gets the model of group %d, expected 1", deployment.Base.Group)
	return c.newUpdates(20, group, deployment.Base, varianceDelta(variance-deployment.Offer.Model.(Values)[1]))
}

func TestStatisticsCountOfferThatIsTheCandidate(t *testing.T) {
	c := newOfferVarianceTask(t)
	c.runEpoch(c.newOfferUpdates(1, 0.75))
	c.expectVariance(1, 0.75)
}

func TestStatisticsIgnoreOfferBehindTheCandidate(t *testing.T) {
	c := newOfferVarianceTask(t)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.25))
	c.runEpoch(c.newOfferUpdates(1, 0.25))
	c.applyOperation(api.Operation{Type: api.EventApprove, Group: 1, IsForced: true})
	c.expectVariance(1, 0.25)
}

func TestLagOfOfferDoesNotSelectTheBaseOfAStep(t *testing.T) {
	c := newOfferVarianceTask(t)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.25))
	updates := c.newOfferUpdates(2, 0.25)
	update := c.planEpoch(updates).describeUpdate(c.Pool.GetSeed(2), &updates[0].Update)
	require.True(t, !update.IsBaseLagging && !update.IsBaseInitial, "the update is %+v, expected the candidate of group 2 as its base", update)
}
