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

// The body takes longer than a small request may, and than many intervals.
func TestLargeUploadIsAcceptedOverSlowLinks(t *testing.T) {
	const parameterCount, bytesPerSecond = 14 << 20, 10 << 20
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
		c.network.LimitBandwidth([]string{"host1"}, []string{"host2", "host3"}, bytesPerSecond)
		startTime := time.Now()
		c.sendUpload(1, request)
		require.True(t, time.Since(startTime) > 5*time.Second, "the upload took only %v", time.Since(startTime))
	})
}
