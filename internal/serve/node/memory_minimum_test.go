package node

import (
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// This model needs 1.98 GB by docs/operations.md. Its steps and encodings take a node above the smallest limits.memory_bytes.
func TestTaskThatExceedsTheMemorySettingIsRefused(t *testing.T) {
	const parameterCount = 6_400_000
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.configureNodes(func(o *Options) { o.MemoryBytes, o.Grouping.InitialSeeds = config.MinMemoryBytes, 1 })
		c.formatNodes()
		c.startNodes()
		spec := client.TaskSpec{
			Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
		}
		_, _, err := c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(spec)))
		if err != nil {
			c.expectCode(err, api.CodeOperationRejected)
		}
		require.True(xfail.Mark(t), err != nil, "a node with %d bytes created a task of %d parameters", config.MinMemoryBytes, parameterCount)
	})
}
