package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEventsOfGroupIncludePauseOfAllGroups(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventPause})
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
		c.applyOperation(api.Operation{Type: api.EventResume})
		for group, expectedCount := range map[uint64]int{1: 2, 2: 3, 3: 2, 1000: 0} {
			events := require.Value(c.getCoordinator(1).ListEvents(c.ctx, api.EventQuery{Group: group})).Events
			require.True(c, len(events) == expectedCount, "group %d has the events %+v, expected %d", group, events, expectedCount)
		}
	})
}
