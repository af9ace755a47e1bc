package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestTwoRestoresWithinASecondShareNoVersion(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		var versions [2]uint64
		for index := range versions {
			versions[index] = require.Value(c.nodes[1].RestoreTask(c.ctx, "copy", bytes.NewReader(backup.Bytes()))).Version
			require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "copy"))
			time.Sleep(10 * time.Millisecond)
		}
		if versions[1] < versions[0]+1000 {
			c.Errorf("the restored versions are %v, expected the second to be at least 1,000 higher", versions)
		}
	})
}

func TestRestoreWithEarlierClockContinuesAboveDeletedTask(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		c.configureNode(2, func(options *Options) { options.Now = func() time.Time { return time.Now().Add(time.Hour) } })
		c.stopNode(2)
		c.startNode(2)
		time.Sleep(startupDuration)
		first := require.Value(c.nodes[2].RestoreTask(c.ctx, "copy", bytes.NewReader(backup.Bytes()))).Version
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "copy"))
		second := require.Value(c.nodes[1].RestoreTask(c.ctx, "copy", &backup)).Version
		require.True(c, second > first, "the restored versions are %d and then %d, expected a rise", first, second)
	})
}
