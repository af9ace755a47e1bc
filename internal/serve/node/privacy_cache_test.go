package node

import (
	"path"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A reply that depends on the cached bodies reveals whether another client was assigned to the model's group.
func TestExpiredPrivateModelIsNotServedFromTheCache(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
		releaseModel := func(marker int) {
			c.contributeUpdate(1, 0, marker)
			c.closeWindows(4)
			c.flushEpoch(1)
		}
		releaseModel(0)
		name := path.Base(require.Value(c.getCoordinator(1).GetGroupModel(c.ctx, 1, api.EncodingPacked)).Location)
		require.Value(c.getCoordinator(1).GetNamedModel(c.ctx, name, ""))
		for marker := 1; marker < 8; marker++ {
			releaseModel(marker)
		}
		for id := range c.nodes {
			_, err := c.getCoordinator(id).GetNamedModel(c.ctx, name, "")
			c.expectCode(err, api.CodeModelNotFound)
		}
	})
}
