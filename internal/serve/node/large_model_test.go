package node

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// largeModelCluster has a model that dominates the disks, on 8 nodes, so that a fragment is a quarter of a blob.
type largeModelCluster struct {
	*testCluster
	community, releaseCount int
}

const largeParameterCount = 1 << 18

func startLargeModelCluster(t *testing.T) *largeModelCluster {
	c := &largeModelCluster{testCluster: newCluster(t, 8)}
	c.formatNodes()
	c.startNodes()
	spec := client.TaskSpec{Parameters: client.Parameters{
		"w": slices.Repeat([]float32{1}, largeParameterCount),
	}, Options: api.TaskOptions{SignatureSize: testSignatureSize}}
	var err error
	c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)), api.WithAudit)
	require.NoError(t, err)
	c.applyOperation(api.Operation{
		Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"grouping":{"min_release_clients":1}}`),
	})
	return c
}

// releaseModel publishes one update of c.community in a new hour of task time, and returns its group.
func (c *largeModelCluster) releaseModel() uint64 {
	var builder tensor.Builder
	builder.AddTensor(require.Value(tensor.Parse(encodeBody(c.community, -1))).Tensors[0])
	builder.AddFloats("w", []int{largeParameterCount},
		slices.Repeat([]float32{1, 0.3 - float32(c.community)}, largeParameterCount/2), tensor.I8)
	request := c.prepareUpload(1, c.community, c.releaseCount)
	request.Body, c.releaseCount = builder.Encode(), c.releaseCount+1
	group := c.sendUpload(1, request).Group
	require.Value(c.getCoordinator(1).Ledger.AdvanceTime(c.ctx, time.Hour))
	return group
}

func (c *largeModelCluster) collectGarbage() {
	for range 3 {
		c.flushEpoch(1)
	}
	time.Sleep(15 * time.Second)
}

// countModels returns the size of the distinct live chunks, in models.
func (c *largeModelCluster) countModels() float64 {
	byteCounts := map[blob.Digest]int{}
	for _, digest := range catalog.ListDigests(c.getCoordinator(1).Ledger.GetView()) {
		byteCounts[digest] = len(require.Value(c.getCoordinator(1).Catalog.StreamChunk(c.ctx, digest)))
	}
	totalBytes := 0
	for _, byteCount := range byteCounts {
		totalBytes += byteCount
	}
	return float64(totalBytes) / (4 * largeParameterCount)
}

// measureBlobs returns the size of a node's blobs of the selected task in models, once the garbage is collected.
func (c *largeModelCluster) measureBlobs(ids ...uint64) (meanModelCount float64) {
	c.collectGarbage()
	for _, id := range ids {
		options := c.options[id]
		if c.taskName != api.DefaultTaskName {
			options.DataDirectory = options.getTaskPath(c.nodes[id].findLocalTask(c.taskName).NamedTask)
		}
		fileBytes := storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))
		liveBytes := c.getCoordinator(id).Capacity.Blobs.GetSpace().LiveBytes
		require.True(c, float64(fileBytes)*(1-blob.MaxGarbageFraction) <= float64(liveBytes),
			"node %d has %d bytes in files, and %d are live", id, fileBytes, liveBytes)
		meanModelCount += float64(liveBytes) / float64(4*largeParameterCount*len(ids))
	}
	return meanModelCount
}

func TestModelsAreOnlyFragmentsAndCheckpointsStayExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		allNodes := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
		var group uint64
		var models []api.Model
		for range 8 {
			group = c.releaseModel()
			models = append(models, require.Value(c.getCoordinator(2).GetGroupModel(c.ctx, group, api.EncodingF32)))
		}
		// Only the task is whole. It is about one model.
		dispersedCount := c.countModels() - 1
		expectedCount := 1 + dispersedCount/4
		expectSize := func(subject string, actual, expected float64) {
			t.Helper()
			if actual > expected+0.1 {
				t.Errorf("%s stores %.2f models, expected %.2f", subject, actual, expected)
			}
		}
		expectSize("the mean node", c.measureBlobs(allNodes...), expectedCount)

		c.replaceDisks(8)
		require.NoError(t, c.nodes[1].ensureBlobMargin(c.ctx))
		expectSize("the node that rejoined", c.measureBlobs(8), expectedCount)

		former := models[len(models)-3]
		named := require.Value(c.getCoordinator(8).GetNamedModel(c.ctx, strings.Trim(former.ETag, `"`), ""))
		if !bytes.Equal(named.Body, former.Body) {
			t.Error("the URL of a checkpoint has another body")
		}

		var file bytes.Buffer
		require.NoError(t, c.getCoordinator(8).WriteBackup(c.ctx, &file))
		c.taskName = "copy"
		require.Value(c.nodes[1].RestoreTask(c.ctx, c.taskName, &file))
		expectSize("the node that restored", c.measureBlobs(1), expectedCount+1.0/4)
		checkpoints := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Checkpoints
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoints[len(checkpoints)-2].Version})
		if !slices.Equal(c.readServedModel(group), c.decodeModel(former, nil)) {
			t.Error("the rollback to a checkpoint serves other values")
		}

		// A change of the voters then needs a code of two data shards.
		c.taskName = api.DefaultTaskName
		c.stopNode(7)
		c.stopNode(8)
		time.Sleep(startupDuration)
		require.NoError(t, c.nodes[1].ensureBlobMargin(c.ctx))
		expectSize("the mean node of six", c.measureBlobs(allNodes[:6]...), expectedCount+dispersedCount/2)

		c.startNode(7)
		c.startNode(8)
		time.Sleep(startupDuration)
		expectSize("the mean node after the outage", c.measureBlobs(allNodes...), expectedCount)
	})
}

