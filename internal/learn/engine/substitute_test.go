package engine

import (
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newFollowerTraining returns a paused group 2, whose clients get the trained model of group 1.
func newFollowerTraining(t *testing.T) (c *routedTraining, leader, follower *community) {
	c = newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	leader = c.addCommunity(1, 12, nil, 10, 0)
	follower = c.addCommunity(2, 3, leader.optimum, 10, 1)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
	c.runRoutedEpochs(40)
	c.expectModelOf(follower, 1)
	return c, leader, follower
}

func TestSubstituteAdvancesOnlyToVersionsThatItsFollowersAccept(t *testing.T) {
	for name, followerCount := range map[string]int{"followers report": 3, "followers are idle": 0} {
		t.Run(name, func(t *testing.T) {
			c, leader, follower := newFollowerTraining(t)
			faulty := c.addCommunity(1, 12, tensor.DrawNormal(c.random, trainingParameterCount, 4), 10, 0)
			c.communities, follower.clientCount = []*community{faulty, follower}, followerCount
			for range 30 {
				faulty.lowestError = math.Inf(1)
				c.runRoutedEpochs(1)
			}
			c.expectModelOf(follower, 1)
			require.True(t, leader.measureError(c.Groups[1].Vectors[ServedModel]) > 2, "group 1 serves no bad model")
			require.True(t, c.checkIn(follower).PinnedVersion != 0, "the deployment names no earlier version")
		})
	}
}

func TestRollbackWithdrawsAPinnedSubstitute(t *testing.T) {
	c, _, follower := newFollowerTraining(t)
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: c.Groups[1].Checkpoints[0].Version})
	c.expectVector(1, ServedModel, c.checkIn(follower).GetModel().(Values)...)
}

func TestFirstUncheckedReleaseStartsFromTheSubstitute(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	follower := c.addCommunity(2, 0, c.addCommunity(1, 12, nil, 10, 0).optimum, 10, 1)
	c.runRoutedEpochs(40)
	deployment := c.checkIn(follower)
	updates := make([]testUpdate, 6)
	for index := range updates {
		delta := tensor.DrawNormal(c.random, trainingParameterCount, 0.3)
		tensor.Axpy(1, follower.optimum, delta)
		tensor.Axpy(-1, deployment.GetModel().(Values), delta)
		updates[index] = c.newUpdates(1, 2, deployment.Base, Values(delta))[0]
		updates[index].Client = grouping.ClientKey{0xff, byte(index)}
		updates[index].scaleDelta(c.clientRate)
	}
	c.runEpoch(updates)
	c.expectModelOf(follower, 2)
}

func TestPinOutlastsTheMergeOfItsGroup(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{0, -10})
	follower := c.addCommunity(2, 3, c.addCommunity(1, 12, nil, 10, 0).optimum, 10, 1)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
	c.runRoutedEpochs(40)
	faulty := c.addCommunity(1, 12, tensor.DrawNormal(c.random, trainingParameterCount, 4), 10, 0)
	c.communities = []*community{faulty, follower}
	for range 30 {
		faulty.lowestError = math.Inf(1)
		c.runRoutedEpochs(1)
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 3})
	c.communities = []*community{follower}
	c.expectModelOf(follower, 1)
	c.runRoutedEpochs(3)
}

func TestMergeIntoPinningGroupKeepsTheLatestModelOfMergedClients(t *testing.T) {
	for name, successors := range map[string][]uint64{"direct merge": {2}, "merge through another group": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{0, -10})
			leader := c.addCommunity(1, 12, nil, 10, 0)
			follower := c.addCommunity(2, 3, leader.optimum, 10, 1)
			c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
			c.runRoutedEpochs(6)
			follower.clientCount = 0
			c.runRoutedEpochs(30)
			require.True(t, c.checkIn(follower).PinnedVersion != 0, "group 2 pins no earlier version")
			for _, successor := range successors {
				c.applyOperation(api.Operation{Type: api.EventMerge, Group: leader.group, Successor: successor})
				leader.group = successor
			}
			c.expectNoRise()
			c.expectModelOf(leader, 1)
			c.runRoutedEpochs(3)
		})
	}
}
