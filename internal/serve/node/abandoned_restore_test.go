package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestAbandonedRestoresDoNotCountAsLackOfSpace(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		leader, first, second := c.listNodes()
		var group uint64
		for marker := range 16 {
			group = c.contributeUpdate(leader, 0, marker).Group
		}
		setBlocked := func(isBlocked bool) {
			c.areBlobsBlocked[first].Store(isBlocked)
			c.areBlobsBlocked[second].Store(isBlocked)
		}
		setBlocked(true)
		taskLedger := c.getCoordinator(leader).Ledger
		epoch := require.Value(taskLedger.RequestSeal(c.ctx, 0, false))
		time.Sleep(time.Second)
		for range 2 {
			require.Value(taskLedger.AddReplacement(c.ctx, leader)).Close(c.ctx)
		}
		time.Sleep(time.Second)
		require.True(c, taskLedger.GetView().Control.Sealed.GetRestartCount() == 2, "the seal is %v", taskLedger.GetView().Control.Sealed)
		setBlocked(false)
		require.Value(taskLedger.WaitForVersion(c.ctx, epoch))
		require.True(c, c.readServedModel(group)[0] > 0, "epoch %d has released nothing", epoch)
	})
}
