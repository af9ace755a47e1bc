package node

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// The older task's reserve exceeds the free space, so the younger one cannot store a release of a few kilobytes.
// Its epoch may store that release or defer it, but must not wait for it.
func TestEpochOfSuspendedTaskDoesNotStall(t *testing.T) {
	const maxDuration = 5 * time.Second
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		c.createLargeTask()
		older, younger := c.selectTask("large"), c.addNamedTask("small")
		older.task = require.Value(older.getCoordinator(1).GetTask(c.ctx))
		// A task with an unpublished update keeps its reserve.
		older.contributeDenseUpdate(0, 100_000)
		for marker := range 3 {
			younger.contributeUpdate(1, 0, marker)
		}
		measureFlush := func() time.Duration {
			startTime := time.Now()
			younger.flushEpoch(1)
			return time.Since(startTime)
		}
		require.True(c, measureFlush() < maxDuration, "an epoch stalls before the suspension")
		younger.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"min_release_clients":2}}`)})
		state := older.getCoordinator(1).Catalog.GetLoaded()
		olderEpochBytes := state.GetFootprint().BoundEpochBytes(len(state.Groups), 1)
		for id := range c.nodes {
			c.setFreeBytes(id, older.getCoordinator(id).Capacity.Reserve.GetLedgerBytes()+olderEpochBytes)
			require.True(c, younger.getCoordinator(id).Capacity.Reserve.IsSuspended(), "node %d has not suspended the younger task", id)
		}
		// The first epoch may take longer to detect the shortage.
		younger.flushEpoch(1)
		duration := measureFlush()
		require.True(c, duration < maxDuration,
			"an epoch of the suspended task took %v of simulated time, expected less than %v", duration, maxDuration)
	})
}

// contributeDenseUpdate is contributeUpdate for a task of parameterCount parameters.
func (c *testCluster) contributeDenseUpdate(marker, parameterCount int) {
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, slices.Repeat([]float32{1}, testSignatureSize), tensor.F32)
	builder.AddFloats("w", []int{parameterCount}, slices.Repeat([]float32{0.01}, parameterCount), tensor.F32)
	request := c.prepareUpload(1, 0, marker)
	request.Body = builder.Encode()
	c.sendUpload(1, request)
}

// Each attempt after a restart draws new noise and writes another set of blobs.
func TestReserveCoversEpochWhoseOwnerRestarts(t *testing.T) {
	require.True(t, countUnpublishedAfterRestarts(t, 1) == 0, "the acknowledged update is unpublished after one restart")
	require.True(t, countUnpublishedAfterRestarts(t, 20) == 0, "the acknowledged update is unpublished 5 minutes after the last restart")
}

// countUnpublishedAfterRestarts acknowledges an update on a disk with little more than the reserve,
// and then restarts the only node restartCount times while it stores that epoch's blobs.
func countUnpublishedAfterRestarts(t *testing.T, restartCount int) (unpublishedCount uint64) {
	const parameterCount, clientCount = 50_000, 30
	const modelBytes = 4 * parameterCount
	synctest.Test(t, func(t *testing.T) {
		var diskBytes, activeWriteCount atomic.Int64
		var isLedgerFailing atomic.Bool
		c := newCluster(t, 1)
		options := c.options[1]
		options.Grouping.InitialSeeds = 1
		options.FS = errorfs.Wrap(storetest.SmallDisk{
			FS: options.FS, GetTotalBytes: diskBytes.Load,
		}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, blobDirectory) {
				activeWriteCount.Add(1)
				defer activeWriteCount.Add(-1)
				// The delay lets isStoringEpoch observe the write.
				time.Sleep(200 * time.Millisecond)
			}
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".log") && isLedgerFailing.Load() {
				return syscall.EIO
			}
			return nil
		}))
		c.options[1] = options
		c.formatNodes()
		c.startNodes()
		// At the default epsilon, clientCount updates would not change the model.
		var err error
		c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName,
			encodePrivateTask(parameterCount, &api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}))
		require.NoError(c, err)
		for marker := range clientCount {
			c.contributeDenseUpdate(marker, parameterCount)
		}
		c.closeWindows(1)
		time.Sleep(time.Minute)
		diskBytes.Store(
			storetest.CountFileBytes(options.FS, "/") + c.getCoordinator(1).Capacity.Reserve.GetPublicationBytes() + 2*modelBytes)
		time.Sleep(3 * time.Second)
		c.contributeDenseUpdate(clientCount, parameterCount)

		require.Value(c.getCoordinator(1).Ledger.RequestSeal(c.ctx, 0, false))
		// A write before the election is a compaction.
		isStoringEpoch := func() bool { return activeWriteCount.Load() > 0 && c.nodes[1].ledger.Replica.GetHealth().LeaderID != 0 }
		for range restartCount {
			for deadline := time.Now().Add(startupDuration); !isStoringEpoch() && time.Now().Before(deadline); {
				time.Sleep(50 * time.Millisecond)
			}
			// As in a crash before the commit, the blobs become durable and the publication does not.
			isLedgerFailing.Store(true)
			time.Sleep(5 * time.Second)
			c.stopNode(1)
			isLedgerFailing.Store(false)
			c.startNode(1)
		}
		time.Sleep(5 * time.Minute)
		status := c.getCoordinator(1).GetStatus()
		unpublishedCount = status.AcceptedUpdateCount - status.AppliedUpdateCount

		diskBytes.Store(0)
		require.WaitUntil(c, time.Minute, "every update is published on a large disk", func() bool {
			return c.getCoordinator(1).GetStatus().AppliedUpdateCount == clientCount+1
		})
	})
	return unpublishedCount
}
