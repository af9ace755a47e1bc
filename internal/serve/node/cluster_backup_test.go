package node

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) tryBackup() error {
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	return c.getCoordinator(1).WriteBackup(ctx, io.Discard)
}

func (c *testCluster) writeBackupBytes() []byte {
	var backup bytes.Buffer
	require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
	return backup.Bytes()
}

func (c *testCluster) isInBackup(data []byte) bool {
	return bytes.Contains(c.writeBackupBytes(), data)
}

// replaceFromBackup stops the cluster, and returns a new one with backup.
func (c *testCluster) replaceFromBackup(backup []byte) *testCluster {
	c.stopNodes()
	restored := startCluster(c.T)
	restored.task = c.task
	require.Value(restored.getCoordinator(1).Restore(c.ctx, bytes.NewReader(backup)))
	return restored
}
