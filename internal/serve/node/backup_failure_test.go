package node

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBackupNamesLostBlob(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.deleteBuffer()
		var backup bytes.Buffer
		require.ErrorIs(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup), blob.ErrNotFound)
		require.ErrorContains(c, backupframe.VerifyStream(bytes.NewReader(backup.Bytes())), blob.ErrNotFound.Error())
		_, err := c.nodes[1].RestoreTask(c.ctx, "restored", &backup)
		require.ErrorContains(c, err, blob.ErrNotFound.Error())
		require.NoError(c, c.discardNextEpoch())
		require.NoError(c, c.tryBackup())
	})
}

func TestBackupNamesStalledEpoch(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.stallByLostBuffer()
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Minute)
		defer cancel()
		require.ErrorContains(c, c.getCoordinator(1).WriteBackup(ctx, io.Discard), "is unpublished after")
		require.NoError(c, ctx.Err())
	})
}
