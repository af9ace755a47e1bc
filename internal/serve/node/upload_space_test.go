package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestUploadThatDoesNotFitRefusesNoSmallerOne(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const spareBytes = 1 << 20
		for id := range c.nodes {
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetPublicationBytes()+spareBytes)
		}
		coordinator := c.getCoordinator(1)
		view := coordinator.Ledger.GetView()
		err := coordinator.Payloads.Replicate(c.ctx, payload.Key{Stamp: view.GetOpenEpoch()}, make([]byte, 2*spareBytes), view.Control.Voters)
		require.ErrorContains(c, err, segment.ErrNoSpace.Error())
		time.Sleep(time.Second)
		for id := range c.nodes {
			require.ErrorIs(c, c.getCoordinator(id).Payloads.CheckWritable(), segment.ErrNoSpace)
		}

		_, err = coordinator.AdmitUpload(c.ctx, "client0", 1)
		require.NoError(c, err)
		c.contributeUpdate(1, 0, 0)
		time.Sleep(time.Minute)
		for id := range c.nodes {
			alarms := c.getCoordinator(id).GetStatus().Alarms
			require.True(c, len(alarms) == 0, "node %d still has the alarms %q", id, alarms)
		}
	})
}
