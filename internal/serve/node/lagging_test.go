package node

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/server"
	"github.com/acfl/acfl/internal/testutil/require"
)

// serveAfterMissedChange calls change, which uses node 1, and sends a request to a follower that has not yet received it.
func (c *testCluster) serveAfterMissedChange(change func(), request func(context.Context, server.Coordinator) error) error {
	c.Helper()
	if leaderID := c.nodes[1].ledger.Replica.GetHealth().LeaderID; leaderID != 1 {
		require.NoError(c, c.nodes[leaderID].ledger.Replica.OfferLeadership(c.ctx, 1))
	}
	c.network.SetDelay(20*time.Millisecond, 20*time.Millisecond)
	time.Sleep(5 * time.Second)
	previous := c.getCoordinator(2).Ledger.GetView().Catalog
	change()
	if c.getCoordinator(2).Ledger.GetView().Catalog != previous {
		c.Fatal("node 2 has applied the change, expected it to lag")
	}
	return c.nodes[2].UseTask(c.ctx, c.taskName, request)
}

func buildUploadCall(request api.UploadRequest) func(context.Context, server.Coordinator) error {
	return func(ctx context.Context, coordinator server.Coordinator) error {
		_, err := coordinator.Upload(ctx, request)
		return err
	}
}

func TestLaggingNodeGivesNoAnswerOfADeletedTask(t *testing.T) {
	type requestFunc = func(context.Context, server.Coordinator) error
	for name, buildRequest := range map[string]func(accepted api.UploadRequest) requestFunc{
		"receipt": buildUploadCall,
		"conflict": func(request api.UploadRequest) requestFunc {
			request.Body = encodeBody(0, 1)
			return buildUploadCall(request)
		},
		"reference": func(api.UploadRequest) requestFunc {
			return func(ctx context.Context, coordinator server.Coordinator) error {
				_, err := coordinator.GetReference(ctx, api.ReferencePlain)
				return err
			}
		},
		"evaluation ticket": func(request api.UploadRequest) requestFunc {
			return func(ctx context.Context, coordinator server.Coordinator) error {
				return coordinator.ReportEvaluation(ctx, request.ClientID, api.EvaluationReport{Ticket: "of another task"})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(c *testCluster) {
				named := c.addNamedTask("emoji")
				accepted := named.prepareUpload(1, 0, 0)
				named.sendUpload(1, accepted)
				deleteTask := func() { require.NoError(c, c.nodes[1].DeleteTask(c.ctx, named.taskName)) }
				err := named.serveAfterMissedChange(deleteTask, buildRequest(accepted))
				// The deletion ends a request without a verdict, so its caller repeats it.
				if errors.Is(err, context.Canceled) {
					err = c.nodes[2].UseTask(c.ctx, named.taskName, buildRequest(accepted))
				}
				c.expectCode(err, api.CodeTaskNotFound)
			})
		})
	}
}

func (c *testCluster) setTaskEnded(isEnded bool) {
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: fmt.Appendf(nil, `{"ended":%t}`, isEnded)})
}

func TestLaggingNodeAcceptsNoUpdateAfterTheEnd(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		upload := buildUploadCall(c.prepareUpload(1, 0, 0))
		c.expectCode(c.serveAfterMissedChange(func() { c.setTaskEnded(true) }, upload), api.CodeTaskEnded)
		_, err := c.getCoordinator(1).GetLatestReceipt(c.ctx, "client0")
		c.expectCode(err, api.CodeReceiptNotFound)
	})
}

func TestLaggingNodeAcceptsAnUpdateOfAResumedTask(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		upload := buildUploadCall(c.prepareUpload(1, 0, 0))
		c.setTaskEnded(true)
		require.NoError(c, c.serveAfterMissedChange(func() { c.setTaskEnded(false) }, upload))
	})
}
