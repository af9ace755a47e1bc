package node

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/testutil/require"
)

// An attempt outlasts the interval, so the leader seals each epoch before a follower has applied the previous publication.
func TestFollowersFinishBackupsIfRoundTripExceedsPauseBetweenEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var isDiskSlow atomic.Bool
		defer isDiskSlow.Store(false)
		c.configureNodes(func(options *Options) {
			options.EpochInterval = 100 * time.Millisecond
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && isDiskSlow.Load() {
					time.Sleep(200 * time.Millisecond)
				}
				return nil
			}))
		})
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

func TestBackupFinishesIfItsFirstWriteOutlastsSeveralEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.EpochInterval = 100 * time.Millisecond })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		load.Go(func() {
			for sequence := uint64(1); syncutil.Sleep(ctx, 50*time.Millisecond); sequence++ {
				require.Value(c.uploadWithSequence(1, 0, sequence))
			}
		})
		time.Sleep(time.Second)
		delayFirstWrite := sync.OnceFunc(func() { time.Sleep(2 * time.Second) })
		require.NoError(t, c.getCoordinator(2).WriteBackup(ctx, writerFunc(func(data []byte) (int, error) {
			delayFirstWrite()
			return len(data), nil
		})))
	})
}
