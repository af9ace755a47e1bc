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

func TestFailedRestoreOfDefaultTaskLeavesNoBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parameterCount = 100_000
		source := startCluster(t)
		definition := require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), parameterCount, 1)}}))
		_, _, err := source.nodes[1].CreateTask(source.ctx, source.taskName, definition)
		require.NoError(t, err)
		var backup bytes.Buffer
		require.NoError(t, source.getCoordinator(1).WriteBackup(source.ctx, &backup))
		source.stopNodes()

		c := startCluster(t)
		_, err = c.nodes[1].RestoreTask(c.ctx, c.taskName, bytes.NewReader(backup.Bytes()[:backup.Len()-1]))
		require.ErrorContains(t, err, "truncated")
		time.Sleep(30 * time.Second)
		options := c.options[1]
		blobBytes := storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))
		require.True(t, blobBytes < 4*parameterCount, "node 1 has %d bytes of blobs, expected less than one model", blobBytes)

		// The collection continues during a slow restore, and deletes none of its blobs.
		reader, writer := io.Pipe()
		go func() {
			_, _ = writer.Write(backup.Next(backup.Len() - 1))
			time.Sleep(30 * time.Second)
			_, err := backup.WriteTo(writer)
			writer.CloseWithError(err)
		}()
		require.Value(c.nodes[1].RestoreTask(c.ctx, c.taskName, reader))
		require.NoError(t, c.getCoordinator(2).WriteBackup(c.ctx, io.Discard))
	})
}
