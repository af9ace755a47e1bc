package node

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
	"github.com/acfl/acfl/internal/testutil/xfail"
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
		backup.Truncate(backup.Len() - 1)
		_, err = c.nodes[1].RestoreTask(c.ctx, c.taskName, &backup)
		require.ErrorContains(t, err, "truncated")
		time.Sleep(3 * time.Minute)
		options := c.options[1]
		blobBytes := storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))
		require.True(xfail.Mark(t), blobBytes < 4*parameterCount, "node 1 has %d bytes of blobs, expected less than one model", blobBytes)
	})
}
