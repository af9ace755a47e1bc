package main

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"math"

	"github.com/acfl/acfl/client"
)

// graphRunner is a client.GraphRunner that calls run_graph until ctx ends.
type graphRunner struct {
	ctx       context.Context
	callbacks *C.acfl_graph_learner
}

func (r graphRunner) Run(inputs map[string]client.Tensor) (map[string]client.Tensor, error) {
	var outputs C.acfl_tensor_list
	if err := runCallback(r.ctx, func(a *arena) *C.char {
		return C.call_run_graph(r.callbacks, new(a.convertTensors(inputs)), &outputs)
	}); err != nil {
		return nil, err
	}
	return viewTensors(outputs, "outputs")
}

func viewBatches(address *C.acfl_tensor_list, batchCount C.size_t, parameterName string) ([]client.Batch, error) {
	lists, err := viewArray(address, batchCount, parameterName)
	batches := make([]client.Batch, len(lists))
	for index := 0; index < len(lists) && err == nil; index++ {
		batches[index], err = viewTensors(lists[index], parameterName)
	}
	return batches, err
}

func (s *session) convertGraphLearner(source *C.acfl_graph_learner) (client.Trainer, error) {
	if source == nil || source.run_graph == nil {
		return client.Trainer{}, errors.New("learner must have run_graph")
	}
	training, trainingErr := viewBatches(source.training_batches, source.training_batch_count, "training_batches")
	heldOut, heldOutErr := viewBatches(source.held_out_batches, source.held_out_batch_count, "held_out_batches")
	if err := errors.Join(trainingErr, heldOutErr); err != nil {
		return client.Trainer{}, err
	}
	return s.cluster.NewGraphTrainer(client.GraphLearner{
		Runner: graphRunner{s.ctx, source}, TrainingBatches: training, HeldOutBatches: heldOut,
		LearningRate: float64(source.learning_rate), EpochCount: int(source.epoch_count),
	})
}

//export acfl_get_graph
func acfl_get_graph(handle *C.acfl_client, destination **C.acfl_graph) *C.acfl_error {
	return runConnectedCall(handle, destination, func(s *session) (*C.acfl_graph, error) {
		graph, err := s.cluster.GetGraph(s.ctx)
		if err != nil {
			return nil, err
		}
		a := new(arena)
		return publishResult(a, C.acfl_graph{byte_count: C.size_t(len(graph)), data: pinSlice(a, graph)}), nil
	})
}

//export acfl_run_graph_round
func acfl_run_graph_round(handle *C.acfl_client, learner *C.const_graph_learner, destination **C.acfl_round) *C.acfl_error {
	return runConnectedCall(handle, destination, func(s *session) (*C.acfl_round, error) {
		trainer, err := s.convertGraphLearner(learner)
		if err != nil {
			return nil, err
		}
		return s.runRound(addCollections(trainer))
	})
}

//export acfl_evaluate_graph
func acfl_evaluate_graph(handle *C.acfl_client, learner *C.const_graph_learner, model *C.const_model, destination *C.float) *C.acfl_error {
	return runConnectedCall(handle, destination, func(s *session) (C.float, error) {
		trainer, learnerErr := s.convertGraphLearner(learner)
		parameters, modelErr := viewModel(model, s.cluster.GetTask().Tensors)
		if err := errors.Join(learnerErr, modelErr); err != nil {
			return 0, err
		}
		if trainer.Evaluate == nil {
			return C.float(math.NaN()), nil
		}
		loss, err := trainer.Evaluate(parameters)
		return C.float(loss), err
	})
}
