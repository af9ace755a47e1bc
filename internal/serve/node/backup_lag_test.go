package node

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

// An attempt outlasts the interval, so the leader seals each epoch before a follower has applied the previous publication.
func TestFollowersFinishBackupsIfRoundTripExceedsPauseBetweenEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var isDiskSlow atomic.Bool
		defer isDiskSlow.Store(false)
		for id, options := range c.options {
			options.EpochInterval = 100 * time.Millisecond
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && isDiskSlow.Load() {
					time.Sleep(200 * time.Millisecond)
				}
				return nil
			}))
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		isDiskSlow.Store(true)
		c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		time.Sleep(5 * time.Second)
		for id := range c.options {
			ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
			require.NoError(t, c.getCoordinator(id).WriteBackup(ctx, io.Discard))
			cancel()
		}
	})
}
