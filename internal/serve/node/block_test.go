package node

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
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
			_, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{ClientID: "blocked", TaskID: c.task.TaskID, Encoding: api.EncodingF32})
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
	c.restoreAfterUnblockOfExistingBlock(clientID)
}

func (c *testCluster) restoreAfterUnblockOfExistingBlock(clientID string) {
	backup := c.writeBackupBytes()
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

// addTaskInFormat3 proposes the command of release 0.3.0, which leaves the default ledger at format 3.
func (c *testCluster) addTaskInFormat3(name string) {
	command := &ledgerpb.Command{FormatVersion: ledger.Format3, Kind: &ledgerpb.Command_AddTask{AddTask: &ledgerpb.NamedTask{Number: 1, Name: name}}}
	require.Value(c.nodes[1].ledger.Replica.Propose(c.ctx, require.Value(proto.Marshal(command))))
}

func TestRestoreKeepsUnblockInUpgradedClusterWithoutDefaultTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.addTaskInFormat3("emoji")
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		named.restoreAfterUnblock(request.ClientID)
		require.NoError(c, named.serveUpload(1, request))
	})
}

// A command of format 4 would stop the nodes of release 0.3.0.
func TestBlockKeepsFormatWhileUpgradeIsPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.addTaskInFormat3("emoji")
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "client0", true))
		require.True(c, c.getCoordinator(1).Epochs.IsUpgradePending(), "the block raised a ledger to format 4")
	})
}

func TestRestoreKeepsUnblockOfBlockWithoutTime(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, request.ClientID, true))
		// Release 0.3.0 blocks a client with this command, which has no time.
		change := &ledgerpb.ChangeClient{OperationId: []byte("block"), Action: ledgerpb.ChangeClient_ACTION_BLOCK}
		namedLedger := named.getCoordinator(1).Ledger
		snapshot := require.Value(namedLedger.ReadSnapshot(c.ctx))
		require.NoError(c, namedLedger.GetView().ScanClients(snapshot, func(entry *ledgerpb.ClientEntry) bool {
			change.Client = entry.Key
			return false
		}))
		require.NoError(c, snapshot.Close())
		require.Value(namedLedger.Propose(c.ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}}))
		named.restoreAfterUnblockOfExistingBlock(request.ClientID)
		err := named.serveUpload(1, request)
		if err != nil {
			c.expectCode(err, api.CodeClientBlocked)
		}
		require.NoError(xfail.Mark(c), err)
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
		_, err := restored.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{ClientID: "client0", TaskID: restored.task.TaskID, Encoding: api.EncodingF32})
		c.expectCode(err, api.CodeClientBlocked)
		restored.contributeUpdate(1, 0, 1)
	})
}
