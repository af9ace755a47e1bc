package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// measureFailover isolates the leader at roundTripTime, and returns the virtual time until another node has committed an entry as the leader.
// It returns once timeout has passed, and leaves the network healed and fast.
func (c *testCluster) measureFailover(roundTripTime, timeout time.Duration) time.Duration {
	const delayStep = 25 * time.Millisecond
	// A sudden rise of the delay would itself end the leadership.
	for delay := delayStep; delay <= roundTripTime/2; delay += delayStep {
		c.network.SetDelay(delay, delay)
		time.Sleep(2 * heartbeatInterval)
	}
	leader, followers := c.findRoles()
	c.network.Isolate(c.nodes[leader].address)
	isLeading := func(nodeID uint64) bool { return c.nodes[nodeID].view.Load().leadership != nil }
	startTime := time.Now()
	for time.Since(startTime) < timeout && !slices.ContainsFunc(followers, isLeading) {
		time.Sleep(heartbeatInterval)
	}
	duration := time.Since(startTime)
	c.network.SetDelay(time.Millisecond, time.Millisecond)
	c.network.Heal()
	c.waitForConvergence()
	return duration
}

// Raft's election timeouts have no seed. So the test repeats the failover until one is slow, and maxFailoverCount makes that practically certain.
func TestMajorityElectsLeaderWithinOneMinuteWithLongRoundTrip(t *testing.T) {
	const shortRoundTripTime, longRoundTripTime, maxFailoverCount = 100 * time.Millisecond, 650 * time.Millisecond, 500
	runClusterTest(t, 3, 64, nil, func(t *testing.T, c *testCluster) {
		duration := c.measureFailover(shortRoundTripTime, time.Minute)
		require.True(t, duration < time.Minute, "the majority has no leader after %v with round trips of %v", duration, shortRoundTripTime)
		failoverCount := 0
		for ; failoverCount < maxFailoverCount && duration < time.Minute; failoverCount++ {
			duration = c.measureFailover(longRoundTripTime, time.Minute)
		}
		require.True(xfail.Mark(t), duration < time.Minute, "in failover %d the majority has no leader after %v with round trips of %v", failoverCount, duration, longRoundTripTime)
	})
}
