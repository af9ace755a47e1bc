package task

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/onnxtest"
	"github.com/acfl/acfl/internal/testutil/require"
)

var baseTensor = tensor.Tensor{Name: "base", DType: tensor.BF16, Shape: []int{2}, Data: []byte{0, 1, 2, 3}}

// encodeAdapterTask returns a task with the trainable tensor "weight", and the external tensor "base".
func encodeAdapterTask(graph []byte, base api.ExternalTensor) []byte {
	options := require.Value(json.Marshal(api.TaskOptions{External: map[string]api.ExternalTensor{"base": base}}))
	builder := tensor.Builder{Metadata: map[string]string{api.MetadataTaskOptions: string(options), "head": "base"}}
	builder.AddFloats("weight", []int{2, 3}, make([]float32, 6), tensor.F32)
	if graph != nil {
		builder.AddTensor(NewGraphTensor(graph))
	}
	return builder.Encode()
}

func newAdapterGraph() onnxtest.Graph {
	return onnxtest.NewGraph(map[string][]int{"weight": {2, 3}, "base": {2}})
}

func TestGraphAndExternalTensorsArePartOfTheDefinition(t *testing.T) {
	graph, base := newAdapterGraph().Encode(), DescribeExternal(baseTensor)
	created, definition, err := ParseNew(encodeAdapterTask(graph, base))
	require.NoError(t, err)
	stored := require.Value(Parse(definition))
	if stored.ID != created.ID || !bytes.Equal(stored.Graph, graph) || len(stored.Tensors) != 2 {
		t.Fatalf("the stored task has the ID %s and the tensors %v, or another graph", stored.ID, stored.Tensors)
	}
	if schema := stored.Tensors[0]; schema.SHA256 != base.SHA256 || schema.Trainable || !slices.Equal(schema.Aliases, []string{"head"}) {
		t.Errorf("the external tensor is %+v", schema)
	}
	if frozen := require.Value(tensor.Parse(bytes.Join(require.Value(stored.AddFrozenTensors(nil)), nil))); len(frozen.Tensors) != 0 {
		t.Errorf("the frozen tensors are %v, expected none", frozen.Tensors)
	}
	otherGraph, otherBase := newAdapterGraph(), base
	otherGraph.Outputs, otherBase.SHA256 = append(otherGraph.Outputs, "metric.accuracy"), strings.Repeat("0", 64)
	for _, body := range [][]byte{encodeAdapterTask(nil, base), encodeAdapterTask(otherGraph.Encode(), base), encodeAdapterTask(graph, otherBase)} {
		other, _, err := ParseNew(body)
		if require.NoError(t, err); other.ID == created.ID {
			t.Error("a task with another graph or base has the same ID")
		}
	}
}

func TestGraphOfAnotherModelIsRefused(t *testing.T) {
	removeOutput := func(name string) func(*onnxtest.Graph) {
		return func(g *onnxtest.Graph) {
			g.Outputs = slices.DeleteFunc(g.Outputs, func(output string) bool { return output == name })
		}
	}
	setInput := func(name string, elementType uint64, shape ...int) func(*onnxtest.Graph) {
		return func(g *onnxtest.Graph) { g.Inputs[name] = onnxtest.Input{ElementType: elementType, Shape: shape} }
	}
	setOutput := func(name string, elementType uint64, shape ...int) func(*onnxtest.Graph) {
		return func(g *onnxtest.Graph) {
			g.Outputs, g.OutputTypes = append(g.Outputs, name), map[string]onnxtest.Input{name: {ElementType: elementType, Shape: shape}}
		}
	}
	for expected, change := range map[string]func(*onnxtest.Graph){
		`"gradient.weight" has shape [3], expected [2 3]`: setOutput("gradient.weight", onnxtest.Float, 3),
		`"gradient.weight" has the ONNX element type 7`:   setOutput("gradient.weight", onnxtest.Int64, -1, -1),
		`"example_count" has the ONNX element type 1`:     setOutput("example_count", onnxtest.Float, 1),
		`"loss_sum" has shape [4]`:                        setOutput("loss_sum", onnxtest.Float, 4),
		`"metric.top_1" has shape [1], expected [2]`:      setOutput("metric.top_1", onnxtest.Float, 1),
		`"mode" has the ONNX element type 1`:              setInput("mode", onnxtest.Float, 1),
		`lacks the output "loss_sum"`:                     removeOutput("loss_sum"),
		`lacks the output "gradient.weight"`:              removeOutput("gradient.weight"),
		`lacks the input "mode"`:                          func(g *onnxtest.Graph) { delete(g.Inputs, "mode") },
		`lacks the input "tensor.base"`:                   func(g *onnxtest.Graph) { delete(g.Inputs, "tensor.base") },
		`no input with the prefix "batch."`:               func(g *onnxtest.Graph) { delete(g.Inputs, "batch.0") },
		`external data`:                                   func(g *onnxtest.Graph) { g.HasExternalData = true },
		`"tensor.weight" has shape [3 2], expected [2 3]`: setInput("tensor.weight", onnxtest.Float, 3, 2),
		`element type 7, expected 1 for dtype BF16`:       setInput("tensor.base", onnxtest.Int64, 2),
		`input "tensor.bias" is no tensor of the task`:    setInput("tensor.bias", onnxtest.Float, 2),
	} {
		graph := newAdapterGraph()
		change(&graph)
		_, _, err := ParseNew(encodeAdapterTask(graph.Encode(), DescribeExternal(baseTensor)))
		require.ErrorContains(t, err, expected)
	}
}

func TestFileThatIsNoGraphIsRefused(t *testing.T) {
	graph := newAdapterGraph().Encode()
	rapid.Check(t, func(t *rapid.T) {
		content := append(slices.Clone(graph[:rapid.IntRange(0, len(graph)-40).Draw(t, "length")]), rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(t, "suffix")...)
		if _, _, err := ParseNew(encodeAdapterTask(content, DescribeExternal(baseTensor))); err == nil || !strings.Contains(err.Error(), "the graph") {
			t.Fatalf("error = %v, expected one about the graph", err)
		}
	})
}

func TestInvalidExternalTensorIsRefused(t *testing.T) {
	valid := DescribeExternal(baseTensor)
	for expected, body := range map[string][]byte{
		"unknown dtype":      encodeAdapterTask(nil, api.ExternalTensor{DType: "float32", Shape: valid.Shape, SHA256: valid.SHA256}),
		"no shape":           encodeAdapterTask(nil, api.ExternalTensor{DType: valid.DType, SHA256: valid.SHA256}),
		"negative dimension": encodeAdapterTask(nil, api.ExternalTensor{DType: valid.DType, Shape: []int{-1}, SHA256: valid.SHA256}),
		"64 lowercase":       encodeAdapterTask(nil, api.ExternalTensor{DType: valid.DType, Shape: valid.Shape}),
		"also stored":        applyEdits(encodeAdapterTask(nil, valid), setFloats("base", 1, 2)),
	} {
		_, _, err := ParseNew(body)
		require.ErrorContains(t, err, expected)
	}
}
