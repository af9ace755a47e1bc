package node

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// runWithLargeUpload passes an upload that takes longer than a small request may at 10 MiB/s, and than many intervals.
func runWithLargeUpload(t *testing.T, test func(*testCluster, api.UploadRequest)) {
	runWithUploadOfSize(t, 14<<20, test)
}

func runWithUploadOfSize(t *testing.T, parameterCount int, test func(*testCluster, api.UploadRequest)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(o *Options) { o.EpochInterval, o.Grouping.InitialSeeds = 250*time.Millisecond, 1 })
		c.formatNodes()
		c.startNodes()
		values := slices.Repeat([]float32{1}, parameterCount)
		spec := client.TaskSpec{Parameters: client.Parameters{"w": values}, Options: api.TaskOptions{SignatureSize: testSignatureSize}}
		var err error
		c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)))
		require.NoError(t, err)
		var builder tensor.Builder
		builder.AddTensor(require.Value(tensor.Parse(encodeBody(0, -1))).Tensors[0])
		builder.AddFloats("w", []int{parameterCount}, values, tensor.F32)
		request := c.prepareUpload(1, 0, 0)
		request.Body = builder.Encode()
		test(c, request)
	})
}

func TestLargeUploadIsAcceptedOverSlowLinks(t *testing.T) {
	runWithLargeUpload(t, func(c *testCluster, request api.UploadRequest) {
		c.network.LimitBandwidth([]string{"host1"}, []string{"host2", "host3"}, 10<<20)
		startTime := time.Now()
		c.sendUpload(1, request)
		require.True(c, time.Since(startTime) > 5*time.Second, "the upload took only %v", time.Since(startTime))
	})
}

func TestFlushOfLargeModelDoesNotWaitForTheStretchedInterval(t *testing.T) {
	runWithLargeUpload(t, func(c *testCluster, _ api.UploadRequest) {
		c.flushEpoch(1)
		startTime := time.Now()
		c.flushEpoch(1)
		require.True(c, time.Since(startTime) < 3*time.Second, "the flush took %v", time.Since(startTime))
	})
}

// The links carry about three of these bodies in a second, so all together would outlast the timeout.
func TestConcurrentLargeUploadsAreAcceptedOrRefused(t *testing.T) {
	const uploadCount = 24
	runWithUploadOfSize(t, 4<<20, func(c *testCluster, large api.UploadRequest) {
		c.network.LimitBandwidth([]string{"host1"}, []string{"host2", "host3"}, 20<<20)
		var requests []api.UploadRequest
		for marker := range uploadCount {
			request := large
			request.ClientID = fmt.Sprint("large", marker)
			request.Ticket = c.checkInWithLocale(request.ClientID, "", encodeBody(0, -1)).Ticket
			requests = append(requests, request)
		}
		var uploads sync.WaitGroup
		var acceptedCount atomic.Int64
		for _, request := range requests {
			uploads.Go(func() {
				if _, err := c.getCoordinator(1).Upload(c.ctx, request); err == nil {
					acceptedCount.Add(1)
				} else {
					c.expectCode(err, api.CodeOverloaded)
				}
			})
		}
		uploads.Wait()
		require.True(c, acceptedCount.Load() >= 3, "%d of %d uploads were accepted", acceptedCount.Load(), uploadCount)
	})
}

func TestLargeUploadIsAcceptedOverSlowLinksDuringFlushes(t *testing.T) {
	runWithLargeUpload(t, func(c *testCluster, request api.UploadRequest) {
		c.flushEpoch(1)
		c.network.LimitBandwidth([]string{"host1"}, []string{"host2", "host3"}, 10<<20)
		var uploadError error
		var uploading sync.WaitGroup
		uploading.Go(func() { _, uploadError = c.getCoordinator(1).Upload(c.ctx, request) })
		for range 8 {
			c.flushEpoch(2)
		}
		uploading.Wait()
		require.NoError(xfail.Mark(c.T), uploadError)
	})
}
