package node

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestResendThroughAnotherNodeIsAppliedOnce(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		resent := c.prepareUpload(1, 0, 0)
		receipt := c.sendUpload(1, resent)
		c.sendUpload(2, resent)
		c.contributeUpdate(3, 0, 1)
		c.flushEpoch(1)
		if model := c.readWorkingModel(receipt.Group); model[0] <= 0 || model[0] != model[1] {
			c.Errorf("the resent update has coefficient %g, and the one sent once %g", model[0], model[1])
		}

		time.Sleep(2 * c.options[1].TicketLifetime)
		receipt.Duplicate = true
		if repeated := c.sendUpload(3, resent); repeated != receipt {
			c.Errorf("after the ticket expired the receipt is %+v, expected %+v", repeated, receipt)
		}
		resent.Sequence++
		_, err := c.getCoordinator(3).Upload(c.ctx, resent)
		c.expectCode(err, api.CodeTicketExpired)
	})
}

func TestServedModelWaitsForDistinctClients(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		lastMarker := grouping.DefaultConfig().MinReleaseClients - 1
		for marker := range lastMarker + 1 {
			group := c.contributeUpdate(1, 0, marker).Group
			c.flushEpoch(1)
			served, working := c.readServedModel(group), c.readWorkingModel(group)
			if marker < lastMarker && slices.Max(served) != 0 || marker == lastMarker && !(slices.Min(served[:marker+1]) > 0) {
				c.Fatalf("after %d clients the served model is %v and the working model %v", marker+1, served, working)
			}
		}
	})
}

func TestUpdatesOfAStoppedIngressAreRebuilt(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		receipt := c.contributeUpdate(1, 0, 0)
		c.stopNode(1)
		time.Sleep(startupDuration)
		c.flushEpoch(2)
		if model := c.readWorkingModel(receipt.Group); model[0] <= 0 {
			c.Errorf("the update is missing from %v", model)
		}
	})
}

func TestRollbackUndoesAMerge(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		var kept, merged uint64
		for marker := range grouping.DefaultConfig().MinReleaseClients {
			kept = c.contributeUpdate(1, 0, marker).Group
			merged = c.contributeUpdate(2, 1, 16+marker).Group
		}
		c.flushEpoch(1)
		keptModel, mergedModel := c.readServedModel(kept), c.readServedModel(merged)

		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: merged, Successor: kept})
		if redirect, err := c.getCoordinator(3).GetGroupModel(c.ctx, merged, api.EncodingF32); err != nil || redirect.Group != kept {
			c.Fatalf("group %d redirects to %d with error %v, expected %d", merged, redirect.Group, err, kept)
		}
		if model := c.readServedModel(kept); model[0] <= 0 || model[16] <= 0 {
			c.Fatalf("the merged model %v lacks the updates of one group", model)
		}
		_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventMerge, Group: merged, Successor: kept})
		c.expectCode(err, api.CodeOperationRejected)

		rollback := c.applyOperation(api.Operation{Type: api.EventRollback, Group: kept, Version: merge.Version})
		later, err := c.getCoordinator(3).ListEvents(c.ctx, api.EventQuery{After: rollback.Sequence})
		require.NoError(c, err)
		restored := later.Events[0].Child
		if restored == merged || !slices.Equal(c.readServedModel(restored), mergedModel) ||
			!slices.Equal(c.readServedModel(kept), keptModel) {
			c.Errorf("groups %d and %d do not serve the models from before the merge", kept, restored)
		}
		if group := c.contributeUpdate(1, 1, 31).Group; group != restored {
			c.Errorf("the merged community is in group %d, expected %d", group, restored)
		}
	})
}

