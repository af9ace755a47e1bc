// Package onnxtest encodes ONNX files that have inputs and outputs, but no operators.
package onnxtest

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/acfl/acfl/api"
)

// The values of TensorProto.DataType.
const (
	Float = 1
	Int64 = 7
)

// Input is a tensor that a graph takes. A negative dimension is dynamic.
type Input struct {
	ElementType uint64
	Shape       []int
}

// Graph is the interface of a model.
type Graph struct {
	Inputs  map[string]Input
	Outputs []string
	// OutputTypes has the outputs that declare a type.
	OutputTypes     map[string]Input
	HasExternalData bool
}

// NewGraph returns a gradient graph for float tensors with the given shapes.
func NewGraph(shapes map[string][]int) Graph {
	graph := Graph{
		Inputs:  map[string]Input{api.GraphModeInput: {Int64, []int{1}}, api.GraphBatchPrefix + "0": {Float, []int{-1, 2}}},
		Outputs: []string{api.GraphLossSumOutput, api.GraphExampleCountOutput},
	}
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		graph.Inputs[api.GraphTensorPrefix+name] = Input{Float, shapes[name]}
		graph.Outputs = append(graph.Outputs, api.GraphGradientPrefix+name)
	}
	return graph
}

// Encode returns the ModelProto.
func (g Graph) Encode() []byte {
	var graph []byte
	for _, name := range slices.Sorted(maps.Keys(g.Inputs)) {
		graph = append(graph, encodeField(11, encodeField(1, []byte(name)), g.Inputs[name].encodeType())...)
	}
	for _, name := range g.Outputs {
		value := encodeField(1, []byte(name))
		if declared, isFound := g.OutputTypes[name]; isFound {
			value = append(value, declared.encodeType()...)
		}
		graph = append(graph, encodeField(12, value)...)
	}
	if g.HasExternalData {
		graph = append(graph, encodeField(5, encodeInteger(14, 1))...)
	}
	return append(encodeInteger(1, 10), encodeField(7, graph)...)
}

func (i Input) encodeType() []byte {
	var shape []byte
	for _, size := range i.Shape {
		dimension := encodeInteger(1, uint64(size))
		if size < 0 {
			dimension = encodeField(2, []byte("rows"))
		}
		shape = append(shape, encodeField(1, dimension)...)
	}
	return encodeField(2, encodeField(1, encodeInteger(1, i.ElementType), encodeField(2, shape)))
}

func encodeField(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
}

func encodeInteger(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}
