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
