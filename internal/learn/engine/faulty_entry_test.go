package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

const faultyGroup, honestGroup = 1, 2

// trainBesideFaultyGroup also returns the error of the initial model. No client reports losses, so no trial stops the faulty releases.
func trainBesideFaultyGroup(t *testing.T) (c *training, initialError float64) {
	c = newTraining(t, []float32{10, 0}, []float32{10, -1})
	initialError = c.measureError(honestGroup)
	for range 20 {
		updates := c.trainClients(10, faultyGroup)
		for index := range updates {
			groupFaults["negated"](&updates[index])
		}
		c.runEpoch(append(updates, c.trainClients(10, honestGroup)...))
	}
	c.expectErrorBelow(honestGroup, initialError)
	return c, initialError
}

// splitHonestGroup returns a child that only the entry of faultyGroup covers.
func splitHonestGroup(c *training) uint64 {
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: honestGroup}, []float32{10, -1}, []float32{10, 100})[0].Child
	c.optima[child] = c.optima[honestGroup]
	return child
}

// driftFirstGroup moves group 1 to centroid, and gives it a new head there.
func driftFirstGroup(c *training, centroid []float32) {
	pool, _, err := c.Pool.ApplyIntent(grouping.Intent{
		Type: grouping.IntentRefit, Group: 1, Estimate: &grouping.Estimate{Centroid: centroid, Mass: 100, SquaredRadius: 1},
	}, 0, c.TaskTime)
	require.NoError(c.t, err)
	c.Pool = pool
	c.releaseModel(1)
}

func TestChildOfHonestGroupDoesNotStartFromFaultyModel(t *testing.T) {
	c, initialError := trainBesideFaultyGroup(t)
	child := splitHonestGroup(c)
	for range 20 {
		childError := c.measureError(child)
		require.True(t, childError <= initialError, "the child has the error %.3g, and the initial model %.3g", childError, initialError)
		c.runEpoch(c.trainClients(10, child))
	}
	c.expectErrorBelow(child, initialError/4)
}

func TestChildStartsFromTheFormerEntryOfAThirdGroupThatHasDrifted(t *testing.T) {
	c := newTraining(t, []float32{10, 0}, []float32{-10, 0})
	for range 5 {
		c.runEpoch(append(c.trainClients(10, 1), c.trainClients(10, 2)...))
	}
	former := c.Groups[1].Head
	require.True(t, !former.IsChecked && !former.ID.IsInitial(), "the entry %v is checked or initial", former.ID)
	driftFirstGroup(c, []float32{0, 10})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 2}, []float32{-10, 0}, []float32{10, 0})[0].Child
	require.True(t, c.Groups[child].Head.ID == former.ID, "the child has the head %v, expected %v", c.Groups[child].Head.ID, former.ID)
}

func TestClientWithoutDeviceRuleIsNotOfferedFaultyModelOfAnotherGroup(t *testing.T) {
	c, _ := trainBesideFaultyGroup(t)
	child := splitHonestGroup(c)
	offer := c.selectModel(child, registry.Client{Signature: []float32{10, 100}}).Offer
	require.True(xfail.Mark(t), offer.ID.Group != faultyGroup, "the offer is the faulty entry %v", offer.ID)
}

func TestChildDoesNotStartFromTheFormerEntryOfAFaultyGroupThatHasDrifted(t *testing.T) {
	c, initialError := trainBesideFaultyGroup(t)
	c.releaseModel(faultyGroup) // The honest head would supersede an earlier entry.
	driftFirstGroup(c, []float32{-10, 0})
	childError := c.measureError(splitHonestGroup(c))
	require.True(xfail.Mark(t), childError <= initialError, "the child has the error %.3g, and the initial model %.3g", childError, initialError)
}
