package node

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runWithFormat3 starts the data directories of release 0.3.0.
func runWithFormat3(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join("testdata", "0.3.0", fixtureDataFile))
		c.startNodes()
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		test(c)
	})
}

// corruptDispersedBlob flips a bit in each fragment and each whole copy of the blob digest on the stopped nodes.
func (c *testCluster) corruptDispersedBlob(digest []byte) {
	// In both kinds of record, the byte at this offset after the digest is data.
	const dataOffset = 16
	for _, options := range c.options {
		disk, directory := options.FS.(*vfs.MemFS), options.getPath(blobDirectory)
		for _, name := range require.Value(disk.List(directory)) {
			content := require.Value(disk.UnsafeGetFileDataBuffer(disk.PathJoin(directory, name)))
			for _, suffix := range bytes.Split(content, digest)[1:] {
				suffix[dataOffset] ^= 1
			}
		}
	}
}

func TestLostBufferStallsOnlyOneEpochAfterUpgrade(t *testing.T) {
	runWithFormat3(t, func(c *testCluster) {
		group := c.contributeUpdate(1, 1, 11).Group
		vectors := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Vectors
		c.stopNodes()
		for _, vector := range vectors {
			if vector.Name == engine.BufferedSum {
				c.corruptDispersedBlob(vector.Digest)
			}
		}
		c.startNodes()
		require.ErrorIs(c, c.tryFlush(api.FlushRequest{}), context.DeadlineExceeded)
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Control.Sealed.Epoch})
		nextGroup := c.contributeUpdate(1, 1, 13).Group
		require.True(c, nextGroup == group, "the next update is in group %d, expected %d", nextGroup, group)
		require.NoError(c, c.tryFlush(api.FlushRequest{}))
	})
}
