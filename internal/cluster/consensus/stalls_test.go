package consensus

import (
	"slices"
	"testing"
	"time"
)

// stallLinks delays the messages of nodeIDs by a retransmission timeout, stallCount times for one tick of the pings.
// The period is an odd number of ticks, since an idle node pings in every second one.
// It is so long that most windows have no stall, and the rule for the mean latency does not apply.
func (c *testCluster) stallLinks(stallCount int, nodeIDs ...uint64) {
	setDelay := func(delay time.Duration) {
		for _, nodeID := range nodeIDs {
			c.network.SetHostDelay(c.nodes[nodeID].address, delay)
		}
	}
	for range stallCount {
		setDelay(200 * time.Millisecond / time.Duration(min(len(nodeIDs), 2)))
		time.Sleep(100 * time.Millisecond)
		setDelay(0)
		time.Sleep(1600 * time.Millisecond)
	}
}

func (c *testCluster) expectRefusingNodes(expected ...uint64) {
	c.t.Helper()
	for nodeID, node := range c.nodes {
		if isRefusing := node.GetHealth().IsLagging; isRefusing != slices.Contains(expected, nodeID) {
			c.t.Errorf("node %d has IsLagging %t, expected only the nodes %v to have it", nodeID, isRefusing, expected)
		}
	}
}

func TestLeaderWithRecurringStallsHandsOverAndRefusesUntilTheyEnd(t *testing.T) {
	runClusterTest(t, 5, 81, nil, func(t *testing.T, c *testCluster) {
		leader, _ := c.findRoles()
		time.Sleep(time.Second)
		c.stallLinks(8, leader)
		c.expectRefusingNodes(leader)
		if successor, _ := c.findRoles(); successor == leader {
			t.Errorf("node %d still leads", leader)
		}
		time.Sleep(stallWindowCount * electionTimeout)
		c.expectRefusingNodes()
	})
}

func TestSingleOrUniformStallsChangeNothing(t *testing.T) {
	runClusterTest(t, 5, 82, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		time.Sleep(time.Second)
		c.stallLinks(1, leader)
		for range 15 {
			c.expectRefusingNodes()
			c.stallLinks(1, append(followers, leader)...)
		}
		if successor, _ := c.findRoles(); successor != leader {
			t.Errorf("node %d leads, expected %d", successor, leader)
		}
	})
}
