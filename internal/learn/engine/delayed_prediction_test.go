package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// measureErrorAfterEarlyRelease returns the error of a group of 4 clients after dayCount daily rounds beside a large group with the same optimum.
// Before those rounds, a fifth client causes one release of releasedCount updates, all trained from the initial model.
func measureErrorAfterEarlyRelease(t *testing.T, releasedCount, dayCount int) float64 {
	const large, small, clientCount, secondsPerDay = 1, 2, 4, 86400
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
	runDay(releasedCount, clientCount+1)
	for range dayCount {
		runDay(clientCount, clientCount)
	}
	counts := c.Pool.GetSeed(small).GetState().Aggregator.CountUpdates()
	require.True(t, counts.Released == uint64(releasedCount) && counts.Buffered == uint64(clientCount*dayCount),
		"the counts are %+v, expected %d released and %d buffered updates", counts, releasedCount, clientCount*dayCount)
	c.expectErrorBelow(large, 0.2)
	return c.measureError(small)
}

// A group follows the prediction only once its buffer has more than twice its released updates, which takes 4 clients 18 days after a release of 35.
func TestEarlyReleaseDoesNotDelayPredictionForSmallGroup(t *testing.T) {
	const dayCount, maxError = 17, 0.5
	const message = "the error is %.2f at %d days after a release of %d updates, expected less than %v"
	controlError, actualError := measureErrorAfterEarlyRelease(t, 5, dayCount), measureErrorAfterEarlyRelease(t, 35, dayCount)
	require.True(t, controlError < maxError, message, controlError, dayCount, 5, maxError)
	require.True(xfail.Mark(t), actualError < maxError, message, actualError, dayCount, 35, maxError)
}
