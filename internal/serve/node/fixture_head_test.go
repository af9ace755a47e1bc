package node

import (
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// An export returns the served model even if it is no entry, but a check-in then offers the initial model.
func TestEachReleasedGroupOfEveryReleaseHasAnEntry(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, _ fixtureManifest) {
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join(directory, fixtureDataFile))
		c.startNodes()
		require.Value(c.getCoordinator(1).GetTask(c.ctx))
		releasedCount := 0
		for id, group := range c.getCoordinator(1).Catalog.GetLoaded().Groups {
			if group.ReleasedVersion > 0 {
				releasedCount++
				require.True(t, group.Head.ID.Group == id, "group %d has the head %v, expected an entry of its own", id, group.Head.ID)
			}
		}
		require.True(t, releasedCount > 0, "no group has released a model")
	})
}
