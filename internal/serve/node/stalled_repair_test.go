package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) restartWithEmptyDisk(id uint64) {
	c.stopNode(id)
	require.NoError(c, c.options[id].FS.RemoveAll(c.options[id].DataDirectory))
	c.startNode(id)
	time.Sleep(3 * startupDuration)
}

// runWithLostPayload runs test on a task whose open epoch has one lost update, and intactCount others.
func runWithLostPayload(t *testing.T, nodeCount uint64, intactCount int, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, nodeCount)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.contributeUpdate(1, 0, 0)
		c.removeFromAllNodes(payloadDirectory)
		for marker := 1; marker <= intactCount; marker++ {
			c.contributeUpdate(uint64(marker), 1, marker)
		}
		test(c)
	})
}

func TestIntactUpdatesOfStalledEpochSurviveLossOfEachDiskInTurn(t *testing.T) {
	const intactCount = 3
	for _, nodeCount := range []uint64{3, 5} {
		runWithLostPayload(t, nodeCount, intactCount, func(c *testCluster) {
			for id := uint64(1); id <= nodeCount; id++ {
				c.restartWithEmptyDisk(id)
				require.NoError(c, c.nodes[id].CheckReady())
				state := c.getCoordinator(id).GetStatus().State
				require.True(c, state == api.StateRepairing, "node %d is %s, expected repairing", id, state)
			}
			c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).GetStatus().StalledEpoch})
			counters := c.nodes[1].ledger.GetView().Counters
			require.True(c, counters.Applied == intactCount && counters.Discarded == 1,
				"the counters are %+v, expected %d applied updates and 1 discarded", counters, intactCount)
		})
	}
}

func TestStalledTaskDoesNotKeepEmptyNodeFromVotingWhileVoterIsDown(t *testing.T) {
	runWithLostPayload(t, 5, 0, func(c *testCluster) {
		c.stopNode(5)
		c.restartWithEmptyDisk(3)
		require.NoError(c, c.nodes[3].CheckReady())
	})
}

func TestOnlyLostMemberCanBeRemovedWhileTaskIsStalled(t *testing.T) {
	const intactCount = 3
	runWithLostPayload(t, 5, intactCount, func(c *testCluster) {
		c.restartWithEmptyDisk(4)
		admin := c.getCoordinator(1)
		require.ErrorContains(c, admin.RemoveLostMember(c.ctx, 5), "stop it first")
		c.stopNode(5)
		time.Sleep(startupDuration)
		require.ErrorContains(c, admin.RemoveMember(c.ctx, 5), "--lost")
		require.NoError(c, admin.RemoveLostMember(c.ctx, 5))
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: admin.GetStatus().StalledEpoch})
		time.Sleep(startupDuration)
		counters, state := c.nodes[1].ledger.GetView().Counters, c.getCoordinator(4).GetStatus().State
		require.True(c, counters.Applied == intactCount && state == "serving", "the counters are %+v, and node 4 is %s", counters, state)
	})
}

func TestArchivedCheckpointSurvivesAMinorityLossAfterRemovalsOfLostMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		group := c.releaseModel()
		expected := c.readServedModel(group)
		c.releaseModel()
		checkpoint := c.listCheckpoints(group)[1]
		for id := uint64(8); id > 3; id-- {
			c.stopNode(id)
			time.Sleep(startupDuration)
			require.NoError(t, c.getCoordinator(1).RemoveLostMember(c.ctx, id))
			time.Sleep(startupDuration)
		}
		c.restartWithEmptyDisk(3)
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoint.Version})
		require.True(t, slices.Equal(c.readServedModel(group), expected), "the rollback serves other values than the checkpoint's")
	})
}
