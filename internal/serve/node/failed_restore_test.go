package node

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const largeBackupParameterCount = 100_000

func writeLargeBackup(t *testing.T) *bytes.Buffer {
	source := startCluster(t)
	definition := require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), largeBackupParameterCount, 1)},
	}))
	_, _, err := source.nodes[1].CreateTask(source.ctx, source.taskName, definition)
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, source.getCoordinator(1).WriteBackup(source.ctx, &backup))
	source.stopNodes()
	return &backup
}

// restoreWithPause delays the last byte of backup by pause, and then reads every blob of the restored task.
func (c *testCluster) restoreWithPause(nodeID uint64, backup *bytes.Buffer, pause time.Duration) {
	reader, writer := io.Pipe()
	go func() {
		_, _ = writer.Write(backup.Next(backup.Len() - 1))
		time.Sleep(pause)
		_, err := backup.WriteTo(writer)
		writer.CloseWithError(err)
	}()
	require.Value(c.nodes[nodeID].RestoreTask(c.ctx, c.taskName, reader))
	require.NoError(c, c.getCoordinator(2).WriteBackup(c.ctx, io.Discard))
}

func TestFailedRestoreOfDefaultTaskLeavesNoBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := writeLargeBackup(t)
		c := startCluster(t)
		_, err := c.nodes[1].RestoreTask(c.ctx, c.taskName, bytes.NewReader(backup.Bytes()[:backup.Len()-1]))
		require.ErrorContains(t, err, "truncated")
		time.Sleep(30 * time.Second)
		options := c.options[1]
		blobBytes := storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))
		require.True(t, blobBytes < 4*largeBackupParameterCount, "node 1 has %d bytes of blobs, expected less than one model", blobBytes)

		// The collection continues during a slow restore, and deletes none of its blobs.
		c.restoreWithPause(1, backup, 30*time.Second)
	})
}

func TestPausedRestoreIsNotAborted(t *testing.T) {
	for _, leaderOffset := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			backup := writeLargeBackup(t)
			c := startCluster(t)
			nodeID := (c.getCoordinator(1).GetStatus().LeaderID-1+leaderOffset)%testNodeCount + 1
			c.restoreWithPause(nodeID, backup, 2*time.Minute)
		})
	}
}

func TestRestoreWhoseNodeIsCutOffLeavesNoBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := writeLargeBackup(t)
		c := startCluster(t)
		reader, writer := io.Pipe()
		go func() {
			_, _ = writer.Write(backup.Next(backup.Len() - 1))
			time.Sleep(time.Second)
			// As after a crash, the node cannot propose the abort.
			c.network.Isolate("host1")
			writer.CloseWithError(io.ErrClosedPipe)
		}()
		_, err := c.nodes[1].RestoreTask(c.ctx, c.taskName, reader)
		require.True(t, err != nil, "the truncated backup was restored")
		c.stopNode(1)
		time.Sleep(3 * time.Minute)
		var blobBytes int64
		for id := range c.nodes {
			options := c.options[id]
			blobBytes += storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))
		}
		require.True(t, blobBytes < 4*largeBackupParameterCount,
			"nodes 2 and 3 have %d bytes of blobs, expected less than one model", blobBytes)
	})
}

func TestSecondAbandonedRestoreLeavesNoBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		leaderID := c.getCoordinator(1).GetStatus().LeaderID
		followerID := leaderID%testNodeCount + 1
		for index := range 2 {
			c.beginRestore(followerID, []byte{byte(index)}, []uint64{1, 2, 3})
			require.True(t, c.hasBlobs(leaderID), "restore %d left no blobs to collect", index)
			c.stopNode(followerID)
			require.WaitUntil(t, 3*time.Minute, "the leader collects the blobs of the restore",
				func() bool { return !c.hasBlobs(leaderID) })
			c.startNode(followerID)
			time.Sleep(startupDuration)
		}
	})
}
