package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const roundedParameterCount = 8192

// newRoundedTask returns groups that have each released two different models.
func newRoundedTask(t *testing.T) *testTask {
	random := rand.New(rand.NewPCG(1, 1))
	c := newTestTask(t, tensor.DrawNormal(random, roundedParameterCount, 1), testCentroids...)
	for _, id := range []uint64{1, 2, 1, 2} {
		c.runEpoch(c.newUpdates(10, id, c.GetBase(id), Values(tensor.DrawNormal(random, roundedParameterCount, 0.011))))
	}
	return c
}

func TestTrialReleasesExactlyTheEvaluatedPoint(t *testing.T) {
	c := newRoundedTask(t)
	for index, fraction := range check.Fractions {
		group, seed := c.Groups[1].clone(), c.Pool.GetSeed(1).Clone()
		group.Vectors[frozenModel], group.Check.Trial, group.Check.Lag = c.Groups[2].Head.Model, &check.Trial{}, &check.Lag{}
		evaluated := require.Value(c.listTrialPoints(group)[index].ReadValues(t.Context()))
		result := &check.Result{Verdict: check.Result_VERDICT_PASSED, Fraction: fraction, BestFraction: fraction}
		require.NoError(t, c.planEpoch(nil).applyResult(t.Context(), seed, group, group.Check.Trial, result))
		released, isRounded := group.Head.Model.(*Rounded)
		require.True(t, isRounded && slices.Equal(ShareValues(released), evaluated), "the point at %v was released with other values, or exact", fraction)
	}
}

func TestEveryComputedModelIsRounded(t *testing.T) {
	c := newRoundedTask(t)
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	c.runEpoch(c.newUpdates(10, 1, c.GetBase(1), Values(slices.Repeat([]float32{0.011}, roundedParameterCount))))
	for name, vector := range c.Groups[1].ListStoredVectors() {
		if values, isExact := vector.(Values); isExact && len(values) == roundedParameterCount && name != ReleasedSum {
			require.True(t, slices.Equal(values, c.InitialModel.(Values)), "%q is exact", name)
		}
	}
}
