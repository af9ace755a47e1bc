package engine

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestCheckedGroupRecoversFromLossOfVectorCombinations(t *testing.T) {
	// A kind is a name without its numeric suffix. A group is tested if it has a kind that no tested group had.
	const firstTestedVersion = 19
	testedKinds := map[string]bool{}
	runRandomHistory(t, 0, func(c *checkedTraining) map[uint64]Recovery {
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
	for _, kind := range []string{BufferedSum, frozenModel, laggingSnapshotPrefix, "checkpoint vector "} {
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
	for _, name := range []string{aggregator.OpenSum, aggregator.ClosedSum, formerParentModel, velocityVector, servedVelocity, rowEnergies} {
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
			c.t.(*testing.T).Run(fmt.Sprintf("version=%d/group=%d/%s/updates=%d", c.Version, id, lostNames, updateCount), func(t *testing.T) {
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
	if !slices.ContainsFunc(c.Groups[id].listAllVectors(), c.loseVectors(id, lostNames...)) {
		return // lostNames are the initial model.
	}
	expectedModel := require.Value(c.selectExpectedServedModel(id, c.loseVectors(id, lostNames...)).ReadValues(c.t.Context()))
	c.runDiscardEpoch(c.newUpdates(updateCount, id, c.GetBase(id), delta), c.loseVectors(id, lostNames...))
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

// The names that ListStoredVectors gives the vectors of the head.
const headModel, headRegion = "entry vector 0", "entry vector 1"

// loseVectors returns the predicate for the vectors names of the group id, and all that share their storage. The initial model is never lost.
func (c *testTask) loseVectors(id uint64, names ...string) (isLost func(Vector) bool) {
	lost, vectors := map[*float32]bool{}, c.Groups[id].ListStoredVectors()
	for _, name := range names {
		lost[identifyValues(vectors[name])] = true
	}
	delete(lost, nil)
	delete(lost, identifyValues(c.InitialModel))
	return func(vector Vector) bool { return lost[identifyValues(vector)] }
}

func (c *testTask) runDiscardEpoch(updates []testUpdate, isLost func(Vector) bool) {
	var recoveries map[uint64]Recovery
	c.State, recoveries = c.RecoverUnits(isLost)
	c.runEpochAfterRecovery(updates, recoveries)
	for id, group := range c.Groups {
		require.True(c.t, !slices.ContainsFunc(group.listAllVectors(), isLost), "group %d has a lost vector after the discard", id)
	}
}

// selectExpectedServedModel returns the latest intact model that the group id has served.
func (c *testTask) selectExpectedServedModel(id uint64, isLost func(Vector) bool) Vector {
	group, newest := c.Groups[id], &registry.Entry{Model: c.InitialModel}
	entries := slices.DeleteFunc(group.ListEntries(), func(entry *registry.Entry) bool { return entry != group.Head && entry.ID.Group != id })
	for _, checkpoint := range group.Checkpoints {
		entries = append(entries, checkpoint.Entry)
	}
	for _, entry := range entries {
		isInRange := newest.ID.Compare(entry.ID) < 0 && entry.ID.Compare(group.Head.ID) <= 0
		publisher := c.Pool.GetSeed(entry.ID.Group)
		hasCoverage := !isLost(entry.Coverage.Region) || publisher != nil && publisher.HasSharedCentroid()
		if isInRange && !isLost(entry.Model) && hasCoverage {
			newest = entry
		}
	}
	return newest.Model
}

// ReleasedSum has no noise, so no downloadable vector may depend on it.
func TestPrivateGroupNeverServesWorkingModelAfterLossOfModels(t *testing.T) {
	for _, lostNames := range [][]string{{headModel}, {CandidateModel}, {headModel, velocityVector}} {
		var tasks [2]*testTask
		for index := range tasks {
			c := newPrivateTask(t, 3.3, 2, []float32{1, 0})
			c.addProtectedUpdates(200, 1, Values{0, 1})
			c.closeWindow()
			c.runEpoch(nil)
			c.Groups[1].Vectors[ReleasedSum] = Values{float32(index), 100}
			c.runDiscardEpoch(nil, c.loseVectors(1, lostNames...))
			tasks[index] = c
		}
		for range 2 {
			for _, name := range []string{ServedModel, CandidateModel} {
				if !slices.Equal(tasks[0].readVector(1, name), tasks[1].readVector(1, name)) {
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

func TestDiscardOfLostCoverageKeepsChildUncovered(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	c.runDiscardEpoch(nil, c.loseVectors(1, headRegion))
	c.runRoutedEpochs(4)
	c.expectModelOf(c.communities[0], 1)
	c.expectModelOf(c.addCommunity(child, 0, nil, -10, 0), 0)
}

func TestGroupKeepsItsHeadAfterLossOfCoverage(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	head := c.Groups[1].Head.ID
	c.runDiscardEpoch(nil, c.loseVectors(1, headRegion))
	actual := c.checkIn(c.communities[0]).Offer.ID
	require.True(t, actual == head, "the group's clients get entry %v, expected %v", actual, head)
}

func TestRecoveryStatesMassOfLostHead(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	next, recoveries := c.RecoverUnits(c.loseVectors(1, headModel))
	expected := c.Groups[1].Head.Mass - next.Groups[1].Head.Mass
	require.True(t, expected > 0 && recoveries[1].WithdrawnMass == expected, "the recovery is %+v, expected a mass of %g", recoveries[1], expected)
}

func TestChildReturnsToOwnModelAfterLossOfCoverage(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{-10, 0})[0].Child
	moved := c.addCommunity(child, 6, nil, -10, 0)
	c.runRoutedEpochs(4)
	c.runDiscardEpoch(nil, c.loseVectors(child, headRegion))
	moved.lowestError = math.Inf(1)
	c.runRoutedEpochs(4)
	actual := c.checkIn(moved).Offer.ID.Group
	require.True(t, actual == child, "the child's clients get the model of group %d, expected that of group %d", actual, child)
}

func TestWindowIsReleasedAfterLossOfFormerParentModel(t *testing.T) {
	c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
	for range 3 {
		c.runEpoch(nil)
		c.addProtectedUpdates(2000, 1, Values{1, 0})
		c.closeWindow()
	}
	require.True(t, c.getClosedWindow(2).Parent == 1, "the window of group 2 is %v, expected the parent 1", c.getClosedWindow(2))
	c.runDiscardEpoch(c.newUpdates(1, 2, c.GetBase(2), Values{1, 0}), c.loseVectors(2, formerParentModel))
	c.runEpoch(nil)
	c.runEpoch(nil)
	require.True(t, c.CountUnreleasedSums() == 0, "%d windows are unreleased, expected 0", c.CountUnreleasedSums())
}

func TestRoundRestartsAfterLossOfStatistics(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.runEpoch(c.newVarianceUpdates(4, 1, 9))
	c.runDiscardEpoch(nil, c.loseVectors(1, statisticsSum))
	c.runEpoch(c.newVarianceUpdates(1, 1, 2))
	c.expectVariance(1, 1)
	c.runEpoch(c.newVarianceUpdates(8, 1, 2))
	c.expectVariance(1, 2)
}

func TestPrivateChildCopiesNoLostModelInEpochOfDiscard(t *testing.T) {
	c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
	for range 3 {
		c.addProtectedUpdates(2000, 1, Values{1, 0})
		c.closeWindow()
		c.runEpoch(nil)
		c.runEpoch(nil)
	}
	isLost := c.loseVectors(1, headModel)
	c.State, _ = c.RecoverUnits(isLost)
	c.closeWindow()
	require.True(t, c.getClosedWindow(2).Parent == 1, "the window of group 2 is %v, expected the parent 1", c.getClosedWindow(2))
	require.True(t, !isLost(c.Groups[2].Vectors[formerParentModel]), "vector %q of group 2 is the lost model of group 1", formerParentModel)
}
