package node

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBlockHoldsForTheTicketsOfARestoredTask(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		var file bytes.Buffer
		require.NoError(c, named.getCoordinator(1).WriteBackup(c.ctx, &file))
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, request.ClientID, true))
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, named.taskName))
		require.Value(c.nodes[1].RestoreTask(c.ctx, named.taskName, &file))
		c.expectCode(named.serveUpload(1, request), api.CodeClientBlocked)
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, request.ClientID, false))
		require.NoError(c, named.serveUpload(1, request))
	})
}

func TestBlockedClientUsesNoCheckInQuota(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_check_ins_per_second":3}}`)})
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "blocked", true))
		for range 5 {
			_, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: "blocked", TaskID: c.task.TaskID, Encoding: api.EncodingF32,
			})
			c.expectCode(err, api.CodeClientBlocked)
		}
		c.prepareUpload(1, 0, 0)
	})
}

// A restore and an inheritance both copy a client table before their task has a model.
func TestUnblockHoldsForAClientTableThatIsBeingCopied(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client0", true))
		var file bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &file))
		copied := c.selectTask("copy")
		_, _, err := c.getCoordinator(1).AddTask(c.ctx, copied.taskName)
		require.NoError(c, err)
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client0", false))
		require.Value(c.nodes[1].RestoreTask(c.ctx, copied.taskName, &file))
		copied.task = require.Value(copied.getCoordinator(1).GetTask(c.ctx))
		copied.contributeUpdate(1, 0, 0)
	})
}

// restoreAfterUnblock blocks clientID, takes a backup, unblocks clientID, and replaces the named task with that backup.
func (c *testCluster) restoreAfterUnblock(clientID string) {
	require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, clientID, true))
	c.unblockAndRestore(clientID, c.writeBackupBytes())
}

func (c *testCluster) unblockAndRestore(clientID string, backup []byte) {
	require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, clientID, false))
	require.NoError(c, c.nodes[1].DeleteTask(c.ctx, c.taskName))
	require.Value(c.nodes[1].RestoreTask(c.ctx, c.taskName, bytes.NewReader(backup)))
}

func TestRestoreKeepsUnblockThatFollowedBackup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		named.restoreAfterUnblock(request.ClientID)
		c.contributeUpdate(1, 0, 0)
		require.NoError(c, named.serveUpload(1, request))
	})
}

func TestRestoreKeepsUnblockInClusterWithoutDefaultTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		named.restoreAfterUnblock(request.ClientID)
		require.NoError(c, named.serveUpload(1, request))
	})
}

// blockClientWithoutTime blocks the task's only client with the command of release 0.3.0.
func (c *testCluster) blockClientWithoutTime(clientID string) {
	require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, clientID, true))
	change := &ledgerpb.ChangeClient{OperationId: []byte("block"), Action: ledgerpb.ChangeClient_ACTION_BLOCK}
	taskLedger := c.getCoordinator(1).Ledger
	snapshot := require.Value(taskLedger.ReadSnapshot(c.ctx))
	require.NoError(c, taskLedger.GetView().ScanClients(snapshot, func(entry *ledgerpb.ClientEntry) bool {
		change.Client = entry.Key
		return false
	}))
	require.NoError(c, snapshot.Close())
	require.Value(taskLedger.Propose(c.ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}}))
}

// removeBlockTimes returns backup with the client records that release 0.3.0 would write.
func removeBlockTimes(t require.TestingT, backup []byte) []byte {
	var output bytes.Buffer
	reader, writer := require.Value(backupframe.NewReader(bytes.NewReader(backup))), require.Value(backupframe.NewWriter(&output, 3))
	for record := (&backuppb.Record{}); record.GetState() == nil; {
		require.NoError(t, reader.ReadFrame(func(data []byte) error { return proto.Unmarshal(data, record) }))
		for _, entry := range record.GetEntries().GetClients() {
			entry.Client.BlockChangeUnixMilliseconds = 0
		}
		require.NoError(t, writer.WriteFrame(require.Value(proto.Marshal(record))))
	}
	return output.Bytes()
}

func TestRestoreKeepsUnblockOfBlockWithoutTime(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		named.blockClientWithoutTime(request.ClientID)
		named.unblockAndRestore(request.ClientID, named.writeBackupBytes())
		require.NoError(c, named.serveUpload(1, request))
	})
}

func TestRestoreOfLegacyBackupKeepsUnblock(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		named.blockClientWithoutTime(request.ClientID)
		named.unblockAndRestore(request.ClientID, removeBlockTimes(c, named.writeBackupBytes()))
		require.NoError(c, named.serveUpload(1, request))
	})
}

func TestRestoreOrdersBlockAndUnblockOfTwoClustersByTime(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		source := startCluster(c.T)
		source.createTask("w")
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client0", true))
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client0", false))
		time.Sleep(time.Second)
		require.NoError(c, source.nodes[1].SetClientBlocked(c.ctx, "client0", true))
		require.NoError(c, source.nodes[1].SetClientBlocked(c.ctx, "client1", true))
		time.Sleep(time.Second)
		// The time of this unblock must outlast an update and an erasure.
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client1", false))
		c.contributeUpdate(1, 0, 1)
		require.NoError(c, c.nodes[1].EraseClient(c.ctx, "client1"))

		restored := c.selectTask("copy")
		require.Value(c.nodes[1].RestoreTask(c.ctx, restored.taskName, bytes.NewReader(source.writeBackupBytes())))
		restored.task = require.Value(restored.getCoordinator(1).GetTask(c.ctx))
		_, err := restored.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
			ClientID: "client0", TaskID: restored.task.TaskID, Encoding: api.EncodingF32,
		})
		c.expectCode(err, api.CodeClientBlocked)
		restored.contributeUpdate(1, 0, 1)
	})
}
