package node

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// largeModelCluster has the smallest model that is archived, on 8 nodes, so that a fragment is a third of a blob.
type largeModelCluster struct {
	*testCluster
	releaseCount int
}

const largeParameterCount = 1 << 18

func startLargeModelCluster(t *testing.T) *largeModelCluster {
	c := &largeModelCluster{testCluster: newCluster(t, 8)}
	c.formatNodes()
	c.startNodes()
	spec := client.TaskSpec{Parameters: client.Parameters{"w": make([]float32, largeParameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize}}
	var err error
	c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)))
	require.NoError(t, err)
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"grouping":{"min_release_clients":1}}`)})
	return c
}

// releaseModel publishes one update in a new hour of task time, and returns its group.
func (c *largeModelCluster) releaseModel() uint64 {
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, append([]float32{1}, make([]float32, testSignatureSize-1)...), tensor.F32)
	builder.AddFloats("w", []int{largeParameterCount}, slices.Repeat([]float32{1, 0.3}, largeParameterCount/2), tensor.I8)
	request := c.prepareUpload(1, 0, c.releaseCount)
	request.Body, c.releaseCount = builder.Encode(), c.releaseCount+1
	group := c.sendUpload(1, request).Group
	require.Value(c.getCoordinator(1).Ledger.Flush(c.ctx, time.Hour))
	return group
}

// measureBlobs returns the size of a node's blobs of the selected task in models, once the garbage is collected.
func (c *largeModelCluster) measureBlobs(ids ...uint64) (meanModelCount float64) {
	for range 3 {
		c.flushEpoch(1)
	}
	time.Sleep(15 * time.Second)
	for _, id := range ids {
		options := c.options[id]
		if c.taskName != api.DefaultTaskName {
			options.DataDirectory = options.getTaskPath(c.nodes[id].findLocalTask(c.taskName).NamedTask)
		}
		meanModelCount += float64(storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))) / float64(4*largeParameterCount*len(ids))
	}
	return meanModelCount
}

func TestFormerModelsStayFragmentsAndCheckpointsStayExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLargeModelCluster(t)
		allNodes := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
		var group uint64
		var models []api.Model
		for range 8 {
			group = c.releaseModel()
			models = append(models, require.Value(c.getCoordinator(2).GetGroupModel(c.ctx, group, api.EncodingF32)))
		}
		for range 4 * engine.EpochsPerArchivedCheckpoint {
			c.flushEpoch(1)
		}
		// Whole: the task, and the initial, served and previous models. As thirds: 3 other vectors, 4 checkpoints, and 5 snapshots of half the size.
		const expectedCount = 4 + 9.5/3
		// The owner has its vectors whole.
		const ownerCount = 5.5 * 2 / 3 / 8
		expectSize := func(subject string, actual, expected float64) {
			t.Helper()
			if actual > expected+0.3 {
				t.Errorf("%s stores %.2f models, expected %.2f", subject, actual, expected)
			}
		}
		expectSize("the mean node", c.measureBlobs(allNodes...), expectedCount+ownerCount)

		c.stopNode(8)
		options := c.options[8]
		options.FS = vfs.NewMem()
		c.options[8] = options
		c.startNode(8)
		require.WaitUntil(t, time.Minute, "the node votes again", func() bool { return c.getCoordinator(8).CheckReady() == nil })
		require.NoError(t, c.nodes[1].prepareToReconfigure(c.ctx))
		expectSize("the node that rejoined", c.measureBlobs(8), expectedCount)

		archived := models[len(models)-3]
		named := require.Value(c.getCoordinator(8).GetNamedModel(c.ctx, strings.Trim(archived.ETag, `"`), ""))
		if !bytes.Equal(named.Body, archived.Body) {
			t.Error("the URL of an archived checkpoint has another body")
		}

		var file bytes.Buffer
		require.NoError(t, c.getCoordinator(8).WriteBackup(c.ctx, &file))
		c.taskName = "copy"
		require.Value(c.nodes[1].RestoreTask(c.ctx, c.taskName, &file))
		expectSize("the node that restored", c.measureBlobs(1), expectedCount+4.0/3)
		checkpoints := c.getCoordinator(1).Ledger.GetView().FindSeed(group).Checkpoints
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: checkpoints[len(checkpoints)-2].Version})
		if !slices.Equal(c.readServedModel(group), c.decodeModel(archived, nil)) {
			t.Error("the rollback to an archived checkpoint serves other values")
		}

		// A change of the voters then needs a code of two data shards.
		c.taskName = api.DefaultTaskName
		c.stopNode(7)
		c.stopNode(8)
		time.Sleep(startupDuration)
		require.NoError(t, c.nodes[1].prepareToReconfigure(c.ctx))
		expectSize("the mean node of six", c.measureBlobs(allNodes[:6]...), expectedCount+ownerCount+9.5/2)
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
