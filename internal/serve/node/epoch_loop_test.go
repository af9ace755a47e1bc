package node

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/testutil/require"
)

// startClusterWithSlowPayloads has a task of largeParameterCount, whose payloads take writeDuration to store.
func startClusterWithSlowPayloads(t *testing.T, writeDuration time.Duration) *testCluster {
	c := newCluster(t, testNodeCount)
	c.configureNodes(func(options *Options) {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, payloadDirectory) {
				time.Sleep(writeDuration)
			}
			return nil
		}))
	})
	c.formatNodes()
	c.startNodes()
	var err error
	c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, encodePrivateTask(largeParameterCount, nil))
	require.NoError(t, err)
	c.network.SetDelay(time.Millisecond, time.Millisecond)
	return c
}

func TestLoopOfOperatorCommandsFencesNoLargeUpload(t *testing.T) {
	newFlush := func(advanceSeconds float64) func(context.Context, *coordinator.Coordinator) error {
		return func(ctx context.Context, node *coordinator.Coordinator) error {
			_, err := node.Flush(ctx, api.FlushRequest{AdvanceSeconds: advanceSeconds})
			return err
		}
	}
	for name, sendCommand := range map[string]func(context.Context, *coordinator.Coordinator) error{
		"flush": newFlush(0), "advance": newFlush(1),
		"operation": func(ctx context.Context, node *coordinator.Coordinator) error {
			_, err := node.Operate(ctx, api.Operation{Type: api.EventSettings, Settings: []byte(`{}`)})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClusterWithSlowPayloads(t, 100*time.Millisecond)
				request := c.prepareUpload(1, 0, 0)
				request.Body = drawPackedBody(0)
				ctx, cancel := context.WithCancel(c.ctx)
				var loop sync.WaitGroup
				loop.Go(func() {
					for ctx.Err() == nil {
						if err := sendCommand(ctx, c.getCoordinator(2)); err != nil && ctx.Err() == nil {
							t.Error(err)
							return
						}
					}
				})
				time.Sleep(300 * time.Millisecond)
				_, err := c.getCoordinator(1).Upload(c.ctx, request)
				cancel()
				loop.Wait()
				require.NoError(t, err)
			})
		})
	}
}

func TestLargeTaskIsBackedUpUnderShortInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.EpochInterval = 100 * time.Millisecond })
		c.formatNodes()
		c.startNodes()
		_, _, err := c.getCoordinator(1).CreateTask(c.ctx, encodePrivateTask(largeParameterCount, nil))
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		require.NoError(t, c.getCoordinator(2).WriteBackup(ctx, io.Discard))
	})
}

// The backup's delay then ends between the leader's proposal of a seal and its application.
func TestBackupFinishesIfIntervalBarelyExceedsMinEpochDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.EpochInterval = 510 * time.Millisecond })
		c.formatNodes()
		c.startNodes()
		_, _, err := c.getCoordinator(1).CreateTask(c.ctx, encodePrivateTask(1<<19, nil))
		require.NoError(t, err)
		c.network.SetDelay(20*time.Millisecond, 20*time.Millisecond)
		for id := range c.options {
			time.Sleep(5 * time.Second)
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			require.NoError(t, c.getCoordinator(id).WriteBackup(ctx, io.Discard))
			cancel()
		}
	})
}

// An operation is pending at each publication, which the leader applies before any follower.
func TestBackupFinishesUnderLoopOfOperations(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		var loops sync.WaitGroup
		defer loops.Wait()
		defer cancel()
		leader := c.getCoordinator(c.nodes[1].ledger.Replica.GetStatus().LeaderID)
		loops.Go(func() {
			for syncutil.Sleep(ctx, 13*time.Millisecond) {
				loops.Go(func() {
					if _, err := leader.Operate(ctx,
						api.Operation{Type: api.EventSettings, Settings: []byte(`{}`)}); err != nil && ctx.Err() == nil {
						c.Error(err)
					}
				})
			}
		})
		time.Sleep(time.Second)
		for id := range c.options {
			require.NoError(c, c.getCoordinator(id).WriteBackup(ctx, io.Discard))
		}
	})
}
