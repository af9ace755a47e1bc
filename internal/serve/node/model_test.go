package node

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/placement"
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
			Parameters: client.Parameters{"w": {0}}, Frozen: map[string]client.Tensor{"base": {DType: "U8", Shape: []int{len(data)}, Data: data}},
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

func TestServedModelRemainsABaseWhileOneEncoderKeepsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parameterCount, hourCount = client.MinPackedParameterCount, 8
		c, random := startCluster(t), rand.New(rand.NewPCG(1, 1))
		node := c.getCoordinator(1)
		schema, _, err := node.CreateTask(c.ctx, require.Value(client.EncodeTask(client.TaskSpec{
			Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
		})))
		require.NoError(t, err)
		checkIn := func(clientID string) api.CheckInReply {
			return require.Value(node.CheckIn(c.ctx, api.CheckInRequest{ClientID: clientID, TaskID: schema.TaskID, Encoding: api.EncodingPacked, Body: encodeBody(0, -1)}))
		}
		getBaseName := func(model api.Model) string {
			return require.Value(task.ParsePackedModel(model.Body)).Metadata[api.MetadataBase]
		}
		if name := getBaseName(checkIn("phone").Model); name != "" {
			t.Errorf("the initial model has the base %q, expected none, since its whole body is small", name)
		}
		var baseNames []string
		for hour, deviation := 0, 1.0; hour < hourCount; hour, deviation = hour+1, 1e-3 {
			require.Value(node.Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 3600}))
			for index := range 8 {
				clientID := fmt.Sprint(hour, "-", index)
				c.sendUpload(1, api.UploadRequest{
					ClientID: clientID, Sequence: 1, Ticket: checkIn(clientID).Ticket, ExampleCount: 1, Body: encodePackedBody(tensor.DrawNormal(random, parameterCount, deviation)),
				})
			}
			c.flushEpoch(1)
			served := checkIn("phone").Model
			if baseNames = append(baseNames, getBaseName(served)); served.Location != api.FormatModelURL(baseNames[hour], baseNames[hour]) || len(served.Body) > 1000 {
				t.Fatalf("the check-in has %d bytes of %q, expected the model's empty difference from itself", len(served.Body), served.Location)
			}
		}
		oldest, latest := baseNames[2], baseNames[hourCount-1]
		encoders := placement.RankNodes(checkIn("phone").Group, node.Ledger.GetView().Control.Voters)
		restartNode := func(id uint64) {
			c.stopNode(id)
			c.startNode(id)
			time.Sleep(startupDuration)
		}
		restartNode(encoders[0])
		restartNode(encoders[2])
		expected := require.Value(c.getCoordinator(encoders[2]).GetNamedModel(c.ctx, latest, oldest))
		if oldest == latest || getBaseName(expected) != oldest {
			t.Fatalf("the bases are %q, expected a difference between the third and the last", baseNames)
		}
		for _, id := range encoders {
			actual := require.Value(c.getCoordinator(id).GetNamedModel(c.ctx, latest, oldest))
			require.True(t, actual.ETag == expected.ETag && bytes.Equal(actual.Body, expected.Body), "node %d has another difference", id)
		}
		restartNode(encoders[1])
		if model := require.Value(c.getCoordinator(1).GetNamedModel(c.ctx, latest, baseNames[1])); model.Body != nil || model.Location != api.FormatModelURL(latest, "") {
			t.Errorf("the reply has %d bytes and the location %q, expected a redirect to the whole model", len(model.Body), model.Location)
		}
	})
}
