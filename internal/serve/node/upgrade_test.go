package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A node of 0.1.x may still compute the epochs of such a ledger, and cannot parse every update that this release accepts.
func TestLedgerOfFormat1AcceptsNoUpdateBeforeAnEpoch(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, manifest fixtureManifest) {
		if manifest.NamedTasks != nil {
			t.Skip("the fixture already has format 3")
		}
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join(directory, fixtureDataFile))
		c.startNodes()
		c.readPublishedContent()
		_, _, err := c.nodes[1].CreateTask(c.ctx, "emoji", nil)
		require.ErrorContains(t, err, "a named task needs ledger format 3")
		if strings.HasPrefix(filepath.Base(directory), "0.1.") {
			_, err = c.getCoordinator(1).Upload(c.ctx, manifest.Unsent)
			require.ErrorContains(t, err, "needs ledger format 2, and the cluster has format 1")
			c.flushEpoch(1)
		}
		c.sendUpload(1, manifest.Unsent)
		c.flushEpoch(1)
		c.addNamedTask("emoji").contributeUpdate(1, 0, 0)
	})
}

func TestMixedClusterRefusesAFirstCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		// A transport without handlers answers this release's methods as a node of an earlier release does.
		c.stopNode(3)
		options := c.options[3]
		outdated := require.Value(transport.New(transport.Options{ClusterID: options.ClusterID, NodeID: 3, ListenAddress: options.PeerListenAddress, Network: options.Network}))
		defer outdated.Close()
		outdated.SetPeers(map[uint64]string{1: options.Peers[1], 2: options.Peers[2]})
		require.NoError(t, outdated.Start())
		time.Sleep(5 * time.Second)

		_, _, err := c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0}}})))
		require.ErrorContains(t, err, "nodes [3] run an earlier release")
		_, _, err = c.nodes[1].CreateTask(c.ctx, "emoji", nil)
		require.ErrorContains(t, err, "nodes [3] run an earlier release")
		backup := require.Value(os.Open(filepath.Join("testdata", "0.2.0", fixtureBackupFile)))
		defer backup.Close()
		_, err = c.getCoordinator(2).Restore(c.ctx, backup)
		require.ErrorContains(t, err, "nodes [3] run an earlier release")
	})
}
