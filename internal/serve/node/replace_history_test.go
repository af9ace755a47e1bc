package node

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestReplacementIsTheLatestReleaseOfEachGroup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		backup := c.writeTrainedBackup()
		group := c.contributeWithLocale("en", 0, 20)
		c.flushEpoch(1)
		before := require.Value(c.getCoordinator(1).GetGroupHistory(c.ctx, group)).Releases
		event := require.Value(c.tryReplace(backup, nil))
		releases := require.Value(c.getCoordinator(1).GetGroupHistory(c.ctx, group)).Releases
		last := releases[len(releases)-1]
		require.True(c, len(releases) == len(before)+1 && last.Version == event.Version && last.AppliedUpdateCount == 11 && last.Support > 0,
			"the releases %+v became %+v, expected one more of version %d with 11 updates", before, releases, event.Version)
	})
}
