package node

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

// deleteBuffer deletes a group's buffer of one update, or in a private task its open window's sum.
func (c *testCluster) deleteBuffer() (group uint64, restoreBlob func()) {
	group = c.contributeUpdate(1, 0, 0).Group
	return group, c.deleteGroupBuffer(group)
}

func (c *testCluster) deleteGroupBuffer(group uint64) (restoreBlob func()) {
	// Only the blobs of earlier versions can be collected.
	for range 4 {
		c.flushEpoch(1)
	}
	for _, vector := range c.getCoordinator(1).Ledger.GetView().FindSeed(group).Vectors {
		if vector.Name == engine.BufferedSum || vector.Name == aggregator.OpenSum {
			restoreBlob = c.deleteLiveBlob(vector.Digest)
		}
	}
	return restoreBlob
}

// stallByLostBuffer calls deleteBuffer, and returns the epoch that the group's next update stalls.
func (c *testCluster) stallByLostBuffer() (group, epoch uint64, restoreBlob func()) {
	group, restoreBlob = c.deleteBuffer()
	c.contributeUpdate(1, 0, 1)
	require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
	return group, c.getCoordinator(1).Ledger.GetView().Control.Sealed.Epoch, restoreBlob
}

// The stopped voter may hold the last copy, and here a copy returns.
func TestDiscardIsRefusedWhileVoterIsDown(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, epoch, restoreBlob := c.stallByLostBuffer()
		c.stopNode(3)
		time.Sleep(startupDuration)
		err := c.tryOperation(api.Operation{Type: api.EventDiscard, Version: epoch})
		c.expectCode(err, api.CodeOperationRejected)
		require.ErrorContains(c, err, "nodes [3] do not answer")
		restoreBlob()
		c.startNode(3)
		time.Sleep(startupDuration)
		c.flushEpoch(1)
		c.expectMarkers(1, group, 0, 1)
		c.expectDiscardEvidence()
	})
}

func TestDiscardPrecedesPendingRollback(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		// The group's first release adds a checkpoint.
		for marker := range 8 {
			c.contributeUpdate(1, 0, 3+marker)
		}
		c.flushEpoch(1)
		group, epoch, _ := c.stallByLostBuffer()
		checkpoints := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Checkpoints
		require.True(c, len(checkpoints) > 0, "group %d has no checkpoint", group)
		c.contributeUpdate(1, 0, 2)
		rollbackResult := make(chan error, 1)
		go func() {
			_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{
				Type: api.EventRollback, Group: group, Version: checkpoints[len(checkpoints)-1].Version,
			})
			rollbackResult <- err
		}()
		time.Sleep(time.Second)
		discard := c.applyOperation(api.Operation{Type: api.EventDiscard, Version: epoch})
		require.NoError(c, <-rollbackResult)
		events := require.Value(c.getCoordinator(1).ListEvents(c.ctx, api.EventQuery{After: discard.Sequence, Limit: 1})).Events
		require.True(c, events[0].Type == api.EventRollback && events[0].Version > epoch,
			"%+v follows the discard of epoch %d", events[0], epoch)
		c.contributeUpdate(1, 0, 11)
		c.flushEpoch(1)
		c.expectMarkers(1, group, 11)
	})
}

// Without a checkpoint, no rollback can replace the buffer.
func TestLostBufferWithoutCheckpointStallsOnlyOneEpoch(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, epoch, _ := c.stallByLostBuffer()
		checkpointCount := len(c.getCoordinator(1).Ledger.GetView().FindSeed(group).Checkpoints)
		require.True(c, checkpointCount == 0, "group %d has %d checkpoints, expected 0", group, checkpointCount)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: epoch})
		c.contributeUpdate(1, 0, 2)
		require.NoError(c, c.tryFlush(api.FlushRequest{}))
		c.expectMarkers(1, group, 1, 2)
		c.expectRemovalOfBuffer()
		for marker := range 8 {
			c.contributeUpdate(1, 0, 3+marker)
		}
		c.flushEpoch(1)
		releasedCount := c.getCoordinator(1).Ledger.GetView().FindSeed(group).ReleasedUpdateCount
		require.True(c, releasedCount == 10, "group %d has released %d updates, expected 10", group, releasedCount)
	})
}

