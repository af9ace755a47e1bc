package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// estimateSlotSums gives every slot of the group id the same distribution of rows, as the migration does for a buffer without SlotSums.
func (c *testTask) estimateSlotSums(id uint64) {
	buffer, squares := c.Pool.GetSeed(id).GetState().Aggregator.Buffer, c.readVector(id, aggregator.SquareSums)
	var total float32
	for _, square := range squares {
		total += square
	}
	var sums Values
	for _, slot := range buffer.Slots {
		for _, square := range squares {
			sums = append(sums, float32(slot.Norm*slot.Norm)*square/total)
		}
	}
	c.Groups[id].Vectors[aggregator.SlotSums], buffer.HasEstimatedSlots = sums, true
	delete(c.Groups[id].Vectors, aggregator.SlotSketches)
}

func TestClientWithItsOwnRowsDoesNotDominateReleaseOfMigratedBuffer(t *testing.T) {
	measureShare := func(isMigrated bool) float32 {
		c := newTrainingOnSharedRows(t)
		updates, before := c.trainSharedRows(), c.readVector(1, ServedModel)
		slices.Reverse(updates[0].delta.(Values))
		if c.runEpoch(updates[:4]); isMigrated {
			c.estimateSlotSums(1)
		}
		c.runEpoch(updates[4:])
		after := c.readVector(1, ServedModel)
		share := tensor.SquaredDistance(after[sharedRowsLength:], before[sharedRowsLength:]) / tensor.SquaredDistance(after, before)
		require.True(t, share > 0.01, "with isMigrated %t the client's share is %.3f, expected a release of its update", isMigrated, share)
		return share
	}
	share := measureShare(false)
	require.True(t, share <= 0.4, "without a migration the client supplies %.3f of the change's squared norm", share)
	share = measureShare(true)
	require.True(t, share <= 0.4, "the client supplies %.3f of the change's squared norm, expected at most 0.4", share)
}

// The two runs differ only in the sign of one update, which stays buffered.
func TestModelOfSmallGroupDoesNotRevealDirectionOfOneUpdate(t *testing.T) {
	const small, large, clientCount, bufferedCount = 1, 2, 4, 12
	computeServedModel := func(lastValue float32) []float32 {
		c := newTestTask(t, make(Values, 2), []float32{10, 0}, []float32{10, 1})
		runEpoch := func(index int, delta Values) {
			updates := c.newUpdates(1, small, c.GetBase(small), delta)
			updates[0].Client = grouping.ClientKey{0xff, byte(index % clientCount)}
			c.runEpoch(slices.Concat(updates, c.newUpdates(5, large, c.GetBase(large), Values{1, 0})))
		}
		for index := range bufferedCount {
			runEpoch(index, Values{0, 1})
		}
		runEpoch(bufferedCount, Values{lastValue, 0})
		counts := c.Pool.GetSeed(small).GetState().Aggregator.CountUpdates()
		require.True(t, counts == aggregator.Counts{Buffered: bufferedCount + 1}, "the counts are %+v, expected only buffered updates", counts)
		return c.readVector(small, ServedModel)
	}
	positive, negative := computeServedModel(1), computeServedModel(-1)
	require.True(t, slices.Equal(positive, computeServedModel(1)), "equal updates give different models")
	require.True(xfail.Mark(t), slices.Equal(positive, negative), "the served model is %v after one update, and %v after its negation", positive, negative)
}
