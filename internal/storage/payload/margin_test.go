package payload

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func TestPayloadsRegainThirdCopyAfterShortAbsence(t *testing.T) {
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		c.CrashNodes(3)
		c.replicatePayloads(1, 8)
		time.Sleep(1500 * time.Millisecond)
		c.StartNodes(3)
		time.Sleep(time.Minute)
		// A lost disk and a flipped bit remove the other two copies.
		missingCount := 0
		for _, key := range c.keys {
			replies := c.fetchLocal(key)
			require.True(t, len(replies[0]) > 0 && len(replies[1]) > 0, "node 1 or 2 lacks an acknowledged payload")
			if len(replies[2]) == 0 {
				missingCount++
			}
		}
		require.True(t, missingCount == 0, "node 3 lacks %d of %d payloads", missingCount, len(c.keys))
	})
}

func TestUncachedPayloadsRegainMarginAfterFailedSyncs(t *testing.T) {
	for _, nodeCount := range []uint64{3, 5, 7} {
		runWithCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
			ingress := c.Nodes[1].Store
			c.Nodes[nodeCount].Disk.FailOperations(errorfs.OpFileSyncData)
			c.replicatePayloads(1, 8)
			ingress.cache.dropPayloads(func(Key) bool { return true })
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.NoError(t, ingress.WaitForMargin(ctx))
			c.Nodes[nodeCount].Disk.SetFault(nil)
			time.Sleep(2 * repairBackoff)
			c.expectSurvivalOfLosses(len(c.Voters)/2 + 1)
		})
	}
}

// The sender drops the fragments that are queued behind maxRequestsInFlight requests once their payloads are durable.
func TestWaitForMarginCoversFragmentsThatSenderDropped(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		delaySyncs(c.Nodes[3].Disk, 2*time.Second)
		c.replicatePayloads(1, 4*maxRequestsInFlight)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := c.Nodes[1].Store.WaitForMargin(ctx)
		require.True(t, errors.Is(err, context.DeadlineExceeded),
			"WaitForMargin returned %v before the first sync of node 3, expected a timeout", err)
		c.Nodes[3].Disk.SetFault(nil)
		require.NoError(t, c.Nodes[1].Store.WaitForMargin(t.Context()))
		c.expectSurvivalOfLosses(2)
	})
}

func TestDeletedPayloadsAreNotRepaired(t *testing.T) {
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		c.CrashNodes(3)
		require.NoError(t, errors.Join(c.tryReplicate(1, 1), c.tryReplicate(1, 2), c.tryReplicate(1, 2)))
		c.Nodes[1].Store.Collect(1)
		c.Nodes[1].Store.Delete(c.keys[1:2])
		c.StartNodes(3)
		time.Sleep(time.Minute)
		for index, expected := range []bool{false, false, true} {
			isStored := len(c.fetchLocal(c.keys[index])[2]) > 0
			require.True(t, isStored == expected, "presence of payload %d on node 3 is %t, expected %t", index, isStored, expected)
		}
	})
}

func TestRepairWaitsAfterDeliveryToUndetectedStoppedNode(t *testing.T) {
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		const maxAttemptCount = 100
		c.CrashNodes(3)
		require.NoError(t, c.tryReplicate(1, 1))
		var attemptCount atomic.Int64
		margins := c.Nodes[1].Store.margins
		margins.mutex.Lock()
		margins.isReachable = func(uint64) bool { return attemptCount.Add(1) < maxAttemptCount }
		margins.mutex.Unlock()
		time.Sleep(4 * repairInterval)
		count := attemptCount.Load()
		require.True(t, count > 0 && count <= 5, "the ingress made %d attempts in 4 repair intervals, expected 1 to 5", count)
	})
}

func TestResumedRepairsRestoreMargin(t *testing.T) {
	for _, nodeCount := range []uint64{3, 5, 7} {
		runWithCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
			c.CrashNodes(nodeCount)
			c.replicatePayloads(1, 8)
			c.CrashNodes(1)
			c.StartNodes(1)
			time.Sleep(time.Second)
			c.Nodes[1].Store.ResumeRepairs(t.Context(), c.keys, c.Voters)
			c.StartNodes(nodeCount)
			time.Sleep(time.Minute)
			c.expectSurvivalOfLosses(len(c.Voters)/2 + 1)
		})
	}
}

func TestResumeRepairsRetriesWhileAllHoldersAreDown(t *testing.T) {
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		c.Nodes[1].Disk.FailOperations(errorfs.OpFileSyncData)
		c.replicatePayloads(1, 8)
		c.CrashNodes(c.Voters...)
		c.Nodes[1].Disk.SetFault(nil)
		c.StartNodes(1)
		go c.Nodes[1].Store.ResumeRepairs(t.Context(), c.keys, c.Voters)
		time.Sleep(time.Minute)
		c.StartNodes(2, 3)
		time.Sleep(time.Minute)
		c.expectSurvivalOfLosses(2)
	})
}

// Faults on all three nodes exceed the redundancy. The payload must then be reported as lost, and only once every node has answered.
func TestPayloadIsReportedLostAfterFaultsOnAllThreeNodes(t *testing.T) {
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		c.CrashNodes(3)
		c.replicatePayloads(1, 1)
		time.Sleep(time.Minute)
		c.CrashNodes(1, 2)
		c.Nodes[1].Disk = storetest.NewDisk()
		c.Nodes[2].Disk.FlipBit(t, generatePayload(0), 0)
		c.StartNodes(1, 2)
		time.Sleep(time.Second)
		require.ErrorContains(t, c.Nodes[1].Store.ConfirmLoss(t.Context(), c.keys, c.Voters), "node 3 may hold a missing payload")
		c.StartNodes(3)
		time.Sleep(time.Second)
		missing := c.readPayloads(3)
		require.True(t, len(missing) == 1, "the payloads %v are unreadable, expected one", missing)
		require.NoError(t, c.Nodes[3].Store.ConfirmLoss(t.Context(), c.keys, c.Voters))
	})
}
