package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestCheckedGroupRecoversFromLossOfVectorCombinations(t *testing.T) {
	// A kind is a name without its numeric suffix. A group is tested if it has a kind that no tested group had.
	const firstTestedVersion = 19
	testedKinds := map[string]bool{}
	runRandomHistory(t, 0, func(c *checkedTraining) map[uint64][]string {
		if c.Version < firstTestedVersion {
			return nil
		}
		for _, seed := range c.Pool.ListGroups() {
			formerCount := len(testedKinds)
			for name := range c.Groups[seed.ID].ListStoredVectors() {
				testedKinds[strings.TrimRight(name, "0123456789")] = true
			}
			if len(testedKinds) > formerCount {
				c.checkLossCombinations(seed.ID, slices.Repeat(Values{0.1}, c.Layout.ParameterCount))
			}
		}
		return nil
	})
	for _, kind := range []string{BufferedSum, frozenModel, formerModelPrefix, laggingSnapshotPrefix, foldedModelPrefix} {
		require.True(t, testedKinds[kind], "no tested group had a vector of the kind %q", kind)
	}
}

func TestGroupWithStatisticsRecoversFromLossOfVectorCombinations(t *testing.T) {
	c := newVarianceTask(t, 1)
	updates := c.newVarianceUpdates(2, 1, 9)
	c.runEpoch(append(updates, updates[0]))
	group := c.Groups[1]
	require.True(t, group.Vectors[statisticsSum] != nil, "group 1 lacks the vector %q", statisticsSum)
	c.checkLossCombinations(1, updates[0].delta)
}

func TestPrivateGroupRecoversFromLossOfVectorCombinations(t *testing.T) {
	c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
	for window := range 4 {
		if window == 2 {
			c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
		}
		c.addProtectedUpdates(2000, 1, Values{1, 0})
		c.addProtectedUpdates(50, 2, Values{0, 1})
		c.closeWindow()
		// From the second window on, group 2 is released after its parent, so it holds an open and a closed sum.
		c.addProtectedUpdates(2, 2, Values{0, 1})
		c.checkLossCombinations(1, Values{1, 0})
		c.checkLossCombinations(2, Values{0, 1})
	}
	for _, name := range []string{aggregator.OpenSum, aggregator.ClosedSum, formerParentModel, velocityVector, servedVelocity, rowEnergies, checkpointModelPrefix + "0"} {
		require.True(t, c.Groups[2].ListStoredVectors()[name] != nil, "group 2 lacks the vector %q", name)
	}
}

// checkLossCombinations runs checkLossRecovery on a copy of c for each vector of the group id, for each pair, and for all of them.
func (c *testTask) checkLossCombinations(id uint64, delta Delta) {
	names := slices.Sorted(maps.Keys(c.Groups[id].ListStoredVectors()))
	combinations := [][]string{names}
	for index, name := range names {
		for _, otherName := range names[index:] {
			combinations = append(combinations, slices.Compact([]string{name, otherName}))
		}
	}
	for _, lostNames := range combinations {
		for _, updateCount := range []int{0, 2} {
			c.t.Run(fmt.Sprintf("version=%d/group=%d/%s/updates=%d", c.Version, id, lostNames, updateCount), func(t *testing.T) {
				(&testTask{c.State, t}).checkLossRecovery(id, lostNames, updateCount, delta)
			})
		}
	}
}

// checkLossRecovery discards lostNames in an epoch with updateCount updates for the group id, and then trains that group. Every update has delta.
func (c *testTask) checkLossRecovery(id uint64, lostNames []string, updateCount int, delta Delta) {
	random, appliedCount := rand.New(rand.NewPCG(0, 0)), uint64(updateCount)
	for _, seed := range c.Pool.ListGroups() {
		counts := seed.GetState().Aggregator.CountUpdates()
		appliedCount += counts.Buffered + counts.Released + counts.Removed
	}
	expectedModel := require.Value(c.selectExpectedServedModel(id, lostNames).ReadValues(c.t.Context()))
	c.runEpochWithLoss(c.newUpdates(updateCount, id, c.GetBase(id), delta), map[uint64][]string{id: lostNames})
	c.expectConsistentState(random, appliedCount)
	c.expectVector(id, ServedModel, expectedModel...)

	const laterUpdateCount = 12
	c.runEpoch(c.newUpdates(laterUpdateCount, id, c.GetBase(id), delta))
	if c.Privacy != nil {
		c.closeWindow()
	}
	c.runEpoch(nil)
	c.expectConsistentState(random, appliedCount+laterUpdateCount)
}

// selectExpectedServedModel returns the latest intact model that the group id has served.
func (c *testTask) selectExpectedServedModel(id uint64, lostNames []string) Vector {
	if !slices.Contains(lostNames, ServedModel) {
		return c.Groups[id].Head.Model
	}
	for index, checkpoint := range slices.Backward(c.Groups[id].Checkpoints) {
		if !slices.Contains(lostNames, fmt.Sprint(checkpointModelPrefix, index)) && !slices.Contains(lostNames, fmt.Sprint(foldedModelPrefix, index)) {
			return checkpoint.Entry.Model
		}
	}
	return c.InitialModel
}

// ReleasedSum has no noise, so no downloadable vector may depend on it.
func TestPrivateGroupNeverServesWorkingModelAfterLossOfModels(t *testing.T) {
	for _, lostNames := range [][]string{{ServedModel}, {CandidateModel}, {ServedModel, CandidateModel}, {ServedModel, CandidateModel, checkpointModelPrefix + "0"}} {
		var tasks [2]*testTask
		for index := range tasks {
			c := newPrivateTask(t, 3.3, 2, []float32{1, 0})
			c.addProtectedUpdates(200, 1, Values{0, 1})
			c.closeWindow()
			c.runEpoch(nil)
			c.Groups[1].Vectors[ReleasedSum] = Values{float32(index), 100}
			c.runEpochWithLoss(nil, map[uint64][]string{1: lostNames})
			tasks[index] = c
		}
		for range 2 {
			for name := range tasks[0].Groups[1].Vectors {
				if IsDownloadable(name) && !slices.Equal(tasks[0].readVector(1, name), tasks[1].readVector(1, name)) {
					t.Errorf("vector %q depends on the working model after the loss of %q", name, lostNames)
				}
			}
			for _, c := range tasks {
				c.closeWindow()
				c.runEpoch(nil)
			}
		}
	}
}
