package engine

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// identifyValues returns the address that all references to one stored vector share, as they share a digest on a node.
func identifyValues(vector Vector) *float32 {
	if spread, isSpread := vector.(spreadVector); isSpread {
		return identifyValues(spread.rowSums)
	}
	if values, _ := vector.(Values); len(values) > 0 {
		return &values[0]
	}
	return nil
}

func (g *Group) listAllVectors() (vectors []Vector) {
	stored := g.ListStoredVectors()
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		vectors = append(vectors, stored[name])
	}
	return vectors
}

// loseRandomVectors loses a random subset of the vectors of all groups, recovers, and checks the result.
func (c *checkedTraining) loseRandomVectors() map[uint64]Recovery {
	lost, lostShare := map[*float32]bool{}, drawChoice(c.random, 0, 0, 0, 0, 0, 0, 0.02, 0.02, 0.2, 1)
	for _, seed := range c.Pool.ListGroups() {
		for _, vector := range c.Groups[seed.ID].listAllVectors() {
			if identity := identifyValues(vector); identity != nil && identity != identifyValues(c.InitialModel) && c.random.Float64() < lostShare {
				lost[identity] = true
			}
		}
	}
	isLost := func(vector Vector) bool { return lost[identifyValues(vector)] }
	recovered, recoveries := c.RecoverUnits(isLost)
	for id, former := range c.Groups {
		group, recovery := recovered.Groups[id], recoveries[id]
		require.True(c.t, !slices.ContainsFunc(group.listAllVectors(), isLost), "group %d keeps a lost vector after %+v", id, recovery)
		require.True(c.t, slices.ContainsFunc(former.listAllVectors(), isLost) == (group != former), "group %d has the recovery %+v", id, recovery)
		for _, unit := range []Unit{UnitCandidate, UnitBuffer, UnitWorkingModel} {
			isIntact := !slices.ContainsFunc(former.ListVectors(unit), isLost)
			require.True(c.t, isIntact != slices.Contains(recovery.Units, unit), "unit %s of group %d is intact: %t, in %+v", unit, id, isIntact, recovery)
			for name, vector := range former.Vectors {
				isKept := identifyValues(group.Vectors[name]) == identifyValues(vector)
				require.True(c.t, getUnit(name) != unit || isKept == isIntact, "vector %s of group %d is kept: %t, in %+v", name, id, isKept, recovery)
			}
		}
		if slices.Contains(recovery.Units, UnitLearner) {
			require.True(c.t, len(group.ListVectors(UnitLearner)) == 0, "group %d keeps a part of its learner", id)
		}
		before, after := c.Pool.GetSeed(id).GetState().Aggregator.CountUpdates(), recovered.Pool.GetSeed(id).GetState().Aggregator.CountUpdates()
		require.True(c.t, before.Buffered-after.Buffered == recovery.RemovedUpdateCount, "the counts change from %+v to %+v in %+v", before, after, recovery)
		droppedCount := former.Check.Lag.GetUnservedUpdateCount() - group.Check.Lag.GetUnservedUpdateCount()
		require.True(c.t, droppedCount == recovery.DroppedUpdateCount, "%d unserved updates are dropped in %+v", droppedCount, recovery)
	}
	c.State = recovered
	return recoveries
}

// runRandomHistory checks that every update is counted and that each group stays consistent, through any operations.
func TestAnySubsetOfVectorsCanBeLostInAnyEpoch(t *testing.T) {
	for randomSeed := range max(*historyCount/4, 8) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			t.Parallel()
			runRandomHistory(t, randomSeed, (*checkedTraining).loseRandomVectors)
		})
	}
}

func TestLostHeadReturnsToNewestSurvivingEntry(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{1})
	served := [][]float32{{0}}
	for range 3 {
		c.TaskTime += secondsPerHour
		c.runEpoch(c.newUpdates(20, 1, c.GetBase(1), Values{1}))
		served = append(served, c.readVector(1, ServedModel))
	}
	for lostCount := 1; lostCount < len(served); lostCount++ {
		recovered, _ := c.RecoverUnits(func(vector Vector) bool {
			values, _ := vector.(Values)
			return slices.ContainsFunc(served[len(served)-lostCount:], func(lost []float32) bool { return slices.Equal(lost, values) })
		})
		after := testTask{recovered, t}
		after.expectVector(1, ServedModel, served[len(served)-lostCount-1]...)
		after.expectVector(1, CandidateModel, served[len(served)-lostCount-1]...)
	}
}