func TestLostPayloadStallsPublicationUntilDiscarded(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		receipt := c.contributeUpdate(1, 0, 0)
		c.removeFromAllNodes(payloadDirectory)
		if _, err := c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{}); err == nil {
			c.Fatal("an epoch was published without its payload")
		}
		_, err := c.getCoordinator(1).AdmitUpload(c.ctx, "new client", 1)
		c.expectCode(err, api.CodeOverloaded)
		_, err = c.getCoordinator(1).AdmitUpload(c.ctx, "client0", receipt.Sequence)
		require.NoError(c, err)
		if alarms := c.getCoordinator(2).GetStatus().Alarms; len(alarms) == 0 {
			c.Error("the stalled epoch raised no alarm")
		}

		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: receipt.Epoch})
		if status := c.getCoordinator(1).GetStatus(); status.DiscardedUpdateCount != 1 || status.AppliedUpdateCount != 0 {
			c.Errorf("status is %+v, expected one discarded update", status)
		}
	})
}

func TestRestoreKeepsUpdatesAndStartsANewGeneration(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		beforeBackup, afterBackup := c.prepareUpload(1, 0, 0), c.prepareUpload(1, 0, 1)
		receipt := c.sendUpload(1, beforeBackup)
		var file bytes.Buffer
		require.NoError(c, c.getCoordinator(2).WriteBackup(c.ctx, &file))
		expectedModel := c.readWorkingModel(receipt.Group)
		laterReceipt := c.sendUpload(1, afterBackup)
		_, err := c.getCoordinator(1).Restore(c.ctx, bytes.NewReader(file.Bytes()))
		c.expectCode(err, api.CodeTaskConflict)

		restored := startCluster(c.T)
		restored.task = c.task
		_, err = restored.getCoordinator(1).Restore(c.ctx, bytes.NewReader(file.Bytes()[:file.Len()-1]))
		c.expectCode(err, api.CodeMalformedBody)
		event, err := restored.getCoordinator(1).Restore(c.ctx, &file)
		require.NoError(c, err)
		if event.Type != api.EventRestore || event.Version <= laterReceipt.Epoch {
			c.Errorf("restore event is %+v, expected a version above %d", event, laterReceipt.Epoch)
		}
		if model := restored.readWorkingModel(receipt.Group); model[0] <= 0 || !slices.Equal(model, expectedModel) {
			c.Errorf("restored model is %v, expected %v", model, expectedModel)
		}
		if !restored.sendUpload(3, beforeBackup).Duplicate || restored.sendUpload(3, afterBackup).Duplicate {
			c.Error("the restored cluster does not deduplicate exactly the updates in the backup")
		}
		restored.flushEpoch(3)
		if status := restored.getCoordinator(3).GetStatus(); status.AppliedUpdateCount != 2 {
			c.Errorf("status is %+v, expected 2 applied updates", status)
		}
	})
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for _, settings := range []string{`{"unknown":1}`, `{"client_config":{"a":1},"grouping":{"step_size":-1}}`, `[]`} {
			_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventSettings, Settings: []byte(settings)})
			c.expectCode(err, api.CodeInvalidSettings)
		}
		if task, err := c.getCoordinator(1).GetTask(c.ctx); err != nil || !bytes.Equal(task.ClientConfig, c.task.ClientConfig) {
			c.Errorf("client_config is %s with error %v, expected %s", task.ClientConfig, err, c.task.ClientConfig)
		}
	})
}

func TestRequestInProgressEndsWhenTheQuorumIsLost(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.network.Isolate("host1")
		// The clock is simulated. Without the quorum check, a check-in would wait for its 5 s timeout.
		startTime := time.Now()
		_, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{ClientID: "client", TaskID: c.task.TaskID})
		if elapsed := time.Since(startTime); err == nil || elapsed > 2*time.Second {
			c.Errorf("the check-in ended after %s with error %v", elapsed, err)
		}
	})
}

// A client keeps its ETag when the operator moves the address to a cluster with a new task.
func TestTasksWithEqualParametersHaveDifferentETags(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		other := startCluster(c.T)
		other.createTask("other")
		model, err := c.getCoordinator(1).GetGroupModel(c.ctx, 1, api.EncodingF32)
		require.NoError(c, err)
		otherModel, err := other.getCoordinator(1).GetGroupModel(c.ctx, 1, api.EncodingF32)
		require.NoError(c, err)
		if model.ETag == otherModel.ETag {
			c.Errorf("two different bodies have the ETag %s", model.ETag)
		}
	})
}
