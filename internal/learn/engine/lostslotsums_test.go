package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// The model has two rows, a weight and a bias, and the updates cancel in the bias.
// After the loss of SlotSums, the amplification of the bias caps that of the weight.
func TestCancelledRowDoesNotShrinkReleaseAfterLossOfSlotSums(t *testing.T) {
	measureWeightChange := func(lostNames ...string) float32 {
		initialModel := Values{1, 1}
		c := newTestTask(t, initialModel, []float32{1})
		c.Layout.Geometry = &tensor.Geometry{Length: len(initialModel)}
		for offset := range initialModel {
			c.Layout.Geometry.AddTensor(offset, []int{1}, initialModel[offset:offset+1])
		}
		updates := c.newUpdates(5, 1, c.GetBase(1), nil)
		for index, bias := range []float32{1, -1, 1, -0.5, -0.5} {
			updates[index].delta = Values{1, bias}
			updates[index].scaleDelta(0.01)
		}
		c.runEpoch(updates[:4])
		c.runEpochWithLoss(nil, map[uint64][]string{1: lostNames})
		c.runEpoch(updates[4:])
		counts := c.Pool.GetSeed(1).GetState().Aggregator.CountUpdates()
		require.True(t, counts == aggregator.Counts{Released: 5}, "with lostNames %q the counts are %+v, expected 5 released updates", lostNames, counts)
		return c.readVector(1, ServedModel)[0] - initialModel[0]
	}
	expected, actual := measureWeightChange(), measureWeightChange(aggregator.SlotSums)
	require.True(t, expected > 0.001, "without a loss the weight changes by %.3g, expected more than 0.001", expected)
	require.True(xfail.Mark(t), actual >= expected/2, "after the loss of SlotSums the weight changes by %.3g, expected at least half of %.3g", actual, expected)
}
