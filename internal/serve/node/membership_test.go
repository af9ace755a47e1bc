package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestNodeRefusesToRemoveItself(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.expectCode(c.getCoordinator(3).RemoveMember(c.ctx, 3), api.CodeUnavailable)
		require.NoError(c, c.getCoordinator(1).RemoveMember(c.ctx, 3))
	})
}

// Each attempt publishes two epochs before it fetches the blobs.
func TestFailingMembershipChangesPublishFewEpochs(t *testing.T) {
	const duration, maxEpochCount = time.Minute, 50
	changes := map[string]func(c *smallDiskCluster, leader, failing, other uint64){
		"promotion": func(c *smallDiskCluster, _, failing, _ uint64) {
			c.stopNode(failing)
			options := c.options[failing]
			options.Registerer = nil
			c.options[failing] = options
			require.NoError(c, options.FS.RemoveAll(options.DataDirectory))
			c.startNode(failing)
			time.Sleep(duration)
			state := c.getCoordinator(failing).GetStatus().State
			require.True(c, state == api.StateRepairing, "the node without its blobs is %s, expected repairing", state)
		},
		"removal": func(c *smallDiskCluster, leader, _, other uint64) {
			c.stopNode(other)
			ctx, cancel := context.WithTimeout(c.ctx, duration)
			defer cancel()
			require.ErrorContains(c, c.getCoordinator(leader).RemoveMember(ctx, other), "no majority holds every blob")
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			runWithSmallDisks(t, func(c *smallDiskCluster) {
				leader, failing, other := c.listNodes()
				c.areBlobsFailing[failing].Store(true)
				c.contributeUpdate(leader, 0, 0)
				c.flushEpoch(leader)
				version := c.getCoordinator(leader).GetStatus().Version
				change(c, leader, failing, other)
				if epochCount := c.getCoordinator(leader).GetStatus().Version - version; epochCount > maxEpochCount {
					c.Errorf("%d epochs were published in %s, expected at most %d", epochCount, duration, maxEpochCount)
				}
			})
		})
	}
}

func TestRepeatedRemovalWaitsUntilNoDataDependsOnRemovedNode(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, blocked, removed := c.listNodes()
		c.areBlobsBlocked[blocked].Store(true)
		c.contributeUpdate(leader, 0, 0)
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		defer cancel()
		require.ErrorIs(c, c.getCoordinator(leader).RemoveMember(ctx, removed), context.DeadlineExceeded)
		require.True(c, len(c.getCoordinator(leader).GetStatus().Members) == 2, "the removal was not committed")

		time.AfterFunc(5*time.Second, func() { c.areBlobsBlocked[blocked].Store(false) })
		require.ErrorContains(c, c.getCoordinator(blocked).RemoveMember(c.ctx, removed), "is not a member")
		appliedCount := c.getCoordinator(blocked).GetStatus().AppliedUpdateCount
		require.True(c, appliedCount == 1, "%d updates are published after the reply, expected 1", appliedCount)
	})
}

func TestRepeatedRemovalFailsUnlessMajorityHoldsEveryBlob(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, failing, other := c.listNodes()
		// An absent node ID has the same state as one whose removal was interrupted after its flush.
		const removedNodeID = 4
		c.areBlobsFailing[failing].Store(true)
		c.contributeUpdate(leader, 0, 0)
		c.flushEpoch(leader)
		c.stopNode(other)
		require.ErrorContains(c, c.getCoordinator(leader).RemoveMember(c.ctx, removedNodeID), "no majority holds every blob")
	})
}