func TestReplacedFragmentsAreCollectedWithoutFurtherEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		group := c.releaseModel()
		c.releaseModel()
		replaced := c.getCoordinator(1).Ledger.GetView().FindSeed(group).WorkingModel
		c.releaseModel()
		require.Value(c.getCoordinator(1).Catalog.ReadBlob(c.ctx, replaced))
		time.Sleep(10 * time.Second)
		_, err := c.getCoordinator(1).Catalog.ReadBlob(c.ctx, replaced)
		require.ErrorContains(t, err, "blob not found")
	})
}

// listCheckpoints returns the checkpoints of group, once the replaced blobs are collected.
func (c *largeModelCluster) listCheckpoints(group uint64) []*engine.Checkpoint {
	c.collectGarbage()
	return c.getCoordinator(1).Catalog.GetLoaded().Groups[group].Checkpoints
}

func TestDroppedCheckpointRemainsABaseForRetainedVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		var group uint64
		for range 4 {
			group = c.releaseModel()
		}
		node, held := c.getCoordinator(2), c.listCheckpoints(group)[1]
		c.releaseModel()
		time.Sleep(10 * time.Second)
		state := node.Catalog.GetLoaded()
		if state.Groups[group].Checkpoints[1].Version == held.Version {
			t.Fatalf("checkpoint %d was not dropped", held.Version)
		}
		name := state.FormatModelName(state.Groups[group].Head.Model, api.EncodingPacked)
		baseName := state.FormatModelName(held.Entry.Model, api.EncodingPacked)
		model, err := node.GetNamedModel(c.ctx, name, baseName)
		if err != nil || model.BaseName != baseName {
			t.Errorf("got the base %q and error %v, expected %q", model.BaseName, err, baseName)
		}
	})
}

func TestRollbackOfMergeRestoresBothModels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		var groups []uint64
		var models [][]float32
		for c.community = range 2 {
			groups = append(groups, c.releaseModel())
			models = append(models, c.readServedModel(groups[c.community]))
		}
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: groups[1], Successor: groups[0]})
		c.listCheckpoints(groups[0])
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: groups[0], Version: merge.Version})
		for community, expected := range models {
			reply, err := c.getCoordinator(2).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: "phone", TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(community, -1),
			})
			if !slices.Equal(c.decodeModel(reply.Model, err), expected) {
				t.Errorf("community %d gets another model than before the merge", community)
			}
		}
	})
}

func TestCheckpointOfMergedGroupOutlastsCollectionAndRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		successor := c.releaseModel()
		c.community = 1
		var group uint64
		for range 5 {
			group = c.releaseModel()
			require.Value(c.getCoordinator(1).Ledger.AdvanceTime(c.ctx, 24*time.Hour))
		}
		oldest := c.listCheckpoints(group)[0].Entry
		require.True(t, !oldest.ID.IsInitial(), "the oldest checkpoint is the initial model")
		expected := require.Value(oldest.Model.ReadValues(c.ctx))
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: group, Successor: successor})
		c.collectGarbage()
		require.Value(c.tryReplace(c.writeBackupBytes(), nil))
		rollback := c.applyOperation(api.Operation{Type: api.EventRollback, Group: successor, Version: merge.Version})
		group = require.Value(c.getCoordinator(1).ListEvents(c.ctx, api.EventQuery{After: rollback.Sequence})).Events[0].Child
		checkpoints := c.listCheckpoints(group)
		require.True(t, len(checkpoints) == 1 && !slices.Equal(c.readServedModel(group), expected),
			"the returned group has the checkpoints %v, or not its last model", checkpoints)
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoints[0].Version})
		require.True(t, slices.Equal(c.readServedModel(group), expected), "the rollback does not return the model of the oldest checkpoint")
	})
}

// Any 4 of the 8 fragments give a checkpoint, so the 2 nodes that remain have it only if it was copied before the voters changed.
func TestCheckpointSurvivesAMinorityLossAfterRemovals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		group := c.releaseModel()
		expected := c.readServedModel(group)
		c.releaseModel()
		checkpoint := c.listCheckpoints(group)[1]
		for id := uint64(8); id > 3; id-- {
			require.NoError(t, c.getCoordinator(1).RemoveMember(c.ctx, id))
		}
		c.stopNodes()
		require.NoError(t, c.options[3].FS.RemoveAll(c.options[3].DataDirectory))
		for id := uint64(1); id <= 3; id++ {
			c.startNode(id)
		}
		require.WaitUntil(t, 5*time.Minute, "both nodes serve",
			func() bool { return c.nodes[1].CheckReady() == nil && c.nodes[2].CheckReady() == nil })
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoint.Version})
		if !slices.Equal(c.readServedModel(group), expected) {
			t.Error("the rollback serves other values than the checkpoint's")
		}
	})
}

func TestEntryKeepsItsETagThroughRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		var group uint64
		etags := map[registry.ID]string{}
		recordETag := func() (registry.ID, string) {
			model := require.Value(c.getCoordinator(1).GetGroupModel(c.ctx, group, api.EncodingF32))
			return c.getCoordinator(1).Catalog.GetLoaded().Groups[group].Head.ID, model.ETag
		}
		for range 4 {
			group = c.releaseModel()
			id, etag := recordETag()
			etags[id] = etag
		}
		checkpoints := c.listCheckpoints(group)
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoints[len(checkpoints)-2].Version})
		if id, etag := recordETag(); etag != etags[id] {
			t.Errorf("the entry %v has the ETag %s after the rollback, expected %s", id, etag, etags[id])
		}
	})
}
