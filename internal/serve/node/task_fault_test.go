package node

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestTaskWhoseReserveDoesNotFitStopsNoOlderTask(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		large, parameters := c.selectTask("large"), make([]float32, 20_000)
		body := require.Value(client.EncodeTask(client.TaskSpec{
			Parameters: client.Parameters{"w": parameters}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
		}))
		var err error
		large.task, _, err = c.nodes[1].CreateTask(c.ctx, large.taskName, body)
		require.NoError(c, err)
		time.Sleep(2 * time.Second)
		reserve := c.getCoordinator(1).Capacity.Reserve
		state := large.getCoordinator(1).Catalog.GetLoaded()
		ledgerBytes, epochBytes := reserve.GetLedgerBytes(), state.GetFootprint().BoundEpochBytes(len(state.Groups), 1)
		setFreeEpochs := func(epochCount int64) {
			for id := range c.nodes {
				c.setFreeBytes(id, ledgerBytes+epochCount*epochBytes)
			}
		}
		var builder tensor.Builder
		parameters[0] = 1
		builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, parameters[:testSignatureSize], tensor.F32)
		builder.AddFloats("w", []int{len(parameters)}, parameters, tensor.F32)
		request, largeRequest := c.prepareUpload(1, 0, 0), large.prepareUpload(1, 0, 0)
		largeRequest.Body = builder.Encode()
		group := large.sendUpload(1, largeRequest).Group
		largeRequest.Sequence++

		// The reserve is that of two epochs, and stays while an acknowledged update needs it.
		setFreeEpochs(1)
		c.expectCode(c.serveUpload(1, request), api.CodeUnavailable)
		large.flushEpoch(1)
		time.Sleep(3 * time.Second)
		require.NoError(c, c.serveUpload(1, request))
		c.expectCode(large.serveUpload(1, largeRequest), api.CodeUnavailable)
		c.flushEpoch(1)
		large.applyOperation(api.Operation{Type: api.EventRetire, Group: group})

		setFreeEpochs(4)
		require.NoError(c, large.serveUpload(1, largeRequest))
	})
}

func TestNodeWithFullDiskRemovesDeletedTaskAndStarts(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		deleted, kept := c.addNamedTask("deleted"), c.addNamedTask("kept")
		leader, full, _ := c.listNodes()
		for request := deleted.prepareUpload(full, 0, 0); request.Sequence <= 200; request.Sequence++ {
			deleted.sendUpload(full, request)
		}
		c.stopNode(full)
		require.NoError(c, c.nodes[leader].DeleteTask(c.ctx, "deleted"))
		c.setFreeBytes(full, -64<<10)
		c.configureNode(full, func(options *Options) { options.Registerer = nil })
		c.startNode(full)
		if state := c.getCoordinator(full).GetStatus().State; state != consensus.StateRecovering {
			c.Fatalf("the node is %s on a full disk", state)
		}
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[full].CheckReady())
		kept.prepareUpload(full, 0, 0)
	})
}

func TestTaskThatNoNodeCanOpenKeepsTheLeader(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for _, options := range c.options {
			file := require.Value(options.FS.Create(options.getPath(tasksDirectory), vfs.WriteCategoryUnspecified))
			require.NoError(c, file.Close())
		}
		leader := c.getCoordinator(c.getCoordinator(1).GetStatus().LeaderID)
		leadership := require.Value(leader.Ledger.Replica.WaitForLeadership(c.ctx))
		_, _, err := leader.AddTask(c.ctx, "unusable")
		require.NoError(c, err)
		time.Sleep(startupDuration)
		require.NoError(c, leadership.Err())
	})
}

func TestRestoreOfDefaultTaskKeepsBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		earlier := c.addNamedTask("earlier")
		receipt := earlier.contributeUpdate(1, 0, 0)
		var file bytes.Buffer
		require.NoError(c, earlier.getCoordinator(1).WriteBackup(c.ctx, &file))
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client0", true))
		later := c.addNamedTask("later")
		require.Value(c.nodes[1].RestoreTask(c.ctx, api.DefaultTaskName, &file))

		_, err := later.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
			ClientID: "client0", TaskID: later.task.TaskID, Encoding: api.EncodingF32,
		})
		c.expectCode(err, api.CodeClientBlocked)
		if restored := require.Value(c.getCoordinator(1).GetLatestReceipt(c.ctx, "client0")); restored.Index != receipt.Index {
			c.Errorf("the restored receipt is %+v, expected %+v", restored, receipt)
		}
	})
}
