package node

import (
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) releaseModel(firstMarker int) api.Model {
	var group uint64
	for index := range 8 {
		group = c.contributeUpdate(1, 0, firstMarker+index).Group
	}
	c.flushEpoch(1)
	return require.Value(c.getCoordinator(1).GetGroupModel(c.ctx, group, api.EncodingF32))
}

func TestRestartedNodeServesRecentModelURL(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.stopNode(3)
		time.Sleep(startupDuration)
		// The initial model and the last but one stay available in the published state.
		c.releaseModel(0)
		former := c.releaseModel(8)
		c.releaseModel(16)
		current := c.releaseModel(24)
		require.True(c, former.Location != current.Location, "two releases kept the URL %s", former.Location)
		name := strings.TrimPrefix(former.Location, api.ModelsPath)
		require.Value(c.getCoordinator(1).GetNamedModel(c.ctx, name, ""))
		c.startNode(3)
		require.WaitUntil(c, time.Minute, "node 3 is ready", func() bool { return c.nodes[3].CheckReady() == nil })
		require.Value(c.getCoordinator(3).GetNamedModel(c.ctx, strings.TrimPrefix(current.Location, api.ModelsPath), ""))
		_, err := c.getCoordinator(3).GetNamedModel(c.ctx, name, "")
		require.NoError(c, err)
	})
}

func TestRecentModelURLSurvivesRestartOfAllNodes(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.releaseModel(0)
		name := strings.TrimPrefix(c.releaseModel(8).Location, api.ModelsPath)
		c.releaseModel(16)
		currentName := strings.TrimPrefix(c.releaseModel(24).Location, api.ModelsPath)
		require.Value(c.getCoordinator(1).GetNamedModel(c.ctx, name, ""))
		expectedVersion := c.getCoordinator(1).GetStatus().Version
		c.stopNodes()
		c.startNodes()
		version := c.getCoordinator(1).GetStatus().Version
		require.True(c, version == expectedVersion, "the version is %d after the restart, expected %d", version, expectedVersion)
		require.Value(c.getCoordinator(1).GetNamedModel(c.ctx, currentName, ""))
		_, err := c.getCoordinator(1).GetNamedModel(c.ctx, name, "")
		require.NoError(c, err)
	})
}
