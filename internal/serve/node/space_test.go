package node

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// smallDiskCluster has disks of unlimited size until setFreeBytes is called.
type smallDiskCluster struct {
	*testCluster
	diskBytes [testNodeCount + 1]atomic.Int64
	// These apply to the writes of a node's blob store.
	areBlobsFailing, areBlobsBlocked [testNodeCount + 1]atomic.Bool
	uploadCount                      uint64
}

func runWithSmallDisks(t *testing.T, test func(*smallDiskCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &smallDiskCluster{testCluster: newCluster(t, testNodeCount)}
		for id, options := range c.options {
			options.FS = errorfs.Wrap(storetest.SmallDisk{
				FS: options.FS, GetTotalBytes: c.diskBytes[id].Load,
			}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpFileWrite || !strings.Contains(operation.Path, blobDirectory) {
					return nil
				}
				for c.areBlobsBlocked[id].Load() {
					time.Sleep(time.Second)
				}
				if c.areBlobsFailing[id].Load() {
					return syscall.EIO
				}
				return nil
			}))
			options.Registerer = prometheus.NewRegistry()
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		time.Sleep(2 * time.Second)
		test(c)
	})
}

// setFreeBytes returns once all nodes know of the change.
func (c *smallDiskCluster) setFreeBytes(nodeID uint64, freeBytes int64) {
	c.diskBytes[nodeID].Store(storetest.CountFileBytes(c.options[nodeID].FS, "/") + freeBytes)
	time.Sleep(3 * time.Second)
}

// tryUpload sends request as a new update.
func (c *smallDiskCluster) tryUpload(nodeID uint64, request api.UploadRequest) error {
	c.uploadCount++
	request.Sequence = c.uploadCount
	_, err := c.getCoordinator(nodeID).Upload(c.ctx, request)
	return err
}

// readMetric returns the first series of a gauge or a counter. Of the storage metrics, that is the blob store's.
func (c *smallDiskCluster) readMetric(nodeID uint64, name string) float64 {
	for _, family := range require.Value(c.options[nodeID].Registerer.(*prometheus.Registry).Gather()) {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	c.Fatalf("node %d has no metric %s", nodeID, name)
	return 0
}

func TestUploadsThatFillTheDisksArePublishedAndFreed(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const payloadBytes, maxUploadCount = 64 << 10, 1000
		for id := range c.nodes {
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetPublicationBytes()+payloadBytes)
		}
		request := c.prepareUpload(1, 0, 0)
		for c.tryUpload(1, request) == nil {
			if c.uploadCount == maxUploadCount {
				c.Fatalf("%d uploads were stored in %d bytes", maxUploadCount, payloadBytes)
			}
		}
		c.flushEpoch(1)
		if status := c.getCoordinator(1).GetStatus(); status.AppliedUpdateCount != c.uploadCount-1 || c.uploadCount < 2 {
			c.Errorf("%d updates are applied, expected the %d acknowledged", status.AppliedUpdateCount, c.uploadCount-1)
		}
		time.Sleep(time.Second)
		require.NoError(c, c.tryUpload(1, request))
	})
}

func TestNodeWithFullDiskFreesPublishedPayloadsAndStarts(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, full, _ := c.listNodes()
		request := c.prepareUpload(full, 0, 0)
		for range 200 {
			require.NoError(c, c.tryUpload(full, request))
		}
		c.stopNode(full)
		c.flushEpoch(leader)
		c.flushEpoch(leader)
		c.setFreeBytes(full, 0)
		c.configureNode(full, func(options *Options) { options.Registerer = nil })
		c.startNode(full)
		if state := c.getCoordinator(full).GetStatus().State; state != consensus.StateRecovering {
			c.Fatalf("the node is %s on a full disk", state)
		}
		time.Sleep(startupDuration)
		// The node answers clients, but lacks the space to restore the blobs that it missed.
		require.NoError(c, c.nodes[full].CheckReady())
		if status := c.getCoordinator(full).GetStatus(); status.State != api.StateRepairing || status.AppliedUpdateCount != c.uploadCount {
			c.Errorf("the node is %s with %d applied updates and the alarms %q", status.State, status.AppliedUpdateCount, status.Alarms)
		}
	})
}

func TestLeaderGivesNoWorkToNodeWithFullDisk(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, full, _ := c.listNodes()
		c.contributeUpdate(full, 0, 0)
		c.diskBytes[full].Store(1)
		c.contributeUpdate(leader, 0, 1)
		time.Sleep(3 * time.Second)
		c.flushEpoch(leader)
		if failureCount := c.readMetric(leader, "acfl_epoch_failures_total"); failureCount != 0 {
			c.Errorf("%v attempts failed", failureCount)
		}
	})
}

