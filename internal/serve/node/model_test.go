package node

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// encodePackedBody returns an update of community 0.
func encodePackedBody(delta []float32) []byte {
	var builder tensor.Builder
	builder.AddTensor(require.Value(tensor.Parse(encodeBody(0, -1))).Tensors[0])
	builder.AddUnbiased([]tensor.Array{{Name: "w", Shape: []int{len(delta)}, Values: delta}}, rand.NewPCG(1, 1))
	return builder.Encode()
}

func TestLargeTaskSurvivesBackupAndRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := tensor.EncodeFloats(tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), 9<<18, 1))
		original, restored := startCluster(t), startCluster(t)
		_, _, err := original.getCoordinator(1).CreateTask(original.ctx, require.Value(client.EncodeTask(client.TaskSpec{
			Parameters: client.Parameters{"w": {0}}, Frozen: map[string]client.Tensor{
				"base": {DType: "U8", Shape: []int{len(data)}, Data: data},
			},
		})))
		require.NoError(t, err)
		var backup bytes.Buffer
		require.NoError(t, original.getCoordinator(2).WriteBackup(original.ctx, &backup))
		require.Value(restored.getCoordinator(1).Restore(restored.ctx, &backup))
		for range 5 {
			restored.flushEpoch(1)
		}
		restored.stopNode(3)
		restored.startNode(3)
		time.Sleep(startupDuration)
		parts := require.Value(restored.getCoordinator(3).AddFrozenTensors(restored.ctx, nil))
		if !bytes.Equal(require.Value(tensor.Parse(slices.Concat(parts...))).Tensors[0].Data, data) {
			t.Error("the frozen tensor differs from the task's")
		}
	})
}
