package consensus

import (
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

// idleFollowerTicks exceeds the time between two heartbeats, and is below every timeout that starts with a leader's message.
const idleFollowerTicks = heartbeatTicks * 3 / 2

// tickClock counts Raft's ticks. The loop takes the due ones before each event, so it need not wake for every tick.
// Ticks after the planned wake-up are dropped: a pause of this process does not count against its peers.
type tickClock struct {
	interval time.Duration
	// wakeUps is notified at wakeUpTime. The loop does not read a timer's channel, since running an expired timer
	// can crash the race detector of Go 1.26 under testing/synctest.
	wakeUps                  chan struct{}
	timer                    *time.Timer
	lastTickTime, wakeUpTime time.Time
}

func newTickClock(interval time.Duration) *tickClock {
	now := time.Now()
	c := &tickClock{interval: interval, wakeUps: make(chan struct{}, 1), lastTickTime: now, wakeUpTime: now.Add(interval)}
	c.timer = time.AfterFunc(interval, func() { syncutil.Notify(c.wakeUps) })
	return c
}

// takeTicks returns the number of ticks since the previous call.
func (c *tickClock) takeTicks() int {
	elapsedCount, plannedCount := time.Since(c.lastTickTime)/c.interval, c.wakeUpTime.Sub(c.lastTickTime)/c.interval
	c.lastTickTime = c.lastTickTime.Add(elapsedCount * c.interval)
	return int(min(elapsedCount, plannedCount))
}

// planWakeUp sets wakeUpTime to tickCount ticks after the last one. tickCount must be positive.
func (c *tickClock) planWakeUp(tickCount int) {
	if wakeUpTime := c.lastTickTime.Add(time.Duration(tickCount) * c.interval); !wakeUpTime.Equal(c.wakeUpTime) {
		c.wakeUpTime = wakeUpTime
		c.timer.Reset(time.Until(wakeUpTime))
	}
}
