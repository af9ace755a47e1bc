package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// selectFollower returns the leader and another node.
func (c *testCluster) selectFollower() (leaderID, followerID uint64) {
	leaderID = c.getCoordinator(1).GetStatus().LeaderID
	return leaderID, leaderID%testNodeCount + 1
}

// holdIncomingTraffic delays all that the node id receives until the network heals.
func (c *testCluster) holdIncomingTraffic(id uint64) {
	c.network.PartitionOneWay([]string{"host1", "host2", "host3"}, []string{fmt.Sprint("host", id)})
}

// reportDuringBlock sends a report to a follower that learns of the client's block only after lag. The block ends meanwhile.
func (c *testCluster) reportDuringBlock(lag time.Duration) error {
	leaderID, followerID := c.selectFollower()
	report, result := buildReport(c.checkInEvaluator(0)), make(chan error, 1)
	synctest.Wait()
	c.holdIncomingTraffic(followerID)
	require.NoError(c, c.getCoordinator(leaderID).SetClientBlocked(c.ctx, formatEvaluatorID(0), true))
	go func() { result <- c.getCoordinator(followerID).ReportEvaluation(c.ctx, formatEvaluatorID(0), report) }()
	time.Sleep(10 * time.Millisecond)
	require.NoError(c, c.getCoordinator(leaderID).SetClientBlocked(c.ctx, formatEvaluatorID(0), false))
	time.Sleep(lag)
	c.network.Heal()
	return <-result
}

func TestReportWithOneCopyIsRefusedByBlock(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.openTrial()
		c.expectCode(c.reportDuringBlock(0), api.CodeClientBlocked)
		c.expectReportCount(group, 0)
	})
}

func TestReportWhoseSecondCopyFollowsUnblockIsNotRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.openTrial()
		err := c.reportDuringBlock(750 * time.Millisecond)
		expectUnknownOutcome(t, err)
		c.expectReportCount(group, 1)
	})
}
