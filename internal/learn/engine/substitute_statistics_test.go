package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newSubstituteVarianceTask returns a task whose group 1 serves the variance 0.5, also as the substitute of group 2.
func newSubstituteVarianceTask(t *testing.T) *testTask {
	c := newVarianceTask(t, 1)
	c.Pool.GetSeed(1).Centroid = []float32{0, -10}
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.5))
	require.NoError(t, c.Groups[1].addCoverage(t.Context(), c.Layout, c.Pool.GetSeed(1), nil))
	return c
}

// newSubstituteUpdates returns updates for group that measure variance. Their clients check in now, in group 2.
func (c *testTask) newSubstituteUpdates(group uint64, variance float32) []testUpdate {
	deployment := require.Value(c.NewRouter(c.t.Context())).SelectModel(2, c.Pool.GetSeed(1).GetCentroid())
	require.True(c.t, deployment.Base.Group == 1, "the client gets the model of group %d, expected 1", deployment.Base.Group)
	return c.newUpdates(20, group, deployment.Base, varianceDelta(variance-deployment.GetModel().(Values)[1]))
}

func TestStatisticsCountSubstituteThatIsTheCandidate(t *testing.T) {
	c := newSubstituteVarianceTask(t)
	c.runEpoch(c.newSubstituteUpdates(1, 0.75))
	c.expectVariance(1, 0.75)
}

func TestStatisticsIgnoreSubstituteBehindTheCandidate(t *testing.T) {
	c := newSubstituteVarianceTask(t)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.25))
	c.runEpoch(c.newSubstituteUpdates(1, 0.25))
	c.applyOperation(api.Operation{Type: api.EventApprove, Group: 1, IsForced: true})
	c.expectVariance(1, 0.25)
}

func TestStatisticsIgnorePinnedSubstitute(t *testing.T) {
	c := newSubstituteVarianceTask(t)
	pin, pinnedModel := &check.Pin{Group: 1, Version: c.Version}, c.Groups[1].Vectors[ServedModel]
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.25))
	require.NoError(t, c.Groups[1].addCoverage(t.Context(), c.Layout, c.Pool.GetSeed(1), nil))
	pin.Mass = c.getCandidateMass(1)
	pinnedName, _ := formatPinNames(1)
	c.Groups[2].Check.Pins, c.Groups[2].Vectors[pinnedName] = []*check.Pin{pin}, pinnedModel
	updates := c.newSubstituteUpdates(1, 0.25)
	require.True(t, updates[0].delta == varianceDelta(-0.25), "the delta is %v, expected -0.25 from the pinned model", updates[0].delta)
	c.runEpoch(updates)
	c.expectVariance(1, 0.25)
}

func TestLagOfSubstituteDoesNotSelectTheBaseOfAStep(t *testing.T) {
	c := newSubstituteVarianceTask(t)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
	c.runEpoch(c.newVarianceUpdates(20, 1, 0.25))
	updates := c.newSubstituteUpdates(2, 0.25)
	update := c.planEpoch(updates).describeUpdate(c.Pool.GetSeed(2), &updates[0].Update)
	require.True(t, !update.IsBaseLagging && !update.IsBaseInitial, "the update is %+v, expected the candidate of group 2 as its base", update)
}
