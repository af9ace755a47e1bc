package engine

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newManyGroups returns 20 trained groups. Group 1 has nearly all the support, and group 20 the least.
func newManyGroups(t *testing.T) *training {
	var centroids [][]float32
	for index := range 20 {
		sine, cosine := math.Sincos(float64(index))
		centroids = append(centroids, []float32{float32(10 * sine), float32(10 * cosine), float32(index % 3)})
	}
	c := newTraining(t, centroids...)
	for _, seed := range c.Pool.ListSeeds() {
		seed.GetState().Support = 1e5 / math.Pow(float64(seed.ID), 6)
		c.optima[seed.ID] = tensor.DrawNormal(c.random, trainingParameterCount, 1)
	}
	c.trainGroups(slices.Collect(maps.Keys(c.Groups))...)
	c.trainGroups(1, 2, 3)
	return c
}

func (c *training) listUpdates(ids ...uint64) (updates []testUpdate) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		updates = append(updates, c.trainClients(10, id)...)
	}
	return updates
}

func (c *training) trainGroups(ids ...uint64) { c.runEpoch(c.listUpdates(ids...)) }

// expectTrunk compares the trunk of each group with the mean that the other members had in state.
func (c *training) expectTrunk(state *State, members []grouping.Term) {
	c.t.Helper()
	epoch, reader := c.planEpoch(nil), &vectorReader{ctx: c.t.Context()}
	for id := range c.Groups {
		actual, expected := make([]float32, trainingParameterCount), make([]float32, trainingParameterCount)
		terms, ownShare := epoch.listTrunkTerms(id, true)
		for _, term := range terms {
			reader.addVector(term.coefficient/(1-ownShare), term.model, actual)
		}
		for index, member := range members {
			// The largest group is read at the current version.
			source := map[bool]*State{true: c.State, false: state}[index == 0]
			if member.Group != id {
				reader.addVector(member.Coefficient/(1-ownShare), source.Groups[member.Group].Vectors[CandidateModel], expected)
			}
		}
		if distance := tensor.SquaredDistance(actual, expected); !(distance < 1e-8) {
			c.t.Errorf("the trunk of group %d is at the squared distance %g from the mean of the others", id, distance)
		}
	}
}

func TestStoredTrunkIsTheMeanOfTheOtherGroups(t *testing.T) {
	c := newManyGroups(t)
	for _, ids := range [][]uint64{{2, 3}, {1, 2, 20}, {19}} {
		before := c.State
		c.trainGroups(ids...)
		c.expectTrunk(before, before.Pool.NewHierarchy(before.ClientCount).Trunk)
	}
}

func TestTrunkOmitsAWithdrawnCandidateAtOnce(t *testing.T) {
	c := newManyGroups(t)
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 2, Version: c.Groups[2].Checkpoints[0].Version})
	c.expectTrunk(c.State, c.Pool.NewHierarchy(c.ClientCount).Trunk)
}

func TestExactlyOneGroupStoresTheTrunk(t *testing.T) {
	c := newManyGroups(t)
	for successor := uint64(2); successor < 18; successor++ {
		holderCount := 0
		for _, group := range c.Groups {
			if group.Vectors[trunkModel] != nil {
				holderCount++
			}
		}
		require.True(t, holderCount == min(1, len(c.Groups)/(maxDirectGroupCount+1)), "%d of %d groups store a trunk", holderCount, len(c.Groups))
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: successor - 1, Successor: successor})
		c.trainGroups(20)
	}
}

type unreadableTrunk struct{}

func (unreadableTrunk) ReadValues(context.Context) ([]float32, error) {
	return nil, errors.New("the blob is lost")
}

func TestUnreadableTrunkStopsNoRelease(t *testing.T) {
	c := newManyGroups(t)
	holder, _ := c.findTrunk()
	c.Groups[holder].Vectors[trunkModel] = unreadableTrunk{}
	ids := slices.Collect(maps.Keys(c.Groups))
	c.trainGroups(ids...)
	for _, id := range ids {
		require.True(t, c.Groups[id].ReleasedVersion == c.Version, "group %d has not released", id)
	}
	require.True(t, len(c.readVector(holder, trunkModel)) == trainingParameterCount, "the trunk was not replaced")
}

// countedVector counts its reads.
type countedVector struct {
	Vector
	readCount *int
}

func (v countedVector) ReadValues(ctx context.Context) ([]float32, error) {
	*v.readCount++
	return v.Vector.ReadValues(ctx)
}

func TestReleaseReadsAtMostFiveForeignVectors(t *testing.T) {
	c := newManyGroups(t)
	for id := uint64(2); id <= 20; id++ {
		updates, readCount, counted := c.listUpdates(id), 0, &testTask{NewEditor(c.State).GetState(), t}
		for otherID, other := range c.Groups {
			if otherID != id {
				counted.Groups[otherID] = other.clone()
				for name, vector := range other.Vectors {
					counted.Groups[otherID].Vectors[name] = countedVector{vector, &readCount}
				}
			}
		}
		epoch, sums := counted.planEpoch(updates), Sums{}
		for index, update := range updates {
			epoch.AddDelta(sums, index, update.delta)
		}
		_, group, err := epoch.StepSeed(t.Context(), id, sums)
		require.NoError(t, err)
		require.True(t, group.Check.CandidateVersion > c.Version, "group %d has not released", id)
		require.True(t, readCount >= 1 && readCount <= 5, "group %d has read %d foreign vectors, expected 1 to 5", id, readCount)
	}
}
