package node

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A member that does not answer may run release 0.4.0, which stops at the first command of format 6.
func TestFormatIsUpgradedOnceEveryMemberConfirmsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := startCluster(t)
		other.createTask("w")
		laterBackup := other.writeBackupBytes()

		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join("testdata", "0.4.0", fixtureDataFile))
		c.network.Isolate("host5")
		c.startNodes()
		c.flushEpoch(1)
		require.True(c, bytes.HasPrefix(c.writeBackupBytes(), []byte("acfl backup 5\n")), "the format was raised without node 5")
		_, err := c.nodes[1].RestoreTask(c.ctx, "later", bytes.NewReader(laterBackup))
		require.ErrorContains(c, err, "upgrade every member first")

		c.network.Heal()
		time.Sleep(startupDuration)
		for _, task := range c.nodes[5].listOpenTasks() {
			require.True(c, task.ledger.GetView().HasFormat6(), "task %q does not have format 6", task.Name)
		}
	})
}

// Node 3 has only a transport. Like release 0.4.0, that refuses the confirmation as an unknown method.
func TestFirstCommandHasFormatThatEveryRunningMemberKnows(t *testing.T) {
	for _, hasEarlierRelease := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.stopNode(3)
			if o := c.options[3]; hasEarlierRelease {
				peer := require.Value(transport.New(transport.Options{
					ClusterID: o.ClusterID, NodeID: 3, ListenAddress: o.PeerListenAddress, Network: o.Network, Logger: o.Logger,
				}))
				peer.SetPeers(o.Peers)
				require.NoError(c, peer.Start())
				defer peer.Close()
			}
			time.Sleep(startupDuration)
			_, _, err := c.nodes[1].Coordinator.AddTask(c.ctx, "first")
			require.NoError(c, err)
			time.Sleep(startupDuration)
			view := c.nodes[1].ledger.GetView()
			require.True(c, view.HasFormat6() != hasEarlierRelease, "the format is %d", view.Control.FormatVersion)
		})
	}
}
