package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// lostKeyCount exceeds the number of entries that the membership changes of divergeNodeAndMovePeers append.
const lostKeyCount = 100

// divergeNodeAndMovePeers isolates a node with lostKeyCount entries that a rollback removes from the majority,
// and moves both its peers to new addresses with empty disks. The node is still isolated on return.
func (c *testCluster) divergeNodeAndMovePeers() (divergedID uint64, peerIDs []uint64) {
	divergedID, peerIDs = c.findRoles()
	image := c.copyDisk(peerIDs[0])
	c.crashNodes(peerIDs[1])
	c.writeKeys(divergedID, lostKeyCount)
	c.network.Isolate(c.nodes[divergedID].address)
	c.rollBackNode(peerIDs[0], image)
	c.startNodes(peerIDs[1])
	c.restartTrustingDisks(peerIDs...)
	c.acknowledged = nil // The operator has trusted an older image.
	c.writeKeys(peerIDs[0], 1)

	// A replacement needs a majority without the replaced node.
	c.addVoter(peerIDs[0], 4)
	c.addVoter(peerIDs[0], 5)
	for _, nodeID := range peerIDs {
		c.crashNodes(nodeID)
		c.writeKeys(4, 1)
		require.NoError(c.t, c.nodes[4].ReplaceMember(c.newContext(waitTimeout), nodeID, c.addMachine(nodeID, fmt.Sprint("spare", nodeID))))
		c.startNodes(nodeID)
		c.waitForState(nodeID, StateServing)
	}
	c.removeVoter(peerIDs[0], 4)
	c.removeVoter(peerIDs[0], 5)
	c.writeKeys(peerIDs[0], 1)
	time.Sleep(recoveryGrace) // Pending polls, which carry a membership with nodes 4 and 5, time out.
	require.True(c.t, c.nodes[peerIDs[0]].GetStatus().AppliedIndex < c.nodes[divergedID].GetStatus().AppliedIndex,
		"the majority has passed the applied index of the diverged node")
	return divergedID, peerIDs
}

// The node believes no unknown address, so it finds its peers only through a current configuration.
func TestDivergedNodeStopsAfterAllPeersMoved(t *testing.T) {
	runClusterTest(t, 3, 70, nil, func(t *testing.T, c *testCluster) {
		divergedID, _ := c.divergeNodeAndMovePeers()
		c.network.Heal()
		require.True(t, c.nodes[divergedID].WaitForRead(c.newContext(waitTimeout)) != nil, "the diverged node accepted a read")
		c.crashNodes(divergedID)
		c.startNodes(divergedID)
		c.requireDivergedStoreKept(divergedID)
	})
}

func TestDivergedNodeStopsOnceMovedPeersPassItsIndex(t *testing.T) {
	runClusterTest(t, 3, 70, nil, func(_ *testing.T, c *testCluster) {
		divergedID, peerIDs := c.divergeNodeAndMovePeers()
		c.network.Heal()
		c.writeKeys(peerIDs[0], lostKeyCount)
		c.crashNodes(divergedID)
		c.startNodes(divergedID)
		c.requireDivergedStoreKept(divergedID)
	})
}
