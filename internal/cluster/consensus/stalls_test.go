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
	repeatStall(stallCount, func(delay time.Duration) {
		for _, nodeID := range nodeIDs {
			c.network.SetHostDelay(c.nodes[nodeID].address, delay/time.Duration(min(len(nodeIDs), 2)))
		}
	})
}

// stallPairs is stallLinks for only the link within each of pairs.
func (c *testCluster) stallPairs(stallCount int, pairs ...[2]uint64) {
	repeatStall(stallCount, func(delay time.Duration) {
		for _, pair := range pairs {
			c.network.SetLinkDelay(c.nodes[pair[0]].address, c.nodes[pair[1]].address, delay)
		}
	})
}

func repeatStall(stallCount int, setDelay func(time.Duration)) {
	for range stallCount {
		setDelay(200 * time.Millisecond)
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

func TestLeadershipLeavesBothEndsOfAStallingLinkOnce(t *testing.T) {
	runClusterTest(t, 5, 83, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		time.Sleep(time.Second)
		pair := [2]uint64{leader, followers[0]}
		c.stallPairs(8, pair)
		successor, _ := c.findRoles()
		if slices.Contains(pair[:], successor) {
			t.Fatalf("node %d leads, expected neither of %v", successor, pair)
		}
		for range 15 {
			c.stallPairs(1, pair)
			c.expectRefusingNodes()
			c.expectLeader(successor)
		}
	})
}

func TestStallsThatFollowTheLeaderDoNotReturnLeadershipToAnyNode(t *testing.T) {
	runClusterTest(t, 5, 86, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		leaders := []uint64{leader}
		time.Sleep(time.Second)
		for range 6 {
			c.stallPairs(8, [2]uint64{leader, followers[0]})
			time.Sleep(stallWindowCount * electionTimeout)
			if successor, _ := c.findRoles(); successor != leader {
				if slices.Contains(leaders, successor) {
					t.Fatalf("node %d leads again after %v", successor, leaders)
				}
				leader, leaders = successor, append(leaders, successor)
			}
		}
		if len(leaders) != 4 {
			t.Errorf("the leaders were %v, expected all but node %d", leaders, followers[0])
		}
	})
}

func TestLeaderStaysIfNoSuccessorAvoidsTheStalls(t *testing.T) {
	runClusterTest(t, 4, 84, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		time.Sleep(time.Second)
		for range 15 {
			c.stallPairs(1, [2]uint64{leader, followers[0]}, [2]uint64{followers[1], followers[2]})
			c.expectLeader(leader)
		}
	})
}

func TestLeaderStaysIfAllLinksOfAFollowerStall(t *testing.T) {
	runClusterTest(t, 5, 85, nil, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		time.Sleep(time.Second)
		for range 15 {
			c.stallLinks(1, followers[0])
			c.expectLeader(leader)
		}
		c.expectRefusingNodes(followers[0])
	})
}

func (c *testCluster) expectLeader(expected uint64) {
	c.t.Helper()
	if leader, _ := c.findRoles(); leader != expected {
		c.t.Fatalf("node %d leads, expected %d", leader, expected)
	}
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
