package node

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestChangeOfMinReleaseClientsIsKnownAfterRestart(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		requireChange := func(expected bool) {
			require.Value(c.getCoordinator(1).GetTask(c.ctx))
			actual := c.getCoordinator(1).Catalog.GetLoaded().HasChangedMinReleaseClients
			require.True(c, actual == expected, "HasChangedMinReleaseClients is %t, expected %t", actual, expected)
		}
		for index, settings := range []string{`{"grouping": {"clip_multiple": 2}}`, `{"grouping": {"min_release_clients": 7}}`} {
			require.Value(c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventSettings, Settings: []byte(settings)}))
			requireChange(index == 1)
		}
		c.stopNodes()
		c.startNodes()
		requireChange(true)
	})
}
