package node

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestAnchoringEndsAlthoughFormerClientsHaveLeft(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.contributeWithLocale("en-US", 0, 16)
		successor := c.createSuccessor(1, successorName)
		successor.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
		for range 6 {
			for index := range 11 {
				successor.migrateClient(fmt.Sprint("en-US", index), index)
			}
			require.Value(successor.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 5 * 24 * 3600}))
		}
		require.True(c, successor.findLiveGroup(group).AppliedUpdateCount == 66, "group %d lacks updates of its former clients", group)
		pool := successor.getCoordinator(3).Catalog.GetLoaded().Pool
		require.True(c, !pool.IsExempt(pool.GetSeed(group)),
			"the reviewer cannot split group %d, 30 days after 11 of its 16 clients migrated", group)
	})
}
