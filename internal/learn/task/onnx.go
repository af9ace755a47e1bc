package task

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of onnx.proto that describe the interface of a graph.
const (
	onnxModelVersion     = 1
	onnxModelGraph       = 7
	onnxGraphInitializer = 5
	onnxGraphInput       = 11
	onnxGraphOutput      = 12
	onnxTensorLocation   = 14
	onnxValueName        = 1
	onnxValueType        = 2
	onnxTypeTensor       = 1
	onnxTypeElement      = 1
	onnxTypeShape        = 2
	onnxShapeDimension   = 1
	onnxDimensionValue   = 1
)

// dynamicDimension is the size of an axis that the graph does not fix.
const dynamicDimension = -1

// onnxValue is an input or an output of a graph.
type onnxValue struct {
	elementType uint64
	// shape is nil if the graph declares none.
	shape []int
}

// onnxInterface is what a runtime requires of its caller.
type onnxInterface struct {
	inputs          map[string]onnxValue
	outputs         map[string]onnxValue
	hasExternalData bool
}

// protoMessage holds the encoded values of each field of a Protocol Buffers message. Their lengths are removed.
type protoMessage map[protowire.Number][][]byte

// protoDecoder keeps its first error, and then decodes empty messages.
type protoDecoder struct{ err error }

func (d *protoDecoder) decodeMessage(data []byte) protoMessage {
	message := protoMessage{}
	for len(data) > 0 && d.err == nil {
		number, wireType, length := protowire.ConsumeField(data)
		if d.err = protowire.ParseError(length); d.err == nil {
			_, _, tagLength := protowire.ConsumeTag(data)
			value := data[tagLength:length]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			message[number], data = append(message[number], value), data[length:]
		}
	}
	return message
}

// getBytes returns the value of a singular field, or nil.
func (m protoMessage) getBytes(number protowire.Number) []byte {
	if values := m[number]; len(values) > 0 {
		return values[len(values)-1]
	}
	return nil
}

// getInteger returns 0 for an absent field.
func (m protoMessage) getInteger(number protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(m.getBytes(number))
	return value
}

// parseONNXInterface does not inspect the operators of the model in content.
func parseONNXInterface(content []byte) (onnxInterface, error) {
	var decoder protoDecoder
	model := decoder.decodeMessage(content)
	if decoder.err == nil && (model.getInteger(onnxModelVersion) == 0 || model.getBytes(onnxModelGraph) == nil) {
		return onnxInterface{}, errors.New("it lacks the field ir_version or graph")
	}
	graph := decoder.decodeMessage(model.getBytes(onnxModelGraph))
	result := onnxInterface{inputs: map[string]onnxValue{}, outputs: map[string]onnxValue{}}
	for _, data := range graph[onnxGraphInput] {
		input := decoder.decodeMessage(data)
		result.inputs[string(input.getBytes(onnxValueName))] = decoder.decodeValueType(input.getBytes(onnxValueType))
	}
	for _, data := range graph[onnxGraphOutput] {
		output := decoder.decodeMessage(data)
		result.outputs[string(output.getBytes(onnxValueName))] = decoder.decodeValueType(output.getBytes(onnxValueType))
	}
	for _, data := range graph[onnxGraphInitializer] {
		if decoder.decodeMessage(data).getInteger(onnxTensorLocation) != 0 {
			result.hasExternalData = true
		}
	}
	return result, decoder.err
}

func (d *protoDecoder) decodeValueType(data []byte) onnxValue {
	tensorType := d.decodeMessage(d.decodeMessage(data).getBytes(onnxTypeTensor))
	value := onnxValue{elementType: tensorType.getInteger(onnxTypeElement)}
	if tensorType[onnxTypeShape] != nil {
		value.shape = []int{}
	}
	for _, data := range d.decodeMessage(tensorType.getBytes(onnxTypeShape))[onnxShapeDimension] {
		size, dimension := dynamicDimension, d.decodeMessage(data)
		if dimension[onnxDimensionValue] != nil {
			size = int(dimension.getInteger(onnxDimensionValue))
		}
		value.shape = append(value.shape, size)
	}
	return value
}
