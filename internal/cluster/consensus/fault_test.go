package consensus

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const extraNodeID = 9

var faultSeedCount = flag.Uint64("fault-seeds", 6, "number of seeds for TestRandomFaults")

// TestRandomFaults runs a seeded schedule of faults under load. The seed is in
// the subtest's name; goroutine order and Raft's timeouts are not seeded.
func TestRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runClusterTest(t, 3+int(seed%4), seed, useSmallLog, func(t *testing.T, c *testCluster) {
				stopLoad := c.startLoad(3, 30*time.Millisecond)
				for range 4 {
					c.runFaultRound()
				}
				c.rollBackWithSilentPeers()
				stopLoad()
				c.waitForConvergence()
				if count := len(c.listAcknowledged()); count < 20 {
					t.Fatalf("only %d writes were acknowledged", count)
				}
			})
		})
	}
}

// runFaultRound injects faults that keep disks intact, copies of the cluster and the addition or removal of a node.
// It loses the data of at most one node among them, and then waits until every node is a voter again.
func (c *testCluster) runFaultRound() {
	founderCount := uint64(len(c.nodes))
	if c.nodes[extraNodeID] != nil {
		founderCount--
	}
	drawNodeID := func() uint64 { return 1 + c.random.Uint64N(founderCount) }
	targetID := drawNodeID()
	image := c.copyDisk(targetID)
	raftIDs := map[uint64]uint64{}
	for nodeID, node := range c.nodes {
		raftIDs[nodeID] = node.getRaftID()
	}
	const stepCount = 8
	dataLossStep, copyStep, changeStep := c.random.IntN(stepCount+2), c.random.IntN(stepCount+2), c.random.IntN(stepCount+2)
	finishChange := func() {}
	for step := range stepCount {
		if step == copyStep {
			defer c.startCopies(c.listRunning()[c.random.IntN(len(c.nodes)):]...)()
		}
		if step == changeStep {
			finishChange = c.beginMembershipChange(drawNodeID())
		}
		switch nodeID := drawNodeID(); {
		case step == dataLossStep && c.random.IntN(2) == 0:
			c.wipeNodes(targetID)
		case step == dataLossStep:
			c.rollBackNode(targetID, image)
		default:
			c.injectFault(nodeID, drawNodeID())
		}
		time.Sleep(time.Duration(c.random.Int64N(int64(time.Second))))
	}
	c.healFaults()
	finishChange()
	for nodeID := range c.nodes {
		c.waitUntil("the node acknowledges as a voter", func() bool {
			return c.tryWrite(c.nodes[nodeID].Replica, time.Second) == nil && c.nodes[nodeID].GetStatus().State == StateServing
		})
	}
	for nodeID, raftID := range raftIDs {
		if nodeID != extraNodeID && c.nodes[nodeID].getRaftID() != raftID && (nodeID != targetID || dataLossStep >= stepCount) {
			c.t.Fatalf("node %d discarded an intact disk", nodeID)
		}
	}
}

// rollBackWithSilentPeers commits on a bare majority, and rolls back one node of it. That node then restarts
// with those that missed the entries, and as few others as make a majority. The random steps almost never do that.
func (c *testCluster) rollBackWithSilentPeers() {
	nodeIDs := c.listRunning()
	c.random.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
	minorityCount := (len(nodeIDs) - 1) / 2
	targetID, image, majorityCount := nodeIDs[0], c.copyDisk(nodeIDs[0]), len(nodeIDs)-minorityCount
	c.crashNodes(nodeIDs[1 : 1+minorityCount]...)
	c.waitUntil("a bare majority acknowledges", func() bool { return c.tryWrite(c.nodes[targetID].Replica, time.Second) == nil })
	c.crashNodes(c.listRunning()...)
	c.nodes[targetID].disk = image
	c.startNodes(nodeIDs[:majorityCount]...)
	time.Sleep(3 * recoveryGrace)
	c.startNodes(nodeIDs[majorityCount:]...)
	c.waitUntil("every node serves", func() bool {
		return !slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool { return c.nodes[nodeID].GetStatus().State != StateServing })
	})
}

// beginMembershipChange starts to add the extra node, or to remove it if it exists. finish repeats the request until it has taken effect.
func (c *testCluster) beginMembershipChange(throughNodeID uint64) (finish func()) {
	isAddition := c.nodes[extraNodeID] == nil
	if isAddition {
		c.addMachine(extraNodeID, "extra")
		c.startNodes(extraNodeID)
	}
	change := func(replica *Replica, ctx context.Context) error {
		if isAddition {
			return replica.AddMember(ctx, extraNodeID, "extra")
		}
		if err := replica.RemoveMember(ctx, extraNodeID); err != nil && !strings.Contains(err.Error(), "is not a member of the cluster") {
			return err
		}
		return nil
	}
	var firstAttempt sync.WaitGroup
	replica, ctx := c.nodes[throughNodeID].Replica, c.newContext(2*recoveryGrace)
	firstAttempt.Go(func() { _ = change(replica, ctx) })
	return func() {
		firstAttempt.Wait()
		c.waitUntil("the members have changed", func() bool {
			return change(c.nodes[throughNodeID].Replica, c.newContext(recoveryGrace)) == nil
		})
		if !isAddition {
			c.waitForState(extraNodeID, StateRemoved)
			c.crashNodes(extraNodeID)
			delete(c.nodes, extraNodeID)
		}
	}
}

func (c *testCluster) injectFault(nodeID, otherID uint64) {
	switch c.random.IntN(8) {
	case 0:
		c.crashNodes(nodeID)
		c.startNodes(nodeID)
	case 1:
		all := c.listRunning()
		c.crashNodes(all...)
		c.startNodes(all...)
	case 2:
		c.network.Isolate(c.nodes[nodeID].address)
	case 3:
		c.network.PartitionOneWay(c.listAddresses(nodeID), c.listAddresses(otherID))
	case 4:
		c.network.ResetConnections(c.nodes[nodeID].address)
	case 5:
		c.nodes[nodeID].setDiskFault(failWrites)
	case 6:
		_ = c.nodes[nodeID].TransferLeadership(c.newContext(time.Second))
	default:
		c.healFaults()
	}
}

func (c *testCluster) healFaults() {
	c.network.Heal()
	for _, node := range c.nodes {
		node.diskFault.Store(nil)
	}
}
