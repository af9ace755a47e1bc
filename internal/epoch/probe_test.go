package epoch

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// An epoch's transfers saturate a slow link, which then carries many bytes too. On a faster link the same calls build a queue
// that delays the echoes just as much, and on the fastest they build none. The limit is for each of four connections.
func TestProbeFindsASaturatedSlowLink(t *testing.T) {
	for bytesPerSecond, isSlow := range map[int]bool{1 << 20: true, 2 << 20: false, 100 << 20: false} {
		synctest.Test(t, func(t *testing.T) {
			download, reply := transport.Method{Name: "download", Bulk: true}, make([]byte, 64<<10)
			c := storetest.StartCluster(t, 2, func(node *storetest.Node[*transport.Transport]) (*transport.Transport, error) {
				node.Transport.Handle(methodEcho, handleEcho)
				node.Transport.Handle(download, func(context.Context, uint64, []byte) ([]byte, error) { return reply, nil })
				return node.Transport, nil
			})
			c.Network.LimitBandwidth([]string{storetest.FormatHost(2)}, []string{storetest.FormatHost(1)}, bytesPerSecond)
			runner := &Runner{Options: Options{Transport: c.Nodes[1].Transport}}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second+linkProbeTimeout)
			var downloads sync.WaitGroup
			defer downloads.Wait()
			defer cancel()
			for range 256 {
				downloads.Go(func() {
					for ctx.Err() == nil {
						_, _ = runner.Transport.Call(ctx, 2, download, nil)
						time.Sleep(time.Second)
					}
				})
			}
			time.Sleep(5 * time.Second)
			request := &epochpb.ProbeLinksRequest{Nodes: []uint64{2}, MaxBytes: minProbeBytes}
			byteCount := require.Value(runner.handleProbeLinks(ctx, 1, request)).EchoedBytes[2]
			require.True(t, byteCount < minProbeBytes/degradedLinkDivisor == isSlow,
				"a probe counts %d of %d bytes on a busy link of %d bytes a second", byteCount, minProbeBytes, bytesPerSecond)
		})
	}
}
