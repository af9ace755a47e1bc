package task

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// onnxElementTypes has the TensorProto.DataType in which a graph takes a tensor of each dtype.
var onnxElementTypes = map[string]uint64{
	"F64": 1, "F32": 1, "F16": 1, "BF16": 1,
	"U8": 2, "I8": 3, "U16": 4, "I16": 5, "I32": 6, "I64": 7, "BOOL": 9, "U32": 12, "U64": 13,
}

// NewGraphTensor returns the tensor of a definition that holds graph.
func NewGraphTensor(graph []byte) tensor.Tensor {
	return tensor.Tensor{Name: api.GraphTensor, DType: tensor.U8, Shape: []int{len(graph)}, Data: graph}
}

func (t *Task) setGraph(source tensor.Tensor) error {
	if source.DType != tensor.U8 || len(source.Shape) != 1 {
		return api.NewProblem(api.CodeUnsupportedDType, "tensor %q must be a U8 vector", source.Name)
	}
	if len(source.Data) > api.MaxGraphBytes {
		return api.NewProblem(api.CodeBodyTooLarge, "the graph has %d bytes, the limit is %d; expected the weights to be its inputs",
			len(source.Data), api.MaxGraphBytes)
	}
	t.Graph, t.GraphFile = source.Data, new(api.DescribeFile(source.Data))
	return nil
}

// validateGraph refuses a graph whose inputs and outputs do not fit the task's tensors, since it would fail on every client.
func (t *Task) validateGraph() error {
	if t.GraphFile == nil {
		return nil
	}
	graph, err := parseONNXInterface(t.Graph)
	if err != nil {
		return api.NewProblem(api.CodeMalformedBody, "the graph is not an ONNX file: %v", err)
	}
	if err := t.compareGraph(graph); err != nil {
		return api.NewProblem(api.CodeInvalidMetadata,
			"the graph does not fit this task: %.600v; write it with acfl.torch.export_graph from the task's module", err)
	}
	return nil
}

func (t *Task) compareGraph(graph onnxInterface) error {
	if graph.hasExternalData {
		return errors.New("it refers to external data files")
	}
	if err := cmp.Or(
		compareGraphValue(graph.outputs, "output", api.GraphLossSumOutput, "F32", []int{1}),
		compareGraphValue(graph.outputs, "output", api.GraphExampleCountOutput, "I64", []int{1}),
		compareGraphValue(graph.inputs, "input", api.GraphModeInput, "I64", []int{1}),
	); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(graph.outputs)) {
		if strings.HasPrefix(name, api.GraphMetricPrefix) {
			if err := compareGraphValue(graph.outputs, "output", name, "F32", []int{2}); err != nil {
				return err
			}
		}
	}
	for _, schema := range t.Tensors {
		if err := compareGraphTensor(graph, schema); err != nil {
			return err
		}
	}
	hasBatch := false
	for _, name := range slices.Sorted(maps.Keys(graph.inputs)) {
		tensorName, isTensor := strings.CutPrefix(name, api.GraphTensorPrefix)
		if strings.HasPrefix(name, api.GraphBatchPrefix) {
			hasBatch = true
		} else if name != api.GraphModeInput && (!isTensor || t.findSchema(tensorName) == nil) {
			return fmt.Errorf("its input %q is no tensor of the task", name)
		}
	}
	if !hasBatch {
		return fmt.Errorf("it has no input with the prefix %q", api.GraphBatchPrefix)
	}
	return nil
}

func compareGraphTensor(graph onnxInterface, schema api.TensorSchema) error {
	if err := compareGraphValue(graph.inputs, "input", api.GraphTensorPrefix+schema.Name, schema.DType, schema.Shape); err != nil {
		return err
	}
	name := api.GraphGradientPrefix + schema.Name
	if _, isFound := graph.outputs[name]; isFound {
		return compareGraphValue(graph.outputs, "output", name, "F32", schema.Shape)
	} else if schema.Trainable {
		return fmt.Errorf("it lacks the output %q, and that tensor is not frozen", name)
	}
	return nil
}

// compareGraphValue compares as much of the type of values[name] as the graph declares. kind is "input" or "output".
func compareGraphValue(values map[string]onnxValue, kind, name, dtype string, shape []int) error {
	value, isFound := values[name]
	fitsAxis := func(declared, size int) bool { return declared == size || declared == dynamicDimension }
	switch expectedType, isKnown := onnxElementTypes[dtype]; {
	case !isFound:
		return fmt.Errorf("it lacks the %s %q", kind, name)
	case value.shape != nil && !slices.EqualFunc(value.shape, shape, fitsAxis):
		return fmt.Errorf("its %s %q has shape %v, expected %v", kind, name, value.shape, shape)
	// A runtime infers the type of an output, but not that of an input.
	case isKnown && value.elementType != expectedType && (value.elementType != 0 || kind == "input"):
		return fmt.Errorf("its %s %q has the ONNX element type %d, expected %d for dtype %s", kind, name, value.elementType, expectedType, dtype)
	}
	return nil
}
