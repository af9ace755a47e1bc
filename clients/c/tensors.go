package main

// #include "bridge.h"
import "C"

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// alignData returns a copy if the address of t.Data is no multiple of the size of an element, as in a cache file.
func alignData(t client.Tensor) []byte {
	elementCount := tensor.CountElements(t.Shape)
	if len(t.Data) == 0 || elementCount <= 0 || uintptr(unsafe.Pointer(&t.Data[0]))%uintptr(max(len(t.Data)/elementCount, 1)) == 0 {
		return t.Data
	}
	data := unsafe.Slice((*byte)(unsafe.Pointer(&make([]uint64, len(t.Data)/8+1)[0])), len(t.Data))
	copy(data, t.Data)
	return data
}

// convertTensors returns views of tensors, sorted by name.
func (a *arena) convertTensors(tensors map[string]client.Tensor) C.acfl_tensor_list {
	entries := allocateArray[C.acfl_tensor](a, len(tensors))
	for index, name := range slices.Sorted(maps.Keys(tensors)) {
		t := tensors[name]
		shape := allocateArray[C.int64_t](a, len(t.Shape))
		for axis, length := range t.Shape {
			shape[axis] = C.int64_t(length)
		}
		entries[index] = C.acfl_tensor{
			name: a.convertString(name), dtype: a.convertString(t.DType), rank: C.size_t(len(shape)), shape: unsafe.SliceData(shape),
			byte_count: C.size_t(len(t.Data)), data: pinSlice(a, alignData(t)),
		}
	}
	return C.acfl_tensor_list{tensor_count: C.size_t(len(entries)), tensors: unsafe.SliceData(entries)}
}

// viewTensors does not copy the data of the caller's tensors. parameterName names list in the error.
func viewTensors(list C.acfl_tensor_list, parameterName string) (map[string]client.Tensor, error) {
	entries, err := viewArray(list.tensors, list.tensor_count, parameterName)
	tensors := map[string]client.Tensor{}
	for _, entry := range entries {
		name := C.GoString(entry.name)
		dimensions, shapeErr := viewArray(entry.shape, entry.rank, "shape")
		data, dataErr := viewArray((*byte)(entry.data), entry.byte_count, "data")
		if err := errors.Join(shapeErr, dataErr); err != nil {
			return nil, fmt.Errorf("tensor %q of %s: %w", name, parameterName, err)
		}
		shape := make([]int, len(dimensions))
		for axis, length := range dimensions {
			shape[axis] = int(length)
		}
		tensors[name] = client.Tensor{DType: C.GoString(entry.dtype), Shape: shape, Data: data}
	}
	return tensors, err
}

// viewModel returns the trainable tensors of schema in the caller's model, without copying them.
func viewModel(model *C.acfl_model, schema []api.TensorSchema) (client.Parameters, error) {
	if model == nil {
		return nil, errors.New("model is NULL")
	}
	entries, err := viewArray(model.parameters, model.parameter_count, "model.parameters")
	if err != nil {
		return nil, err
	}
	parameters := client.Parameters{}
	for _, entry := range entries {
		if parameters[C.GoString(entry.name)], err = viewArray((*float32)(entry.values), entry.value_count, "values"); err != nil {
			return nil, err
		}
	}
	for _, t := range schema {
		if count := len(parameters[t.Name]); t.Trainable && count != tensor.CountElements(t.Shape) {
			return nil, fmt.Errorf("parameter %q of model has %d values, expected the shape %v", t.Name, count, t.Shape)
		}
	}
	return parameters, nil
}

//export acfl_parse_tensors
func acfl_parse_tensors(content *C.const_void, byteCount C.size_t, destination **C.acfl_tensor_list) *C.acfl_error {
	return returnResult(destination, func() (*C.acfl_tensor_list, error) {
		data, err := viewArray((*byte)(unsafe.Pointer(content)), byteCount, "content")
		if err != nil {
			return nil, err
		}
		tensors, err := client.DecodeTensors(data)
		if err != nil {
			return nil, fmt.Errorf("content is not a safetensors file: %s", err.Error())
		}
		a := new(arena)
		return publishResult(a, a.convertTensors(tensors)), nil
	})
}
