package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A node of 0.1.x may still compute the epochs of such a ledger, and cannot parse every update that this release accepts.
func TestLedgerOfFormat1AcceptsNoUpdateBeforeAnEpoch(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, manifest fixtureManifest) {
		if manifest.NamedTasks != nil {
			t.Skip("the fixture already has format 3")
		}
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join(directory, fixtureDataFile))
		c.startNodes()
		c.readPublishedContent()
		_, _, err := c.nodes[1].CreateTask(c.ctx, "emoji", nil)
		require.ErrorContains(t, err, "a named task needs ledger format 3")
		if strings.HasPrefix(filepath.Base(directory), "0.1.") {
			_, err = c.getCoordinator(1).Upload(c.ctx, manifest.Unsent)
			require.ErrorContains(t, err, "needs ledger format 2, and the cluster has format 1")
			c.flushEpoch(1)
		}
		c.sendUpload(1, manifest.Unsent)
		c.flushEpoch(1)
		c.addNamedTask("emoji").contributeUpdate(1, 0, 0)
	})
}

// startOutdatedPeer replaces the stopped node id with a transport without handlers, which answers this release's methods
// as a node of an earlier release does. It never accepts the leadership.
func (c *testCluster) startOutdatedPeer(id uint64) *transport.Transport {
	options := c.options[id]
	outdated := require.Value(transport.New(transport.Options{ClusterID: options.ClusterID, NodeID: id, ListenAddress: options.PeerListenAddress, Network: options.Network}))
	outdated.SetPeers(options.Peers)
	require.NoError(c, outdated.Start())
	time.Sleep(5 * time.Second)
	return outdated
}

// transferLeadership makes another node the leader, which starts with closed upgrade gates.
func (c *testCluster) transferLeadership() {
	require.NoError(c, c.nodes[c.nodes[1].ledger.Replica.GetStatus().LeaderID].ledger.Replica.TransferLeadership(c.ctx))
	time.Sleep(time.Second)
}

// runWithOutdatedVoter starts the data directories of release 0.3.0, and replaces the last node by startOutdatedPeer.
func runWithOutdatedVoter(t *testing.T, test func(c *testCluster, outdated *transport.Transport)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join("testdata", "0.3.0", fixtureDataFile))
		c.startNodes()
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		c.stopNode(fixtureNodeCount)
		outdated := c.startOutdatedPeer(fixtureNodeCount)
		defer outdated.Close()
		c.transferLeadership()
		test(c, outdated)
	})
}

func TestImpairedEarlierVoterPreventsNeitherUploadsNorDowngrade(t *testing.T) {
	runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
		_, snapshot, err := c.getCoordinator(1).Ledger.SealEpoch(c.ctx, 0, nil)
		require.NoError(c, err)
		require.NoError(c, snapshot.Close())
		for marker := range 10 {
			time.Sleep(13 * time.Second)
			request := c.prepareUpload(1, 0, marker)
			request.Sequence = 100
			c.sendUpload(1, request)
			require.True(c, !c.nodes[1].ledger.GetView().IsFormatActive(ledger.Format4), "the ledger has format 4 while an earlier voter runs")
		}
		require.True(c, c.getCoordinator(1).GetStatus().StalledEpoch != 0, "the status reports no stalled epoch")
		require.NoError(c, outdated.Close())
		c.flushEpoch(1)
		counters := c.nodes[1].ledger.GetView().Counters
		require.True(c, counters.Applied == counters.Accepted, "%d updates are applied, expected %d", counters.Applied, counters.Accepted)
	})
}

func TestGateClosesAgainIfEarlierVoterReturnsBeforeFirstEpoch(t *testing.T) {
	runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
		require.NoError(c, outdated.Close())
		time.Sleep(20 * time.Second)
		defer c.startOutdatedPeer(fixtureNodeCount).Close()
		require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
		require.True(c, c.getCoordinator(1).Epochs.IsUpgradePending(), "a task has format 4 while an earlier voter runs")
	})
}

