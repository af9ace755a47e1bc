package node

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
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

// slowLeaseNetwork delays each request for a lease of blobs by several epochs.
type slowLeaseNetwork struct{ transport.Network }

type slowLeaseConnection struct{ net.Conn }

func (n slowLeaseNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	return slowLeaseConnection{connection}, err
}

func (c slowLeaseConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("blob.lease")) {
		time.Sleep(700 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

func TestBackupFinishesIfItsLeaseOutlastsSeveralEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		for id, options := range c.options {
			options.EpochInterval, options.Network = 100*time.Millisecond, slowLeaseNetwork{options.Network}
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		// After a start, the nodes wait for the renewal of leases before they collect a blob.
		time.Sleep(15 * time.Second)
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
		require.NoError(t, c.getCoordinator(2).WriteBackup(ctx, io.Discard))
	})
}
