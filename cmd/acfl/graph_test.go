package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/onnxtest"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestGraphAndExternalTensorsSurviveNodeLossRestoreAndExport(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 3, nil), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	base, mask := testTensor{"base", []float32{1, 2, 3}}, testTensor{"mask", []float32{7}}
	graph := onnxtest.NewGraph(map[string][]int{"weight": {8}, "bias": {2}, "base": {3}, "mask": {1}}).Encode()
	modelFile := writeTestFile(t, getPath("model"), encodeTensors(newWeight(0), newBias(0), base, mask))
	baseFile, graphFile := writeTestFile(t, getPath("base"), encodeTensors(base)), writeTestFile(t, getPath("graph"), graph)
	otherBase := encodeTensors(testTensor{"base", []float32{1, 2, 4}})

	create := []any{"task", "create", modelFile, "--frozen", "mask", "--signature-size", testSignatureSize}
	c.requireFailure("the graph is not an ONNX file", append(create, "--graph", modelFile)...)
	c.requireFailure("the model differs from", append(create, "--external", writeTestFile(t, getPath("other"), otherBase))...)
	unrelatedFile := writeTestFile(t, getPath("unrelated"), encodeTensors(testTensor{"model.base", base.values}))
	c.requireFailure("the model has no tensor with a name of", append(create, "--external", unrelatedFile)...)
	c.requireFailure(`tensor.model.base`, append(create, "--external", unrelatedFile, "--graph", graphFile)...)
	adapterFile := writeTestFile(t, getPath("adapter"), encodeTensors(newWeight(0), newBias(0), mask))
	c.requireOutput(`"base" F32 [3] false`,
		"task", "create", adapterFile, "--task", "adapter", "--frozen", "mask", "--external", baseFile, "--graph", graphFile)
	c.taskID = queryCluster[api.Task](c, append(create, "--external", baseFile, "--graph", graphFile)...).TaskID
	device, receipt := c.contributeUpdate(0, "alice")
	c.requireCode(c.sendRequest(0, device.token, "GET /v1/task/frozen", nil), api.CodeInvalidRequest)

	require.NoError(t, c.Kill(1))
	c.requireOutput("Wrote", "backup", getPath("backup"))
	c.requireOutput("restore", "restore", getPath("backup"), "--task", "restored")
	c.requireOutput("Wrote", "model", "export", receipt.Group, getPath("export"), "--graph", getPath("exported-graph"))
	c.requireOutput("Graph:", "task", "create", getPath("export"),
		"--graph", getPath("exported-graph"), "--task", "v2", "--from", "default")

	for _, taskName := range []string{"default", "restored", "v2"} {
		options := client.Options{
			Endpoints: c.GetEndpoints()[1:], Task: taskName, RootCAs: c.Credentials.RootCAs, CacheDirectory: t.TempDir(),
			Token: func(context.Context) (string, error) { return device.token, nil },
		}
		_, err := client.Connect(t.Context(), options)
		require.ErrorContains(t, err, `external tensor "base" is missing`)
		options.ExternalTensors = require.Value(client.DecodeTensors(otherBase))
		_, err = client.Connect(t.Context(), options)
		require.ErrorContains(t, err, "another base model")

		options.ExternalTensors = require.Value(client.DecodeTensors(encodeTensors(base)))
		cluster := require.Value(client.Connect(t.Context(), options))
		if frozen := cluster.GetReference().Frozen; len(frozen) != 2 ||
			!bytes.Equal(frozen["base"].Data, options.ExternalTensors["base"].Data) {
			t.Errorf("task %s has the frozen tensors %v, expected base and mask", taskName, frozen)
		}
		if !bytes.Equal(require.Value(cluster.GetGraph(t.Context())), graph) {
			t.Errorf("task %s has another graph", taskName)
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		if cached, err := cluster.GetGraph(canceled); !bytes.Equal(cached, graph) {
			t.Errorf("the graph is not cached: %v", err)
		}
		cluster.Close()
		if bytes.Contains(require.Value(os.ReadFile(filepath.Join(options.CacheDirectory, "frozen"))), []byte(`"base"`)) {
			t.Errorf("task %s served its external tensor", taskName)
		}
	}
}
