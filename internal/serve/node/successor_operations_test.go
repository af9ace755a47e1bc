package node

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRollbackOfAMergeReturnsTheFormerClientsOfAnAnchoredGroup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		region, dialect := c.contributeWithLocale("en-US", 0, 8), c.contributeWithLocale("de-CH", 1, 4)
		successor := c.createSuccessor(1, successorName)
		merge := successor.applyOperation(api.Operation{Type: api.EventMerge, Group: dialect, Successor: region})
		successor.applyOperation(api.Operation{Type: api.EventRollback, Group: region, Version: merge.Version})
		restored := successor.migrateClient("de-CH0", 0)
		if successor.flushEpoch(1); restored == region {
			c.Fatalf("a former client of group %d is still in group %d", dialect, region)
		}
		for id, expected := range map[uint64]api.Transition{
			region:   {FormerClientCount: 8, RequiredClientCount: 6},
			restored: {FormerClientCount: 4, MigratedClientCount: 1, RequiredClientCount: 3},
		} {
			if actual := successor.findLiveGroup(id).Transition; actual == nil || *actual != expected {
				c.Errorf("the transition of group %d is %+v, expected %+v", id, actual, expected)
			}
		}
	})
}

func TestAnchoredGroupHasNoSplitAndNoDefaultSuccessor(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		region, dialect := c.contributeWithLocale("en-US", 0, 40), c.contributeWithLocale("de-CH", 1, 4)
		successor := c.createSuccessor(1, successorName)
		for index := range 20 {
			successor.migrateClient(fmt.Sprint("en-US", index), 0)
		}
		successor.flushEpoch(1)
		for _, operation := range []api.Operation{{Type: api.EventSplit, Group: region}, {Type: api.EventRetire, Group: dialect}} {
			_, err := successor.getCoordinator(1).Operate(c.ctx, operation)
			require.ErrorContains(c, err, "is anchored")
		}
		successor.applyOperation(api.Operation{Type: api.EventRetire, Group: dialect, Successor: region})
	})
}

func TestTransitionDoesNotWaitForBlockedClients(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.contributeWithLocale("en-US", 0, 3)
		require.NoError(c, c.getCoordinator(1).SetClientBlocked(c.ctx, "en-US0", true))
		if actual := c.createSuccessor(1, successorName).findLiveGroup(group).Transition.FormerClientCount; actual != 2 {
			c.Errorf("the group has %d former clients, expected 2", actual)
		}
	})
}
