package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestErasureDeletesPartialUploadsOnEveryNode(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for nodeID, options := range c.options {
			body := c.getCoordinator(nodeID).Spool.NewBody("alice", 100)
			body.SetName("name", 1)
			require.Value(body.Write([]byte("partial body")))
			body.Close(true)
			require.True(c, len(require.Value(options.FS.List(options.getPath(spoolDirectory)))) == 1, "expected one file")
		}
		c.network.Isolate("host3")
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "alice"))
		for nodeID := range uint64(2) {
			require.True(c, c.getCoordinator(nodeID+1).Spool.GetFileBytes() == 0, "node %d holds the body after the erasure", nodeID+1)
		}
		require.True(c, c.getCoordinator(3).Spool.GetFileBytes() > 0, "node 3 was not isolated")
		c.network.Heal()
		time.Sleep(30 * time.Second)
		c.expectAbsentFromFiles(spoolDirectory, []byte("partial body"))
	})
}

func TestBlockedClientIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.contributeUpdate(1, 0, 0)
		c.network.Isolate("host3")
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(1).SetClientBlocked(c.ctx, "client0", true))
		c.network.Heal()
		time.Sleep(startupDuration)
		for nodeID := range c.options {
			_, err := c.getCoordinator(nodeID).AdmitUpload(c.ctx, "client0", 2)
			require.ErrorContains(c, err, "blocked")
			// A resend gets its receipt.
			require.Value(c.getCoordinator(nodeID).AdmitUpload(c.ctx, "client0", 1))
		}
		require.NoError(c, c.getCoordinator(1).SetClientBlocked(c.ctx, "client0", false))
		for nodeID := range c.options {
			require.Value(c.getCoordinator(nodeID).AdmitUpload(c.ctx, "client0", 2))
		}
	})
}

func TestReceiptFromAnotherNodeEndsPartialUpload(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for nodeID, sequence := range map[uint64]uint64{2: 1, 3: 2} {
			body := c.getCoordinator(nodeID).Spool.NewBody("client0", 100)
			body.SetName("name", sequence)
			require.Value(body.Write([]byte("partial body")))
			body.Close(true)
		}
		c.contributeUpdate(1, 0, 0)
		time.Sleep(15 * time.Second)
		require.True(c, c.getCoordinator(2).Spool.GetFileBytes() == 0, "node 2 holds a part of an accepted update")
		require.True(c, c.getCoordinator(3).Spool.GetFileBytes() > 0, "node 3 has deleted the part of the next update")
	})
}

func TestPartialUploadsTakeNoSpaceFromThePlan(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const bodyBytes = 8 << 20
		for id := range c.nodes {
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetPublicationBytes()+4*bodyBytes)
		}
		expected := require.Value(c.getCoordinator(1).Capacity.ReadDiskBytes(c.ctx))
		for id := range c.nodes {
			body := c.getCoordinator(id).Spool.NewBody("alice", 2*bodyBytes)
			body.SetName("name", 1)
			require.Value(body.Write(make([]byte, bodyBytes)))
			body.Close(true)
		}
		time.Sleep(3 * time.Second)
		actual := require.Value(c.getCoordinator(1).Capacity.ReadDiskBytes(c.ctx))
		require.True(c, c.getCoordinator(1).Spool.GetFileBytes() == bodyBytes && max(actual-expected, expected-actual) < bodyBytes/8,
			"the plan has %d bytes beside a partial upload, and %d without it", actual, expected)
	})
}
