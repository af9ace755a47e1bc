package node

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// releaseDenseModel publishes an update of the only group of a task with parameterCount parameters.
func (c *testCluster) releaseDenseModel(parameterCount, marker int) {
	clientID, delta := fmt.Sprint("client", marker), make([]float32, parameterCount)
	delta[marker] = 1
	var builder tensor.Builder
	builder.AddTensor(require.Value(tensor.Parse(encodeBody(0, -1))).Tensors[0])
	builder.AddFloats("w", []int{parameterCount}, delta, tensor.I8)
	ticket := c.checkInPacked(clientID).Ticket
	c.sendUpload(1, api.UploadRequest{ClientID: clientID, Sequence: 1, Ticket: ticket, ExampleCount: 1, Body: builder.Encode()})
	c.flushEpoch(1)
}

func TestOwnerReadsUncachedModelsOfOneStepConcurrently(t *testing.T) {
	const parameterCount = 512 << 10
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var isSlow, hasOverlap atomic.Bool
		c.configureNodes(func(o *Options) {
			var readCount atomic.Int32
			o.Grouping.InitialSeeds, o.Grouping.MinReleaseClients = 1, 1
			o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, blobDirectory) {
					hasOverlap.CompareAndSwap(false, readCount.Add(1) > 1)
					time.Sleep(100 * time.Millisecond)
					readCount.Add(-1)
				}
				return nil
			}))
		})
		c.formatNodes()
		c.startNodes()
		require.NoError(t, c.tryCreateDenseTask(parameterCount))
		c.releaseDenseModel(parameterCount, 0)
		c.releaseDenseModel(parameterCount, 1)
		c.stopNodes()
		c.startNodes()
		time.Sleep(time.Minute)
		c.checkInPacked("reader")
		isSlow.Store(true)
		c.releaseDenseModel(parameterCount, 2)
		isSlow.Store(false)
		time.Sleep(time.Second) // The slow reads end.
		require.True(t, hasOverlap.Load(), "each node has read one blob at a time")
	})
}
