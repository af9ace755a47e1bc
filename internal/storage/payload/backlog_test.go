package payload

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// Node 3 could store every fragment within two syncs, since a sync covers all that wait.
// `acfl cluster status` gives WaitForMargin one second.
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
		require.NoError(xfail.Mark(t), store.WaitForMargin(ctx))
	})
}
