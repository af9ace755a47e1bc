package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// Five nodes are the fewest that store an unreleased working model as fragments.
func TestUnreleasedUpdateSurvivesTheReplacementOfEveryDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		receipt := c.contributeUpdate(1, 0, 0)
		c.flushEpoch(1)
		expected := c.readWorkingModel(receipt.Group)
		for _, ids := range [][]uint64{{1, 2}, {3, 4}, {5, 1}} {
			for _, id := range ids {
				c.stopNode(id)
				options := c.options[id]
				options.FS = vfs.NewMem()
				c.options[id] = options
				c.startNode(id)
			}
			for _, id := range ids {
				require.WaitUntil(t, time.Minute, "the node votes again", func() bool { return c.getCoordinator(id).CheckReady() == nil })
			}
		}
		if actual := c.readWorkingModel(receipt.Group); expected[0] <= 0 || !slices.Equal(actual, expected) {
			c.Errorf("the working model is %v, expected %v with a positive first value", actual, expected)
		}
	})
}

func TestFormerModelsAreStoredAsFragments(t *testing.T) {
	const nodeCount, parameterCount, releaseCount = 5, 1 << 18, 2
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, nodeCount)
		c.formatNodes()
		c.startNodes()
		spec := client.TaskSpec{Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize}}
		var err error
		c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)))
		require.NoError(t, err)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"grouping":{"min_release_clients":1}}`)})
		releaseModel := func(marker int) {
			var builder tensor.Builder
			signature := append([]float32{1}, make([]float32, testSignatureSize-1)...)
			builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, signature, tensor.F32)
			builder.AddFloats("w", []int{parameterCount}, slices.Repeat([]float32{1}, parameterCount), tensor.I8)
			request := c.prepareUpload(1, 0, marker)
			request.Body = builder.Encode()
			c.sendUpload(1, request)
			c.flushEpoch(1)
		}
		countModelCopies := func() (copyCount float64) {
			c.flushEpoch(1)
			c.flushEpoch(1)
			time.Sleep(10 * time.Second)
			for _, options := range c.options {
				copyCount += float64(storetest.CountFileBytes(options.FS, options.getPath(blobDirectory))) / (4 * parameterCount)
			}
			return copyCount
		}
		// After the first releases, several vectors can be equal and share a blob.
		for marker := range 3 {
			releaseModel(marker)
		}
		before := countModelCopies()
		for marker := range releaseCount {
			releaseModel(marker + 3)
		}
		// The owner has a copy, and each other node half of one.
		if copyCount := (countModelCopies() - before) / releaseCount; copyCount < 2 || copyCount > 4 {
			t.Errorf("each former model takes the space of %.1f copies, expected 3", copyCount)
		}
	})
}
