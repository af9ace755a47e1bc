package payload

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Node 3 could store every fragment within two syncs, since a sync covers all that wait.
func TestMarginKeepsUpWithUploadsWhileAStorageNodeIsSlow(t *testing.T) {
	const syncDelay, uploadInterval, uploadCount, payloadBytes = 200 * time.Millisecond, 5 * time.Millisecond, 400, 100_000
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		delaySyncs(c.Nodes[3].Disk, syncDelay)
		store, data := c.Nodes[1].Store, make([]byte, payloadBytes)
		var uploads errgroup.Group
		for index := range uploadCount {
			key := Key{Stamp: 1, Attempt: [16]byte{byte(index), byte(index >> 8)}}
			uploads.Go(func() error { return store.Replicate(t.Context(), key, data, c.Voters) })
			time.Sleep(uploadInterval)
		}
		require.NoError(t, uploads.Wait())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, store.WaitForMargin(ctx))
	})
}

// The uploads continue during each wait here, and a backlog from an absence of node 3 precedes them.
func TestMarginRecoversUnderContinuousUploadsWhileAStorageNodeIsSlow(t *testing.T) {
	const syncDelay, uploadInterval, payloadBytes = 200 * time.Millisecond, 5 * time.Millisecond, 100_000
	runWithOptions(t, 3, Options{}, func(t *testing.T, c *testCluster) {
		c.CrashNodes(3)
		store, data := c.Nodes[1].Store, make([]byte, payloadBytes)
		loadCtx, stopLoad := context.WithCancel(t.Context())
		var uploads errgroup.Group
		uploads.Go(func() error {
			for index := 0; syncutil.Sleep(loadCtx, uploadInterval); index++ {
				key := Key{Stamp: 1, Attempt: [16]byte{byte(index), byte(index >> 8)}}
				uploads.Go(func() error { return store.Replicate(t.Context(), key, data, c.Voters) })
			}
			return nil
		})
		defer func() { stopLoad(); require.NoError(t, uploads.Wait()) }()
		time.Sleep(200 * time.Millisecond)
		c.StartNodes(3)
		delaySyncs(c.Nodes[3].Disk, syncDelay)
		time.Sleep(2 * time.Second)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.NoError(t, store.WaitForMargin(ctx))
		}
	})
}
