package node

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

func TestPayloadRegainsThirdCopyAfterRestartOfIngress(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.stopNode(3)
		time.Sleep(startupDuration)
		c.contributeUpdate(1, 0, 0)
		c.stopNode(1)
		c.startNode(1)
		c.startNode(3)
		time.Sleep(2 * startupDuration)

		c.stopNodes()
		for _, id := range []uint64{1, 2} {
			require.NoError(c, c.options[id].FS.RemoveAll("/data/"+payloadDirectory))
		}
		c.startNodes()
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		c.ctx = ctx
		c.flushEpoch(1)
		count := c.getCoordinator(1).GetStatus().AppliedUpdateCount
		require.True(c, count == 1, "%d updates are applied, expected 1", count)
	})
}

func TestProbeNamesNodeThatLacksFragments(t *testing.T) {
	const syncDelay, expected = 7500 * time.Millisecond, "nodes [3] lack payload fragments"
	t.Run("from the ingress", func(t *testing.T) { checkProbeWithSlowNode(t, 1, syncDelay, expected) })
	t.Run("from another node", func(t *testing.T) { checkProbeWithSlowNode(t, 2, syncDelay, expected) })
}

func TestProbeWaitsForFragmentsOfSaturatedNode(t *testing.T) {
	checkProbeWithSlowNode(t, 2, 6500*time.Millisecond, "")
}

func checkProbeWithSlowNode(t *testing.T, probingNodeID uint64, syncDelay time.Duration, expectedReason string) {
	runWithCluster(t, func(c *testCluster) {
		var isSlow atomic.Bool
		options := c.options[3]
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSlow.Load() && operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, payloadDirectory) {
				time.Sleep(syncDelay)
			}
			return nil
		}))
		c.options[3] = options
		c.stopNode(3)
		c.startNode(3)
		time.Sleep(startupDuration)
		getIngressReason := func() string {
			members := c.getCoordinator(probingNodeID).GetStatus().Members
			c.nodes[probingNodeID].ProbeMembers(c.ctx, members)
			return members[0].UnavailableReason
		}
		isSlow.Store(true)
		c.contributeUpdate(1, 0, 0)
		reason := getIngressReason()
		isSlow.Store(false)
		require.True(c, strings.Contains(reason, expectedReason) && (reason == "") == (expectedReason == ""),
			"the reason is %q, expected %q", reason, expectedReason)
		time.Sleep(syncDelay)
		reason = getIngressReason()
		require.True(c, reason == "", "the reason is %q after the sync of node 3, expected none", reason)
	})
}
