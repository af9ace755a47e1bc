package node

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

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
