package node

import (
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSuccessorKeepsAGroupWithoutAnUpdateSinceItsSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.Grouping.InitialSeeds = 1 })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		c.contributeWithLocale("en-US", 0, 60)
		c.contributeWithLocale("en-GB", 2, 40)
		c.flushEpoch(1)
		c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1})
		language, dialect := c.checkInWithLocale("new", "", encodeBody(0, -1)).Group, c.checkInWithLocale("new", "", encodeBody(2, -1)).Group
		require.True(c, language != dialect, "both communities have group %d", language)
		require.NoError(c, c.nodes[1].EraseClient(c.ctx, "en-GB1"))

		successor := c.createSuccessor(2, successorName)
		for clientID, expected := range map[string]uint64{"en-US0": language, "en-GB0": dialect, "en-GB1": 0} {
			actual := successor.readFormerGroup(clientID)
			require.True(c, actual == expected, "%s has the former group %d, expected %d", clientID, actual, expected)
		}
		count := successor.findLiveGroup(dialect).Transition.FormerClientCount
		require.True(c, count == 39, "the dialect has %d former clients, expected 39", count)
	})
}
