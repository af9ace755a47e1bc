package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestResetIsAnEvent(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.openTrial()
		for index := range 5 {
			report := buildReport(c.checkInEvaluator(index))
			report.ServedLoss = new(0.01)
			require.NoError(c, c.getCoordinator(1).ReportEvaluation(c.ctx, formatEvaluatorID(index), report))
		}
		c.flushEpoch(1)
		c.flushEpoch(1)
		events := require.Value(c.getCoordinator(2).ListEvents(c.ctx, api.EventQuery{Group: group})).Events
		events = slices.DeleteFunc(events, func(event api.Event) bool { return event.Type != api.EventReset })
		require.True(c, len(events) == 1 && strings.HasSuffix(events[0].Description, "dropped 5 updates."),
			"the reset events are %+v, expected one of 5 updates", events)
		for _, actual := range require.Value(c.getCoordinator(3).ListGroups(c.ctx)).Groups {
			require.True(c, actual.ID != group || actual.Release.DroppedUpdateCount == 5,
				"the release is %+v, expected 5 dropped updates", actual.Release)
		}
	})
}
