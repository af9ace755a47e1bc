package payload

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestPayloadsRegainThirdCopyAfterShortAbsence(t *testing.T) {
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		c.CrashNodes(3)
		c.replicatePayloads(1, 8)
		time.Sleep(1500 * time.Millisecond)
		c.StartNodes(3)
		time.Sleep(time.Minute)
		// A lost disk and a flipped bit remove the other two copies.
		missingCount := 0
		for _, key := range c.keys {
			replies := c.fetchLocal(key)
			require.True(t, len(replies[0]) > 0 && len(replies[1]) > 0, "node 1 or 2 lacks an acknowledged payload")
			if len(replies[2]) == 0 {
				missingCount++
			}
		}
		require.True(xfail.Mark(t), missingCount == 0, "node 3 lacks %d of %d payloads", missingCount, len(c.keys))
	})
}
