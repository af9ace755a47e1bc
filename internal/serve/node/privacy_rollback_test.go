package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestPrivateUpdateThatIsAcknowledgedAfterARollbackHasWeight(t *testing.T) {
	const linkDelay = 10 * time.Millisecond
	for _, isSealedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isSealedFirst=", isSealedFirst), func(t *testing.T) {
			runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
				c.contributeUpdate(1, 0, 0) // An empty window adds no checkpoint.
				c.closeWindows(1)
				c.flushEpoch(1)
				checkpoint := require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups[0].Checkpoints[0]
				var requests [testParameterCount]api.UploadRequest
				for marker := range requests {
					requests[marker] = c.prepareUpload(1, 0, marker)
				}
				c.network.SetDelay(linkDelay, linkDelay)
				var receipts [len(requests)]api.Receipt
				var errs [len(requests)]error
				var running sync.WaitGroup
				for marker, request := range requests {
					running.Go(func() {
						time.Sleep(time.Duration(marker) * linkDelay)
						receipts[marker], errs[marker] = c.getCoordinator(2).Upload(c.ctx, request)
					})
				}
				time.Sleep(4 * linkDelay)
				if isSealedFirst {
					running.Go(func() { c.flushEpoch(1) })
					time.Sleep(3 * linkDelay)
				}
				event := c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: checkpoint.Version})
				running.Wait()

				c.flushEpoch(1)
				model, refusalCount := c.readWorkingModel(1), 0
				for marker, err := range errs {
					if err == nil {
						if receipts[marker].Epoch > event.Version && model[marker] == 0 {
							c.Errorf("update %d of epoch %d has weight 0 after the rollback of version %d",
								marker, receipts[marker].Epoch, event.Version)
						}
						continue
					}
					refusalCount++
					if client.HasCode(err, api.CodeOverloaded) {
						_, err = c.getCoordinator(2).Upload(c.ctx, requests[marker])
					}
					c.expectCode(err, api.CodeTicketExpired)
					c.contributeUpdate(2, 0, marker) // The refusal has not used the client's window.
				}
				if refusalCount == 0 {
					c.Error("no upload was refused, expected some to overlap the rollback")
				}
			})
		})
	}
}
