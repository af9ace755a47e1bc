package engine

import (
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPauseOfPrivateTaskAccumulatesNoMomentum(t *testing.T) {
	// runWindows returns the served parameter after 2 windows, pausedCount paused ones, and 2 more. All deltas are equal.
	runWindows := func(pausedCount int, isApproved bool) float64 {
		c := newPrivateTask(t, 1e6, 1, []float32{1, 0})
		for window := range 4 + pausedCount {
			if window == 2 && pausedCount > 0 {
				c.applyOperation(api.Operation{Type: api.EventPause})
			} else if window == 2+pausedCount {
				c.applyOperation(api.Operation{Type: api.EventResume})
				c.runEpoch(nil)
			}
			c.addProtectedUpdates(20, 1, Values{0.1})
			if c.releaseWindows(); isApproved && c.Groups[1].Check.Paused {
				c.applyOperation(api.Operation{Type: api.EventApprove})
			}
		}
		return float64(c.readVector(1, ServedModel)[0])
	}
	expected, actual := runWindows(1, true), runWindows(12, false)
	require.True(t, math.Abs(actual/expected-1) < 0.05, "the parameter is %v after a pause of 12 windows, expected the %v of one approved window", actual, expected)
}
