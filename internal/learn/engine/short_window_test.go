package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// An epoch that outlasts its window would be followed by another that closes one, so any excess would repeat.
func TestEpochThatClosesWindowKeepsReleaseBudget(t *testing.T) {
	c := newPrivateTask(t, 1, 1, []float32{1}, []float32{2}, []float32{3}, []float32{4})
	require.True(t, c.LimitElapsedMilliseconds(1000*testWindowSeconds) == 1000*testWindowSeconds, "a window without unreleased sums stays open")
	c.closeWindow()
	require.True(t, c.getClosedWindow(1) != nil, "group 1 has no closed window")
	c.Layout.ParameterCount = nodeStepBytes / 4
	for window := c.GetWindow(c.TaskTime); c.GetWindow(c.TaskTime+2) == window; {
		c.TaskTime++
	}
	count, maxCount := len(c.PlanEpoch(nil, nil, c.TaskTime+float64(c.LimitElapsedMilliseconds(2000))/1000).isReleasePlanned), c.CountMaxSteps()
	require.True(t, count <= maxCount, "the epoch releases %d models, expected at most %d", count, maxCount)
}
