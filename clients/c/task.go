package main

// #include "bridge.h"
import "C"

import (
	"cmp"
	"unsafe"

	"github.com/acfl/acfl/client"
)

func viewBytes(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 4*len(values))
}

func (a *arena) convertConfig(clientConfig []byte) *C.char {
	return a.convertString(cmp.Or(string(clientConfig), "null"))
}

//export acfl_get_task
func acfl_get_task(handle *C.acfl_client, destination **C.acfl_task) *C.acfl_error {
	return runConnectedCall(handle, destination, func(s *session) (*C.acfl_task, error) {
		schema, reference, parameters := s.cluster.GetTask(), s.cluster.GetReference(), map[string]client.Tensor{}
		for _, t := range schema.Tensors {
			if t.Trainable {
				parameters[t.Name] = client.Tensor{DType: "F32", Shape: t.Shape, Data: viewBytes(reference.Parameters[t.Name])}
			}
		}
		a := new(arena)
		result := C.acfl_task{id: a.convertString(schema.TaskID), client_config: a.convertConfig(schema.ClientConfig)}
		result.parameters = a.convertTensors(parameters)
		result.frozen = a.convertTensors(reference.Frozen)
		return publishResult(a, result), nil
	})
}

//export acfl_list_tasks
func acfl_list_tasks(handle *C.acfl_client, destination **C.acfl_task_list) *C.acfl_error {
	return runCall(handle, destination, func(s *session) (*C.acfl_task_list, error) {
		tasks, err := client.ListClientTasks(s.ctx, s.options, s.clientID, s.clientOptions.Attributes)
		if err != nil {
			return nil, err
		}
		a := new(arena)
		names := allocateArray[*C.char](a, len(tasks))
		for index, task := range tasks {
			names[index] = a.convertString(task.Name)
		}
		return publishResult(a, C.acfl_task_list{name_count: C.size_t(len(names)), names: unsafe.SliceData(names)}), nil
	})
}

//export acfl_load_deployed_model
func acfl_load_deployed_model(stateDirectory *C.const_char, destination **C.acfl_model) *C.acfl_error {
	return returnResult(destination, func() (*C.acfl_model, error) {
		store, err := buildStore(C.GoString(stateDirectory))
		if err != nil {
			return nil, err
		}
		state, err := store.LoadState()
		if err != nil || state.Deployed == nil {
			return nil, err
		}
		a := new(arena)
		return publishResult(a, a.convertModel(state.Deployed.Parameters)), nil
	})
}
