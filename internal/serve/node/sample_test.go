package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// A ledger that cannot be read, as on a full disk, shows neither an erasure nor an absence.
func TestSamplesOutlastUnreadableLedger(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		require.NoError(c, c.nodes[1].ledger.Replica.Close())
		time.Sleep(2 * time.Minute)
		c.stopNode(1)
		require.True(c, c.findStoredSignature(1, "client0") != nil, "node 1 has deleted the signature of client0")
	})
}
