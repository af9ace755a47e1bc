package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// measureErrorAfterEarlyRelease returns the error of a group of clientCount clients after dayCount daily rounds beside a large group with the same optimum.
// Before those rounds, formerClientCount clients cause one release of releasedCount updates, all trained from the initial model.
func measureErrorAfterEarlyRelease(t *testing.T, releasedCount, formerClientCount, clientCount, dayCount int) float64 {
	const large, small, secondsPerDay = 1, 2, 86400
	c := newTraining(t, []float32{10, 0}, []float32{10, 1})
	c.clientRate = 0.2
	runDay := func(updateCount, contributorCount int) {
		updates := c.trainClients(updateCount, small)
		for index := range updates {
			updates[index].Client = grouping.ClientKey{byte(100 + index%contributorCount)}
		}
		c.TaskTime += secondsPerDay
		c.runEpoch(slices.Concat(updates, c.trainClients(40, large)))
	}
	runDay(releasedCount, formerClientCount)
	for range dayCount {
		runDay(clientCount, clientCount)
	}
	counts := c.Pool.GetSeed(small).GetState().Aggregator.CountUpdates()
	require.True(t, counts.Released == uint64(releasedCount) && counts.Buffered == uint64(clientCount*dayCount),
		"the counts are %+v, expected %d released and %d buffered updates", counts, releasedCount, clientCount*dayCount)
	c.expectErrorBelow(large, 0.2)
	return c.measureError(small)
}

func TestEarlyReleaseDoesNotDelayPredictionForSmallGroup(t *testing.T) {
	for _, test := range []struct {
		releasedCount, formerClientCount, dayCount int
		isFollowed                                 bool
	}{{5, 5, 17, true}, {35, 5, 17, true}, {35, 5, 9, true}, {35, 30, 9, false}, {35, 30, 17, true}} {
		actualError := measureErrorAfterEarlyRelease(t, test.releasedCount, test.formerClientCount, 4, test.dayCount)
		require.True(t, (actualError < 0.5) == test.isFollowed, "%+v: the error is %.2f, expected less than 0.5 only if isFollowed", test, actualError)
	}
}

// The first 4 of a group's 30 clients return from an outage of a month. They support the other group's model.
func TestOutageDoesNotMakeALargeGroupFollowThePrediction(t *testing.T) {
	const group, other = 1, 2
	c := newTestTask(t, make(Values, 2), []float32{10, 0}, []float32{10, 1})
	released := c.newUpdates(30, group, c.GetBase(group), Values{0, 1})
	c.runEpoch(slices.Concat(released, c.newUpdates(5, other, c.GetBase(other), Values{1, 0})))
	expected := c.readVector(group, ServedModel)
	for index := range 80 {
		if index == 40 {
			c.TaskTime += 30 * secondsPerDay
		}
		updates := c.newUpdates(1, group, c.GetBase(group), Values{1, 0})
		updates[0].Client = released[index%4].Client
		c.runEpoch(updates)
	}
	c.expectVector(group, ServedModel, expected...)
}

func TestGroupWithOneRemainingClientKeepsItsModel(t *testing.T) {
	actualError := measureErrorAfterEarlyRelease(t, 5, 5, 1, 60)
	formerError := measureErrorAfterEarlyRelease(t, 5, 5, 1, 10)
	require.True(t, actualError <= formerError, "the error is %.2f after 60 days, expected at most the %.2f after 10", actualError, formerError)
}

// A group's 30 clients are absent for a month, and it wins one client of the other group each day.
func TestOneMisassignedClientDoesNotMoveModelOfAbsentCommunity(t *testing.T) {
	const group, other = 1, 2
	c := newTestTask(t, make(Values, 2), []float32{10, 0}, []float32{10, 1})
	c.runEpoch(slices.Concat(c.newUpdates(30, group, c.GetBase(group), Values{0, 1}), c.newUpdates(5, other, c.GetBase(other), Values{1, 0})))
	expected := c.readVector(group, ServedModel)
	for range 30 {
		c.TaskTime += secondsPerDay
		updates := c.newUpdates(1, group, c.GetBase(group), Values{1, 0})
		updates[0].Client = grouping.ClientKey{0xff}
		c.runEpoch(slices.Concat(updates, c.newUpdates(5, other, c.GetBase(other), Values{1, 0})))
	}
	c.expectVector(group, ServedModel, expected...)
}
