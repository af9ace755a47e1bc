package engine

import (
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// releaseBadModel moves the optimum of faulty, and runs epochs until its group serves a model far from the former one.
// It exempts the unprotected communities from expectNoRise.
func (c *routedTraining) releaseBadModel(faulty *community, unprotected ...*community) {
	c.t.Helper()
	former := *faulty
	faulty.optimum = tensor.DrawNormal(c.random, trainingParameterCount, 4)
	for range 30 {
		for _, m := range append(unprotected, faulty) {
			m.lowestError = math.Inf(1)
		}
		c.runRoutedEpochs(1)
	}
	require.True(c.t, former.measureError(c.Groups[faulty.group].Vectors[ServedModel]) > 2, "group %d serves no bad model", faulty.group)
}

// uploadWithoutReports runs an epoch in which clientCount clients of m train their deployed model, and report no losses.
func (c *routedTraining) uploadWithoutReports(m *community, clientCount int) {
	deployment := c.checkIn(m)
	updates := c.newUpdates(clientCount, m.group, deployment.Base, nil)
	for index := range updates {
		delta := tensor.DrawNormal(c.random, trainingParameterCount, 0.3)
		tensor.Axpy(1, m.optimum, delta)
		tensor.Axpy(-1, deployment.GetModel().(Values), delta)
		updates[index].delta, updates[index].Client = Values(delta), grouping.ClientKey{0xff, byte(index)}
		updates[index].scaleDelta(c.clientRate)
	}
	c.runEpoch(updates)
}

func (c *routedTraining) requireTrainedModel(t require.TestingT, m *community) {
	t.Helper()
	deployment := c.checkIn(m)
	actualError := m.measureError(deployment.GetModel())
	require.True(t, actualError < 0.4, "a client of group %d gets the model of group %d with the error %.2f, expected less than 0.4", m.group, deployment.Base.Group, actualError)
}

// newUnreportedFollower returns a paused group 2, whose clients upload without reports after epochCount epochs of group 1.
func newUnreportedFollower(t *testing.T, epochCount int) (c *routedTraining, leader, follower *community) {
	c = newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	leader = c.addCommunity(1, 12, nil, 10, 0)
	follower = c.addCommunity(2, 0, leader.optimum, 10, 1)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
	c.runRoutedEpochs(epochCount)
	c.uploadWithoutReports(follower, 6)
	return c, leader, follower
}

func TestGroupWithoutReportsDoesNotKeepEarlySubstitute(t *testing.T) {
	c, _, follower := newUnreportedFollower(t, 2)
	require.True(t, c.Groups[2].Check.FindPin(1) != nil && follower.measureError(c.checkIn(follower).GetModel()) > 0.4, "group 2 pins no early model of group 1")
	c.runRoutedEpochs(40)
	c.requireTrainedModel(t, follower)
}

func TestBadSubstituteWithDoubledMassDoesNotReachGroupWithoutReports(t *testing.T) {
	c, leader, follower := newUnreportedFollower(t, 20)
	c.requireTrainedModel(t, follower)
	c.releaseBadModel(leader, follower)
	c.requireTrainedModel(xfail.Mark(t), follower)
}

func TestBadSubstituteDoesNotReachGroupWithoutReports(t *testing.T) {
	c, leader, follower := newUnreportedFollower(t, 40)
	c.requireTrainedModel(t, follower)

	c.releaseBadModel(leader, follower)
	c.requireTrainedModel(t, follower)
}

// newMinorityTraining returns a paused group 2. Its majority gets the model of group 1, and its minority that of group 3, which second trains.
func newMinorityTraining(t *testing.T) (c *routedTraining, second, minority, majority *community) {
	c = newRoutedTraining(t, []float32{10, -2}, []float32{10, 0}, []float32{10, 2})
	first, second := c.addCommunity(1, 12, nil, 10, -2), c.addCommunity(3, 12, nil, 10, 2)
	minority, majority = c.addCommunity(2, 1, second.optimum, 10, 0.9), c.addCommunity(2, 6, first.optimum, 10, -0.9)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
	c.runRoutedEpochs(40)
	c.expectModelOf(majority, 1)
	c.expectModelOf(minority, 3)
	return c, second, minority, majority
}

func TestMinorityKeepsPinWhileItRejectsLaterVersions(t *testing.T) {
	c, second, minority, _ := newMinorityTraining(t)
	for range 3 {
		c.releaseBadModel(second)
	}
	c.expectModelOf(minority, 3)
}

func TestBadSubstituteDoesNotReachMinorityOfGroup(t *testing.T) {
	c, second, minority, majority := newMinorityTraining(t)
	// The minority's reports would reject the substitute, but only after their clients have deployed it.
	minority.clientCount = 0
	c.releaseBadModel(second, minority)
	c.requireTrainedModel(t, majority)
	c.requireTrainedModel(t, minority)
}

func TestBadSubstituteDoesNotReachIdleGroup(t *testing.T) {
	c, leader, follower := newFollowerTraining(t)
	follower.clientCount = 0
	c.releaseBadModel(leader)
	advanceTwoDays := func() {
		c.TaskTime += 2 * secondsPerDay
		c.runEpoch(nil)
	}
	advanceTwoDays()
	c.requireTrainedModel(t, follower)
	advanceTwoDays()
	c.requireTrainedModel(t, follower)
	c.uploadWithoutReports(follower, 1)
	c.requireTrainedModel(t, follower)
}

func TestPinEndsOnceAnActiveGroupStopsReporting(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		c, _, follower := newFollowerTraining(t)
		c.Groups[2].Check.Paused = isPaused
		for day := 1; day <= 4; day++ {
			c.TaskTime += secondsPerDay
			c.uploadWithoutReports(follower, 1)
			pin := c.Groups[2].Check.FindPin(1)
			require.True(t, (pin == nil) == (day == 4 && !isPaused), "the pin is %v on day %d, expected its end on day 4 unless isPaused (%t)", pin, day, isPaused)
		}
	}
}

func TestReportDoesNotRestoreOutdatedPin(t *testing.T) {
	c, _, follower := newUnreportedFollower(t, 2)
	for epoch := 0; c.isPinValid(2, c.Groups[2].Check.FindPin(1)); epoch++ {
		require.True(t, epoch < 40, "the pin is still valid after %d epochs", epoch)
		c.runRoutedEpochs(1)
	}
	receivedVersion := c.Groups[1].ReleasedVersion
	update, report := c.runRound(follower, grouping.ClientKey{0xff})
	c.runEpoch([]testUpdate{update}, report)
	pin := c.Groups[2].Check.FindPin(1)
	require.True(t, pin.GetVersion() >= receivedVersion, "the pinned version is %d, expected at least %d", pin.GetVersion(), receivedVersion)
}

func TestIdleGroupDoesNotKeepEarlySubstitute(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1})
	follower := c.addCommunity(2, 0, c.addCommunity(1, 12, nil, 10, 0).optimum, 10, 1)
	c.runRoutedEpochs(2)
	follower.clientCount = 3
	c.runRoutedEpochs(1)
	follower.clientCount = 0
	c.runRoutedEpochs(40)
	require.True(t, c.checkIn(follower).PinnedVersion != 0 && follower.measureError(c.checkIn(follower).GetModel()) > 0.4, "group 2 pins no early model of group 1")
	c.TaskTime += 3 * secondsPerDay
	c.runEpoch(nil)
	c.requireTrainedModel(t, follower)
}
