package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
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
				expected := c.nodes[id].ledger.GetView().Control.Generation + 1
				c.restartWithEmptyDisk(id)
				require.NoError(c, c.nodes[id].CheckReady())
				generation, state := c.nodes[id].ledger.GetView().Control.Generation, c.getCoordinator(id).GetStatus().State
				require.True(c, generation == expected && state == api.StateRepairing, "node %d is %s in generation %d, expected repairing in %d", id, state, generation, expected)
			}
			c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).GetStatus().StalledEpoch})
			counters := c.nodes[1].ledger.GetView().Counters
			require.True(c, counters.Applied == intactCount && counters.Discarded == 1, "the counters are %+v, expected %d applied updates and 1 discarded", counters, intactCount)
		})
	}
}

func TestStalledTaskDoesNotKeepEmptyNodeFromVotingWhileVoterIsDown(t *testing.T) {
	runWithLostPayload(t, 5, 0, func(c *testCluster) {
		c.stopNode(5)
		c.restartWithEmptyDisk(3)
		require.NoError(xfail.Mark(c), c.nodes[3].CheckReady())
	})
}

func TestFenceOfDiskWaitsUntilEveryVoterForgetsItsSteps(t *testing.T) {
	for _, stoppedID := range []uint64{2, 3} {
		runWithCluster(t, func(c *testCluster) {
			c.createTask("w")
			c.stopNode(stoppedID)
			time.Sleep(startupDuration)
			epochs, expected := c.getCoordinator(1).Epochs, c.nodes[1].ledger.GetView().Control.Generation
			require.ErrorContains(c, epochs.FencePreviousDisk(c.ctx), "ForgetSteps")
			generation := c.nodes[1].ledger.GetView().Control.Generation
			require.True(c, generation == expected, "the generation is %d while node %d is down, expected %d", generation, stoppedID, expected)
			c.startNode(stoppedID)
			time.Sleep(startupDuration)
			require.NoError(c, epochs.FencePreviousDisk(c.ctx))
		})
	}
}