// The voter answers between its two absences, but not at the seal.
func TestReturnOfEarlierVoterRestartsAbsenceTimeout(t *testing.T) {
	runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
		require.NoError(c, outdated.Close())
		time.Sleep(25 * time.Second)
		require.NoError(c, c.startOutdatedPeer(fixtureNodeCount).Close())
		require.True(c, c.getCoordinator(1).Epochs.IsUpgradePending(), "a task has format 4 before the seal")
		_, snapshot, err := c.getCoordinator(1).Ledger.SealEpoch(c.ctx, 0, nil)
		require.NoError(c, err)
		require.NoError(c, snapshot.Close())
		time.Sleep(10 * time.Second)
		require.True(c, c.getCoordinator(1).Epochs.IsUpgradePending(), "a task has format 4 after a voter's absence of 10 s, expected at least 15 s")
		time.Sleep(6 * time.Second)
		require.True(c, !c.getCoordinator(1).Epochs.IsUpgradePending(), "no task has format 4 after a voter's absence of 16 s")
	})
}

func TestSealedEpochWaitsForOnlyOneAbsenceTimeout(t *testing.T) {
	runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
		require.NoError(c, outdated.Close())
		startTime := time.Now()
		c.flushEpoch(1)
		require.True(c, time.Since(startTime) < 20*time.Second, "the flush took %v of virtual time, expected about 15 s", time.Since(startTime))
	})
}

func TestGateClosesAgainIfEarlierVoterReturnsBetweenAttempts(t *testing.T) {
	runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
		var isFailing atomic.Bool
		for id := uint64(1); id < fixtureNodeCount; id++ {
			c.stopNode(id)
			options := c.options[id]
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, blobDirectory) {
					return errorfs.ErrInjected
				}
				return nil
			}))
			c.options[id] = options
			c.startNode(id)
		}
		time.Sleep(startupDuration)
		request := c.prepareUpload(1, 0, 0)
		request.Sequence = 100
		c.sendUpload(1, request)
		isFailing.Store(true)
		require.NoError(c, outdated.Close())
		require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
		time.Sleep(20 * time.Second)
		defer c.startOutdatedPeer(fixtureNodeCount).Close()
		isFailing.Store(false)
		time.Sleep(time.Minute)
		require.True(c, c.getCoordinator(1).Epochs.IsUpgradePending(), "a task has format 4 while an earlier voter runs")
	})
}

func TestTaskCreationWaitsForAbsentVoterDuringUpgrade(t *testing.T) {
	for _, isReturning := range []bool{true, false} {
		runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
			require.NoError(c, outdated.Close())
			result := make(chan error)
			go func() {
				_, _, err := c.nodes[1].CreateTask(c.ctx, "created", require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0}}})))
				result <- err
			}()
			if !isReturning {
				require.NoError(c, <-result)
				return
			}
			time.Sleep(8 * time.Second)
			defer c.startOutdatedPeer(fixtureNodeCount).Close()
			require.ErrorContains(c, <-result, "run an earlier release")
		})
	}
}

func TestProbeReportsEarlierVoterWithFullDisk(t *testing.T) {
	runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
		var updateCapacity atomic.Uint64
		transport.HandleProto(outdated, transport.Method{Name: "capacity.v1.GetReport"}, func(context.Context, uint64, *emptypb.Empty) (*capacitypb.Report, error) {
			return &capacitypb.Report{IsCurrent: true, UpdateCapacity: float64(updateCapacity.Load())}, nil
		})
		probeWithCapacity := func(updateCount uint64) error {
			updateCapacity.Store(updateCount)
			time.Sleep(5 * time.Second)
			return c.nodes[1].probeMember(c.ctx, fixtureNodeCount)
		}
		require.ErrorContains(c, probeWithCapacity(0), "stores no payloads")
		counters := c.nodes[1].ledger.GetView().Counters
		unpublishedCount := counters.Accepted - counters.Applied - counters.Discarded
		require.True(c, unpublishedCount > 0, "the fixture has no unpublished update")
		require.ErrorContains(c, probeWithCapacity(unpublishedCount), "stores no payloads")
		require.NoError(c, probeWithCapacity(unpublishedCount+1))
	})
}

