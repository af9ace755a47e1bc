package replay

import (
	"math"
	"math/bits"

	"github.com/acfl/acfl/internal/migration/format4pb"
)

const (
	// balanceOne is the fixed-point weight 1.
	balanceOne                 = 1 << 16
	balanceHorizon             = 3
	maxWindowGap               = 4
	activityPeriodMilliseconds = 14 * 24 * 3600 * 1000
)

func (v *View) isPrivate() bool { return v.Control.Task.GetWindows() != nil }

func (v *View) getOpenWindow() uint64 {
	if !v.isPrivate() {
		return 0
	}
	windows := v.Control.Task.Windows
	return (v.getSealedTaskTime()+windows.OffsetMilliseconds)/windows.DurationMilliseconds + 1
}

// computeGap returns the number of windows since the last update of client, up to maxWindowGap.
func (v *View) computeGap(client *format4pb.Client) uint64 {
	window := v.getOpenWindow()
	return min(window-min(max(client.Window, v.Control.Task.Windows.RestoredWindow), window), maxWindowGap)
}

// computeBalance returns the weight of the next update of client.
func (v *View) computeBalance(client *format4pb.Client) uint32 {
	if v.isPrivate() {
		return uint32(v.computeGap(client) * balanceOne / maxWindowGap)
	}
	counters := v.Counters
	updatesSinceLast := counters.AcceptedUpdateCount - min(client.Index, counters.AcceptedUpdateCount) + 1
	horizon := balanceHorizon * min(counters.ClientCount-counters.DepartedClientCount, math.MaxUint64/balanceHorizon)
	if client.Index == 0 || updatesSinceLast >= horizon {
		return balanceOne
	}
	high, low := bits.Mul64(updatesSinceLast, balanceOne)
	share, _ := bits.Div64(high, low, horizon)
	return uint32(max(share*share/balanceOne, 1))
}

// removeActivity removes the client whose last update has lastIndex from the departed or idle ones.
func removeActivity(counters *format4pb.Counters, lastIndex uint64) {
	switch {
	case lastIndex == 0:
	case lastIndex <= counters.LastDepartedIndex:
		counters.DepartedClientCount--
	case lastIndex <= counters.LastIdleIndex:
		counters.IdleClientCount--
	}
}

// advanceActivity ends the activity period if it is over.
func advanceActivity(c *format4pb.Counters, taskTimeMilliseconds uint64) {
	if taskTimeMilliseconds < c.PeriodStartMilliseconds+activityPeriodMilliseconds ||
		c.AcceptedUpdateCount-c.LastIdleIndex < c.IdleClientCount {
		return
	}
	c.DepartedClientCount, c.LastDepartedIndex = c.DepartedClientCount+c.IdleClientCount, c.LastIdleIndex
	c.IdleClientCount, c.LastIdleIndex = c.ClientCount-c.DepartedClientCount, c.AcceptedUpdateCount
	c.PeriodStartMilliseconds = taskTimeMilliseconds
}
