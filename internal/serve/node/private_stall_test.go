package node

import (
	"context"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A task without disk space for a release fails in the same way.
func TestPrivateWindowStaysOpenWhileReleaseFails(t *testing.T) {
	const windowSeconds = 10
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		private := c.selectTask(privateTaskName)
		var err error
		private.task, _, err = c.nodes[1].CreateTask(c.ctx, privateTaskName,
			encodePrivateTask(testParameterCount, &api.PrivacyOptions{ClipNorm: 1, WindowSeconds: windowSeconds}))
		require.NoError(c, err)
		group := private.contributeUpdate(1, 0, 0).Group
		private.closeWindows(1)
		runEpoch := func() (window, releasedCount uint64) {
			time.Sleep(windowSeconds * time.Second)
			private.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
			view := private.getCoordinator(1).Ledger.GetView()
			return view.GetOpenWindow(), view.FindSeed(group).ReleasedUpdateCount
		}
		setBlobsFailing := func(isFailing bool) {
			for id := range c.nodes {
				c.areBlobsFailing[id].Store(isFailing)
			}
		}
		setBlobsFailing(true)
		window, releasedCount := runEpoch()
		require.True(c, window == 2 && releasedCount == 0,
			"window %d is open and %d updates are released, expected 2 and 0", window, releasedCount)
		setBlobsFailing(false)
		runEpoch()
		window, releasedCount = runEpoch()
		require.True(c, window > 2 && releasedCount == 1,
			"window %d is open and %d updates are released, expected a later one and 1", window, releasedCount)
	})
}

func TestAdvanceStallsNoPrivateTaskWhoseReleaseFails(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		private := c.selectTask(privateTaskName)
		var err error
		private.task, _, err = c.nodes[1].CreateTask(c.ctx, privateTaskName,
			encodePrivateTask(testParameterCount, &api.PrivacyOptions{ClipNorm: 1}))
		require.NoError(c, err)
		group := private.contributeUpdate(1, 0, 0).Group
		private.closeWindows(1)
		for id := range c.nodes {
			c.areBlobsFailing[id].Store(true)
		}
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		_, err = private.getCoordinator(1).Flush(ctx, api.FlushRequest{AdvanceSeconds: testWindowSeconds})
		require.True(c, private.getCoordinator(1).Ledger.GetView().Control.Sealed == nil, "the epoch that ends the window is stalled")
		c.expectCode(err, api.CodeUnavailable)
		for id := range c.nodes {
			c.areBlobsFailing[id].Store(false)
		}
		private.closeWindows(1)
		view := private.getCoordinator(1).Ledger.GetView()
		window, releasedCount := view.GetOpenWindow(), view.FindSeed(group).ReleasedUpdateCount
		require.True(c, window == 3 && releasedCount == 1,
			"window %d is open and %d updates are released, expected 3 and 1", window, releasedCount)
	})
}
