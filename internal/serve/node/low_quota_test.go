package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLowUpdateQuotaLimitsConcurrentSenders(t *testing.T) {
	const senderCount, updatesPerSecond, secondCount = 40, 2, 20
	runWithSlowDisks(t, func(c *testCluster, setSyncDelay func(uint64, time.Duration)) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_updates_per_second":2}}`)})
		var requests []api.UploadRequest
		for index := range senderCount {
			clientID := fmt.Sprint("sender", index)
			reply := c.checkInWithLocale(clientID, "", encodeBody(0, -1))
			requests = append(requests, api.UploadRequest{
				ClientID: clientID, Sequence: 1, Ticket: reply.Ticket, ExampleCount: 1, Body: encodeBody(0, 0),
			})
		}
		time.Sleep(2 * time.Second)
		for id := range c.nodes {
			setSyncDelay(id, 10*time.Millisecond)
		}
		for range secondCount {
			var senders sync.WaitGroup
			for index := range requests {
				senders.Go(func() {
					if c.serveUpload(1, requests[index]) == nil {
						requests[index].Sequence++
					}
				})
			}
			time.Sleep(time.Second)
			senders.Wait()
		}
		// One upload of each sender can be admitted before the first is counted.
		count, maxCount := c.getCoordinator(1).GetStatus().AcceptedUpdateCount, uint64(updatesPerSecond*(secondCount+2)+senderCount)
		require.True(c, count >= secondCount && count < senderCount*secondCount,
			"%d updates were accepted, expected some receipts and some refusals", count)
		require.True(c, count <= maxCount, "%d updates were accepted, expected at most %d", count, maxCount)
	})
}
