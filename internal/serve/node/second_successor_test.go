package node

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSuccessorKeepsGroupsAfterTransitionsWereEnded(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		groups := map[string]uint64{"en-US": c.contributeWithLocale("en-US", 0, 16), "de-CH": c.contributeWithLocale("de-CH", 1, 16)}
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"transition_share":0}}`)})
		successor, movedCount := c.createSuccessor(1, successorName), 0
		for locale, group := range groups {
			for index := range 16 {
				if successor.migrateClient(fmt.Sprint(locale, index), 0) != group {
					movedCount++
				}
			}
		}
		require.True(c, movedCount == 0, "%d of 32 clients are not in their inherited group", movedCount)
	})
}