func TestPublicationOfOneTaskOpensGatesOfAllTasks(t *testing.T) {
	for _, isDefaultFirst := range []bool{true, false} {
		runWithOutdatedVoter(t, func(c *testCluster, outdated *transport.Transport) {
			list, _ := c.nodes[1].ledger.GetTaskList()
			first, second := c, c.selectTask(list.Tasks[0].Name)
			if !isDefaultFirst {
				first, second = second, first
			}
			require.NoError(c, outdated.Close())
			first.flushEpoch(1)
			// A node with a full disk cannot apply that publication, so it keeps running.
			defer c.startOutdatedPeer(fixtureNodeCount).Close()
			c.transferLeadership()
			ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
			defer cancel()
			_, err := second.getCoordinator(1).Ledger.Flush(ctx, 0)
			require.NoError(c, err)
		})
	}
}

func TestMixedClusterRefusesAFirstCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.stopNode(3)
		defer c.startOutdatedPeer(3).Close()

		_, _, err := c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0}}})))
		require.ErrorContains(t, err, "nodes [3] run an earlier release")
		_, _, err = c.nodes[1].CreateTask(c.ctx, "emoji", nil)
		require.ErrorContains(t, err, "nodes [3] run an earlier release")
		require.ErrorContains(t, c.getCoordinator(1).RemoveMember(c.ctx, 3), "node 3 is the last one of an earlier release")
		backup := require.Value(os.Open(filepath.Join("testdata", "0.2.0", fixtureBackupFile)))
		defer backup.Close()
		_, err = c.getCoordinator(2).Restore(c.ctx, backup)
		require.ErrorContains(t, err, "nodes [3] run an earlier release")
	})
}

// runWithFormat2 starts the data directories of release 0.2.0, whose nodes can share the cluster until an epoch is published.
func runWithFormat2(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join("testdata", "0.2.0", fixtureDataFile))
		c.startNodes()
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		test(c)
	})
}

func TestLedgerOfFormat2HasNoCompressedPayload(t *testing.T) {
	runWithFormat2(t, func(c *testCluster) {
		var builder tensor.Builder
		builder.AddTensor(require.Value(tensor.Parse(encodeBody(0, -1))).Tensors[0])
		builder.AddPacked("w", []tensor.Block{{Scale: 1, Integers: slices.Repeat([]int8{1}, testParameterCount)}})
		request := c.prepareUpload(1, 0, 0)
		request.Sequence, request.Body = 100, builder.Encode()
		c.sendUpload(1, request)
		// The first fragment starts with the payload's bytes.
		c.expectAbsentFromFiles(payloadDirectory, c.getCoordinator(1).Epochs.CompressBody(request.Body)[:32])
	})
}

func TestLedgerOfFormat2RepairsWholeBlobs(t *testing.T) {
	runWithFormat2(t, func(c *testCluster) {
		c.stopNode(1)
		options := c.options[1]
		require.NoError(c, options.FS.RemoveAll(options.getPath(blobDirectory)))
		c.startNode(1)
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[1].ensureBlobs(c.ctx, blob.GoalOwnShare))
		// The restart empties the cache.
		c.stopNode(1)
		c.startNode(1)
		time.Sleep(startupDuration)
		for id := uint64(2); id <= fixtureNodeCount; id++ {
			c.stopNode(id)
		}
		for _, digest := range catalog.ListDigests(c.getCoordinator(1).Ledger.GetView()) {
			_, err := c.getCoordinator(1).Catalog.ReadBlob(c.ctx, digest[:])
			require.NoError(c, err)
		}
	})
}

// The leader of 0.3.0 gives work to every node that reports as current, once most nodes have refused it.
func TestNodeIsNoWorkerForEarlierRelease(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		isCurrent := func(request proto.Message) bool {
			report := &capacitypb.Report{}
			require.NoError(c, transport.CallProto(c.ctx, c.nodes[1].transport, 2, transport.Method{Name: "capacity.v1.GetReport"}, request, report))
			return report.IsCurrent
		}
		require.True(c, isCurrent(wrapperspb.UInt32(ledger.Format4)), "the node is not current for its own release")
		require.True(c, !isCurrent(&emptypb.Empty{}), "the node is current for release 0.3.0")
	})
}
