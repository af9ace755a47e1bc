package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// An epoch that outlasts its window is followed by another that closes one, so the excess repeats.
func TestEpochThatClosesWindowKeepsReleaseBudget(t *testing.T) {
	c := newPrivateTask(t, 1, 1, []float32{1}, []float32{2}, []float32{3}, []float32{4})
	c.closeWindow()
	require.True(t, c.getClosedWindow(1) != nil, "group 1 has no closed window")
	c.Layout.ParameterCount = minReleaseBytes / 4
	for window := c.GetWindow(c.TaskTime); c.GetWindow(c.TaskTime+2) == window; {
		c.TaskTime++
	}
	count, maxCount := len(c.PlanEpoch(nil, nil, c.TaskTime+2).isReleasePlanned), c.CountMaxReleases(2)
	require.True(xfail.Mark(t), count <= maxCount, "the epoch releases %d models, expected at most %d", count, maxCount)
}
