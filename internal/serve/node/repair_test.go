package node

import (
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRestartedMemberIsUnavailableUntilEarlierUpdatesArePublished(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		getReason := func() string {
			time.Sleep(startupDuration)
			members := c.getCoordinator(1).GetStatus().Members
			c.nodes[1].ProbeMembers(c.ctx, members)
			return members[1].UnavailableReason
		}
		c.contributeUpdate(1, 0, 0)
		c.stopNode(2)
		require.NoError(c, c.options[2].FS.RemoveAll("/data/"+payloadDirectory))
		c.startNode(2)
		reason := getReason()
		require.True(c, strings.Contains(reason, "not published"), "the reason is %q, expected the unpublished update", reason)
		require.NoError(c, c.nodes[2].CheckReady())
		c.flushEpoch(1)
		reason = getReason()
		require.True(c, reason == "", "the reason is %q after the publication, expected none", reason)
	})
}

func TestNodeWithoutItsPayloadsDoesNotReportServing(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.contributeUpdate(1, 0, 0)
		c.stopNode(2)
		require.NoError(c, c.options[2].FS.RemoveAll("/data/"+payloadDirectory))
		c.startNode(2)
		time.Sleep(startupDuration)
		status := c.getCoordinator(2).GetStatus()
		require.True(c, status.State != "serving" || status.AppliedUpdateCount == 1, "the node is serving, and the update is unpublished")
		require.True(c, status.State == "repairing", "the state is %q before the publication, expected repairing", status.State)
		c.contributeUpdate(2, 0, 1)
		c.flushEpoch(1)
		time.Sleep(startupDuration)
		status = c.getCoordinator(2).GetStatus()
		require.True(c, status.State == "serving", "the state is %q after the publication, expected serving", status.State)
	})
}
