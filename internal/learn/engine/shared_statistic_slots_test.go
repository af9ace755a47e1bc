package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestMinorityDoesNotMoveStatisticOfLargeRelease(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.setMinReleaseClients(100)
	updates := joinUpdates(c.newVarianceUpdates(340, 1, 2), c.newVarianceUpdates(60, 1, 1e9))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(updates), func(left, right int) { updates[left], updates[right] = updates[right], updates[left] })
	c.runEpoch(updates)
	variance := c.getVariance(1)
	require.True(t, variance > 1, "the variance is %v, expected a release", variance)
	require.True(t, variance < 10, "the variance is %v, expected at most the majority's 2", variance)
}
