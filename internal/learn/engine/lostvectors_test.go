package engine

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRandomLossesOfVectorsKeepTheStateConsistent(t *testing.T) {
	for randomSeed := range uint64(12) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			runRandomHistory(t, randomSeed, func(c *checkedTraining) map[uint64][]string {
				lostNames := map[uint64][]string{}
				for _, seed := range c.Pool.ListGroups() {
					lostShare, names := drawChoice(c.random, 0, 0, 0, 0, 0, 0, 0, 0.1, 0.4, 1), slices.Sorted(maps.Keys(c.Groups[seed.ID].ListStoredVectors()))
					lostNames[seed.ID] = slices.DeleteFunc(names, func(string) bool { return c.random.Float64() >= lostShare })
				}
				return lostNames
			})
		})
	}
}

func TestLossOfSlotSumsIsRecordedAcrossMerge(t *testing.T) {
	for _, name := range []string{aggregator.SlotSums, aggregator.ParallelSums} {
		c := newTestTask(t, Values{0, 0}, testCentroids...)
		updates := c.newUpdates(2, 1, c.GetBase(1), Values{1, 0})
		c.runEpoch(append(updates, updates[0]))
		c.runEpochWithLoss(nil, map[uint64][]string{1: {name}})
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
		buffer := c.Pool.GetSeed(2).GetState().Aggregator.Buffer
		require.True(t, buffer.HasEstimatedSlots && buffer.UpdateCount == 3, "the buffer is %v after the loss of %q, expected estimated slots and 3 updates", buffer, name)
	}
}

func TestWindowIsReleasedAfterLossOfFormerParentModel(t *testing.T) {
	c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
	for range 3 {
		c.runEpoch(nil)
		c.addProtectedUpdates(2000, 1, Values{1, 0})
		c.closeWindow()
	}
	require.True(t, c.getClosedWindow(2).Parent == 1, "the window of group 2 is %v, expected the parent 1", c.getClosedWindow(2))
	c.runEpochWithLoss(c.newUpdates(1, 2, c.GetBase(2), Values{1, 0}), map[uint64][]string{2: {formerParentModel}})
	require.True(t, c.getClosedWindow(2).Parent == 0, "the window of group 2 is %v, expected no parent", c.getClosedWindow(2))
	c.runEpoch(nil)
	require.True(t, c.CountUnreleasedSums() == 0, "%d windows are unreleased, expected 0", c.CountUnreleasedSums())
}

func TestRoundRestartsAfterLossOfStatistics(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.runEpoch(c.newVarianceUpdates(4, 1, 9))
	c.runEpochWithLoss(nil, map[uint64][]string{1: {statisticsSum}})
	c.runEpoch(c.newVarianceUpdates(1, 1, 2))
	c.expectVariance(1, 1)
	c.runEpoch(c.newVarianceUpdates(8, 1, 2))
	c.expectVariance(1, 2)
}
