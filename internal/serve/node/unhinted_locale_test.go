package node

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLocaleHintIgnoresClientsWithoutHint(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.contributeWithLocale("", 0, 80)
		c.contributeWithLocale("de-AT", 0, 35)
		expected := c.contributeWithLocale("de-CH", 1, 60)
		c.flushEpoch(1)
		actual := c.checkInWithLocale("new", "de", nil).Group
		require.True(c, actual == expected,
			"the hint de selects group %d, with 35 such clients; expected group %d, with 60", actual, expected)
	})
}
