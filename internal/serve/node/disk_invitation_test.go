package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSmallDisksLimitTheInvitations(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const askCount, spareBytes = 200, 64 << 10
		c.contributeUpdate(1, 0, 0)
		countInvitations := func(firstMarker int) (count int) {
			for marker := range askCount {
				if c.sendAsk(1, firstMarker+marker).Deferral != api.DeferralCapacity {
					count++
				}
			}
			return count
		}
		require.True(c, countInvitations(1) == askCount, "clients are deferred although the disks are large")
		for id := range c.nodes {
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetPublicationBytes()+spareBytes)
		}
		// Without pressure, only the rate can defer a client.
		limit := c.getCoordinator(1).Capacity.GetLimit()
		count := countInvitations(1 + askCount)
		require.True(c, limit.Pressure == 0 && 0 < count && count < askCount/2,
			"%d of %d clients were invited under the limit %+v, expected a minority, without pressure", count, askCount, limit)
	})
}
