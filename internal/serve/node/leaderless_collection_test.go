package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestFollowerThatIsCutFromTheLeaderCollectsPublishedPayloads(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, ingress, cut := c.listNodes()
		c.network.Partition([]string{fmt.Sprint("host", leader)}, []string{fmt.Sprint("host", cut)})
		c.contributeUpdate(ingress, 0, 0)
		isEmpty := func() bool { return c.getCoordinator(cut).Payloads.GetSpace().LiveBytes == 0 }
		if time.Sleep(startupDuration); isEmpty() {
			c.Fatalf("node %d does not hold the unpublished payload", cut)
		}
		for range 1 + ledger.StampWindow {
			c.flushEpoch(leader)
		}
		require.WaitUntil(c, time.Minute, "the published payload is collected", isEmpty)
	})
}
