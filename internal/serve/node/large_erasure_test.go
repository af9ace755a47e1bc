// The race detector takes minutes for the buffers of these tests.

//go:build !race

package node

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

var erasedGroupCount = flag.Int("erased-groups", 96, "groups whose buffers one batch of erasures rewrites")

// fillBuffers creates a task with a buffered update of client N in its group N, of 1 MiB each.
func (c *testCluster) fillBuffers(groupCount int) {
	const signatureSize = 256
	spec := client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, largeParameterCount)}, Options: api.TaskOptions{SignatureSize: signatureSize},
	}
	var err error
	c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)))
	require.NoError(c, err)
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
	random := rand.New(rand.NewPCG(1, 2))
	for index, seed := range require.Value(c.getCoordinator(1).Catalog.Load(c.ctx, c.getCoordinator(1).Ledger.GetView())).Pool.ListGroups() {
		var builder tensor.Builder
		builder.AddFloats(api.SignatureTensor, []int{signatureSize}, seed.GetCentroid(), tensor.F32)
		clientID := fmt.Sprint("client", index)
		reply := require.Value(c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
			ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: builder.Encode(),
		}))
		builder.AddFloats("w", []int{largeParameterCount}, tensor.DrawNormal(random, largeParameterCount, 0.01), tensor.I8)
		c.sendUpload(1, api.UploadRequest{ClientID: clientID, Sequence: 1, Ticket: reply.Ticket, ExampleCount: 1, Body: builder.Encode()})
	}
	c.flushEpoch(1)
	bufferCount := 0
	for _, seed := range c.getCoordinator(1).Ledger.GetView().Catalog.Seeds {
		bufferCount += int(min(seed.BufferedUpdateCount, 1))
	}
	require.True(c, bufferCount == groupCount, "%d groups have a buffer, expected %d", bufferCount, groupCount)
}

// The epoch takes longer than the timeouts of the leader's edits and of an operator's request.
func TestErasureOfManyBuffersWritesThemInBatchesAndOutlastsEveryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var isSlow atomic.Bool
		var writeCount, writesBeforeRead atomic.Int64
		var registries []*prometheus.Registry
		c.configureNodes(func(o *Options) {
			registry := prometheus.NewRegistry()
			o.Grouping.InitialSeeds, o.Grouping.MaxGroups = *erasedGroupCount, max(*erasedGroupCount, o.Grouping.MaxGroups)
			// No buffer fits in the cache.
			o.MemoryBytes, o.Registerer, registries = 1024, registry, append(registries, registry)
			o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isSlow.Load() && strings.Contains(operation.Path, blobDirectory) {
					switch operation.Kind { //nolint:exhaustive // The other operations take no time.
					case errorfs.OpFileWrite:
						writeCount.Add(1)
						time.Sleep(150 * time.Millisecond)
					case errorfs.OpFileReadAt:
						writesBeforeRead.Store(writeCount.Load())
						time.Sleep(400 * time.Millisecond)
					}
				}
				return nil
			}))
		})
		c.formatNodes()
		c.startNodes()
		c.fillBuffers(*erasedGroupCount)
		isSlow.Store(true)
		startTime := time.Now()
		err := c.eraseClients(c.ctx, *erasedGroupCount)
		isSlow.Store(false)
		duration := time.Since(startTime)
		time.Sleep(time.Minute) // The slow reads end.
		failureCount := countEpochFailures(registries)
		if err != nil || failureCount > 0 || duration < 2*time.Minute {
			t.Errorf("after %v, %d attempts have failed, and the first erasure has the error %v", duration, failureCount, err)
		}
		require.True(t, writesBeforeRead.Load() > writeCount.Load()/2,
			"only %d of %d writes precede the last read", writesBeforeRead.Load(), writeCount.Load())
	})
}

// Payloads or other files have taken all but the reserve.
func TestErasureOfManyBuffersFitsTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 160
		c := newCluster(t, 1)
		var totalBytes atomic.Int64
		c.configureNodes(func(o *Options) {
			o.Grouping.InitialSeeds, o.Grouping.MaxGroups = groupCount, groupCount
			o.FS = storetest.SmallDisk{FS: o.FS, GetTotalBytes: totalBytes.Load}
		})
		c.formatNodes()
		c.startNodes()
		c.fillBuffers(groupCount)
		for range 3 {
			c.flushEpoch(1)
		}
		time.Sleep(time.Minute)
		totalBytes.Store(storetest.CountFileBytes(c.options[1].FS, "/") + c.getCoordinator(1).Capacity.Reserve.GetPublicationBytes() + 4<<20)
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
		defer cancel()
		err := c.eraseClients(ctx, groupCount)
		totalBytes.Store(0)
		c.flushEpoch(1)
		require.True(xfail.Mark(t), err == nil, "the erasures fail: %.200v", err)
	})
}

// eraseClients erases the first clients of fillBuffers concurrently, and returns the first error.
func (c *testCluster) eraseClients(ctx context.Context, count int) error {
	var erasures errgroup.Group
	for index := range count {
		erasures.Go(func() error { return c.getCoordinator(1).EraseClient(ctx, fmt.Sprint("client", index)) })
	}
	return erasures.Wait()
}