func TestStalledEpochIsReportedAndEndsOnceBlobsCanBeStored(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, first, second := c.listNodes()
		c.contributeUpdate(leader, 0, 0)
		c.areBlobsFailing[first].Store(true)
		c.areBlobsFailing[second].Store(true)
		coordinator := c.getCoordinator(leader)
		epoch := require.Value(coordinator.Ledger.RequestSeal(c.ctx, 0, false))
		for _, expected := range []uint64{0, epoch} {
			time.Sleep(capacity.StallTimeout - time.Second)
			if actual := c.getCoordinator(first).GetStatus().StalledEpoch; actual != expected {
				c.Errorf("the stalled epoch is %d, expected %d", actual, expected)
			}
		}
		_, err := coordinator.AdmitUpload(c.ctx, "new client", 1)
		c.expectCode(err, api.CodeOverloaded)

		// The many attempts that failed at once must not have raised the timeout of one that gets no reply.
		c.areBlobsBlocked[first].Store(true)
		time.Sleep(3 * time.Second)
		failureCount := c.readMetric(leader, "acfl_epoch_failures_total")
		if time.Sleep(15 * time.Second); c.readMetric(leader, "acfl_epoch_failures_total") == failureCount {
			c.Error("an attempt did not end within 15 s")
		}

		c.areBlobsBlocked[first].Store(false)
		c.areBlobsFailing[first].Store(false)
		time.Sleep(5 * time.Second)
		if status := coordinator.GetStatus(); status.StalledEpoch != 0 || status.AppliedUpdateCount != 1 {
			c.Errorf("epoch %d is stalled, and %d updates are applied", status.StalledEpoch, status.AppliedUpdateCount)
		}
	})
}

func TestRepairLeavesTheSpaceForPublicationFree(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, full, _ := c.listNodes()
		c.areBlobsFailing[full].Store(true)
		c.contributeUpdate(leader, 0, 0)
		c.flushEpoch(leader)
		reserve := c.getCoordinator(full).Capacity.Reserve
		c.setFreeBytes(full, reserve.GetLedgerBytes()/2)
		c.areBlobsFailing[full].Store(false)
		require.ErrorContains(c, c.nodes[full].ensureBlobs(c.ctx, blob.GoalMargin), "the payload store must leave")
		c.setFreeBytes(full, 2*reserve.GetPublicationBytes())
		require.NoError(c, c.nodes[full].ensureBlobs(c.ctx, blob.GoalMargin))
	})
}

func TestLedgerFitsInItsReserve(t *testing.T) {
	// Pebble preallocates each write-ahead log, which the simulated disk does not.
	const preallocatedBytes = 35 << 20
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, full, _ := c.listNodes()
		options := c.options[full]
		totalBytes := storetest.CountFileBytes(options.FS, "/") + preallocatedBytes +
			c.getCoordinator(full).Capacity.Reserve.GetLedgerBytes()
		directory := options.FS.PathJoin(options.getPath(ledgerDirectory), "store")
		for range 48 {
			_, err := c.nodes[leader].ledger.Propose(c.ctx, &ledgerpb.Command{
				Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.Publish{Settings: make([]byte, 1<<20)}},
			})
			require.ErrorIs(c, err, ledger.ErrRejected)
			time.Sleep(100 * time.Millisecond)
			unallocatedBytes := totalBytes
			for _, name := range require.Value(options.FS.List(directory)) {
				if strings.HasSuffix(name, ".log") {
					unallocatedBytes -= preallocatedBytes - storetest.CountFileBytes(options.FS, options.FS.PathJoin(directory, name))
				}
			}
			c.diskBytes[full].Store(unallocatedBytes)
			require.NoError(c, c.getCoordinator(full).CheckReady())
		}
	})
}

func (c *smallDiskCluster) createLargeTask() {
	spec := client.TaskSpec{Parameters: client.Parameters{"w": make([]float32, 100_000)}, Options: api.TaskOptions{
		SignatureSize: testSignatureSize,
	}}
	_, _, err := c.nodes[1].CreateTask(c.ctx, "large", require.Value(client.EncodeTask(spec)))
	require.NoError(c, err)
}

func TestWipedNodeVotesAlthoughOneTaskLacksItsReserve(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, wiped, other := c.listNodes()
		publicationBytes := c.getCoordinator(wiped).Capacity.Reserve.GetPublicationBytes()
		c.createLargeTask()
		for id := range c.nodes {
			c.setFreeBytes(id, publicationBytes+8<<20)
		}
		c.stopNode(wiped)
		options := c.options[wiped]
		require.NoError(c, options.FS.RemoveAll(options.DataDirectory))
		options.Registerer = nil
		c.options[wiped] = options
		// A node computes its reserves once a second, so the repair must last longer.
		c.areBlobsFailing[wiped].Store(true)
		c.startNode(wiped)
		time.Sleep(5 * time.Second)
		c.areBlobsFailing[wiped].Store(false)
		require.WaitUntil(c, time.Minute, "the node votes again", func() bool { return c.getCoordinator(wiped).CheckReady() == nil })
		require.ErrorIs(c, c.nodes[wiped].findLocalTask("large").coordinator.Payloads.CheckWritable(), segment.ErrNoSpace)

		c.stopNode(other)
		c.expectMarkers(leader, c.contributeUpdate(wiped, 0, 0).Group, 0)
	})
}

func TestStatusNamesOtherTaskThatLacksDiskSpace(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		publicationBytes := c.getCoordinator(1).Capacity.Reserve.GetPublicationBytes()
		c.createLargeTask()
		c.setFreeBytes(1, publicationBytes+1<<20)
		if alarms := c.getCoordinator(1).GetStatus().Alarms; len(alarms) != 1 ||
			!strings.HasPrefix(alarms[0], `task "large": disk is nearly full`) {
			c.Errorf("the default task's status has the alarms %q", alarms)
		}
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "large"))
		require.WaitUntil(c, time.Minute, "the alarm ends", func() bool { return len(c.getCoordinator(1).GetStatus().Alarms) == 0 })
	})
}
