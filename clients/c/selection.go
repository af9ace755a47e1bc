package main

// #include "bridge.h"
import "C"

import (
	"errors"
	"fmt"
	"math"
	"unsafe"

	"github.com/acfl/acfl/client"
)

func (s *session) buildSelectOptions() client.SelectOptions {
	return client.SelectOptions{
		BaseURL: s.options.Endpoints[0], StateDirectory: s.options.CacheDirectory, Locale: s.clientOptions.Locale,
		MaxCandidates: s.maxCandidateCount, ExternalTensors: s.options.ExternalTensors, RootCAs: s.options.RootCAs,
	}
}

func convertSelection(selection *client.Selection, err error) (*C.acfl_selection, error) {
	if selection == nil {
		return nil, err
	}
	a := new(arena)
	return publishResult(a, C.acfl_selection{
		model: a.convertModel(selection.Parameters), frozen: a.convertTensors(selection.Frozen),
		source: a.convertString(string(selection.Source)), group: C.uint64_t(selection.Group),
	}), err
}

//export acfl_select_model
func acfl_select_model(
	handle *C.acfl_client, computeLoss C.acfl_candidate_function, argument unsafe.Pointer, destination **C.acfl_selection,
) *C.acfl_error {
	return runCall(handle, destination, func(s *session) (*C.acfl_selection, error) {
		if computeLoss == nil {
			return nil, errors.New("compute_loss is NULL")
		}
		if count := len(s.options.Endpoints); count != 1 {
			return nil, fmt.Errorf("endpoint_count is %d, expected the one URL of a published directory", count)
		}
		return convertSelection(client.SelectModel(s.ctx, s.buildSelectOptions(), func(model *client.Model) (float64, error) {
			loss := C.float(math.NaN())
			err := runCallback(s.ctx, func(a *arena) *C.char {
				parameters, frozen := a.convertModel(model.Parameters.Clone()), a.convertTensors(model.Frozen)
				return C.call_candidate_function(computeLoss, argument, &parameters, &frozen, &loss)
			})
			return float64(loss), err
		}))
	})
}

//export acfl_load_selected_model
func acfl_load_selected_model(handle *C.acfl_client, destination **C.acfl_selection) *C.acfl_error {
	return runCall(handle, destination, func(s *session) (*C.acfl_selection, error) {
		return convertSelection(client.LoadSelectedModel(s.buildSelectOptions()))
	})
}
