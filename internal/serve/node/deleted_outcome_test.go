package node

import (
	"bytes"
	"context"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/server"
	"github.com/acfl/acfl/internal/testutil/require"
)

// serveUploadDuringDeletion commits an upload, whose request fails with failure once the task has been backed up and deleted.
// It restores the backup, and returns the error that the server gets for that request.
func (c *testCluster) serveUploadDuringDeletion(failure error, restoresBeforeReply bool) error {
	named := c.addNamedTask("emoji")
	request := named.prepareUpload(1, 0, 0)
	var backup bytes.Buffer
	restoreBackup := func() { require.Value(c.nodes[1].RestoreTask(c.ctx, named.taskName, &backup)) }
	err := c.nodes[2].UseTask(c.ctx, named.taskName, func(ctx context.Context, coordinator server.Coordinator) error {
		require.Value(coordinator.Upload(ctx, request))
		named.flushEpoch(1)
		require.NoError(c, named.getCoordinator(1).WriteBackup(c.ctx, &backup))
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, named.taskName))
		if restoresBeforeReply {
			restoreBackup()
		}
		<-ctx.Done()
		return failure
	})
	if !restoresBeforeReply {
		restoreBackup()
	}
	require.Value(named.getCoordinator(1).GetLatestReceipt(c.ctx, request.ClientID))
	return err
}

func expectUnknownOutcome(t require.TestingT, err error) {
	t.Helper()
	require.True(t, err != nil && !isRefusal(err), "the applied upload ended with %v, expected an unknown outcome", err)
}

func TestUploadOfRestoredTaskIsNotRefused(t *testing.T) {
	for _, failure := range []error{
		context.Canceled, api.NewProblem(api.CodeOutcomeUnknown, "no confirmation"), api.NewProblem(api.CodeInternal, "no confirmation"),
	} {
		runWithCluster(t, func(c *testCluster) {
			expectUnknownOutcome(c, c.serveUploadDuringDeletion(failure, true))
		})
	}
}

func TestUploadThatEndsWithDeletionIsNotInLaterRestore(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		err := c.serveUploadDuringDeletion(context.Canceled, false)
		expectUnknownOutcome(c, err)
	})
}
