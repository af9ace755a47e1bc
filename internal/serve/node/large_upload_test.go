package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runWithLargeUpload passes an upload that takes longer than a small request may at 10 MiB/s, and than many intervals.
func runWithLargeUpload(t *testing.T, test func(*testCluster, api.UploadRequest)) {
	const parameterCount = 14 << 20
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