func (c *testCluster) expectDiscardEvidence(expected ...string) {
	c.Helper()
	var actual []string
	for _, event := range require.Value(c.getCoordinator(1).ListEvents(c.ctx, api.EventQuery{Limit: 100})).Events {
		if event.Type == api.EventDiscard {
			actual = append(actual, string(event.Evidence))
		}
	}
	require.True(c, slices.Equal(actual, expected), "the discard events have the evidence %v, expected %v", actual, expected)
}

// expectRemovalOfBuffer expects the events of one discard after deleteBuffer.
func (c *testCluster) expectRemovalOfBuffer() {
	c.Helper()
	c.expectDiscardEvidence(`{"lost_units":["buffer"],"removed_update_count":1}`, `{"discarded_update_count":0}`)
}

// corruptBlobCopies flips a bit in every whole copy of data on the stopped nodes. Unlike deleteLiveBlob, that outlasts a restart.
func (c *testCluster) corruptBlobCopies(data []byte) {
	// Short data also occurs within other blobs. In a record, only two checksums separate it from its digest.
	const checksumBytes = 16
	digest := blob.ComputeDigest(data)
	for _, options := range c.options {
		disk, directory := options.FS.(*vfs.MemFS), options.getPath(blobDirectory)
		for _, name := range require.Value(disk.List(directory)) {
			content := require.Value(disk.UnsafeGetFileDataBuffer(disk.PathJoin(directory, name)))
			for _, suffix := range bytes.Split(content, digest[:])[1:] {
				if body := suffix[min(checksumBytes, len(suffix)):]; bytes.HasPrefix(body, data) {
					body[len(data)/2] ^= 1
				}
			}
		}
	}
}

// restartWithoutBlob restarts every node, so that none has the corrupted blob in memory.
func (c *testCluster) restartWithoutBlob(digest []byte) {
	data := require.Value(c.getCoordinator(1).Catalog.ReadBlob(c.ctx, digest))
	c.stopNodes()
	c.corruptBlobCopies(data)
	c.startNodes()
}

func (c *testCluster) discardNextEpoch() error {
	return c.tryOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1})
}

func TestPrivateWindowsEndAfterDiscardOfLostSum(t *testing.T) {
	runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		_, epoch, _ := c.stallByLostBuffer()
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: epoch})
		c.closeWindows(1)
		require.NoError(c, c.tryFlush(api.FlushRequest{AdvanceSeconds: testWindowSeconds}))
		c.expectRemovalOfBuffer()
	})
}

// No update follows the loss, so no epoch stalls.
func TestLostSumOfClosedWindowRaisesAlarmUntilDiscard(t *testing.T) {
	runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		c.deleteBuffer()
		require.NoError(c, c.tryFlush(api.FlushRequest{AdvanceSeconds: testWindowSeconds}))
		require.NoError(c, c.tryFlush(api.FlushRequest{}))
		require.True(c, c.hasAlarmWithText("is unreleased"), "no alarm names the unreleased window")
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1})
		c.flushEpoch(1)
		require.NoError(c, c.tryFlush(api.FlushRequest{AdvanceSeconds: testWindowSeconds}))
		require.True(c, !c.hasAlarmWithText("is unreleased"), "the alarm remains after the discard")
		c.expectRemovalOfBuffer()
	})
}

func (c *testCluster) hasAlarmWithText(text string) bool {
	// The node decodes a published catalog in the background.
	time.Sleep(time.Second)
	return slices.ContainsFunc(c.getCoordinator(1).GetStatus().Alarms, func(alarm string) bool { return strings.Contains(alarm, text) })
}

func TestRepeatedDiscardHasOneEvent(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		_, epoch, _ := c.stallByLostBuffer()
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- c.tryOperation(api.Operation{Type: api.EventDiscard, Version: epoch}) }()
		}
		for range cap(results) {
			require.NoError(c, <-results)
		}
		c.expectRemovalOfBuffer()
	})
}

// No epoch stalls, so the one that the operator names may be published first.
func TestDiscardRemovesLostBufferOfIdleGroup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group, _ := c.deleteBuffer()
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version})
		c.flushEpoch(1)
		c.expectRemovalOfBuffer()
		c.expectMarkers(1, group)
	})
}
