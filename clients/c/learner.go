package main

// #include "bridge.h"
import "C"

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"unsafe"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

// learner is a copy of an acfl_learner, whose callbacks run until ctx ends.
type learner struct {
	ctx       context.Context
	callbacks *C.acfl_learner
}

// convertLearner leaves a function of the result nil if its callback is NULL.
func convertLearner(ctx context.Context, callbacks *C.acfl_learner) (client.Trainer, error) {
	if callbacks == nil || callbacks.compute_gradient == nil || callbacks.train_model == nil {
		return client.Trainer{}, errors.New("learner must have compute_gradient and train_model")
	}
	l := learner{ctx, new(*callbacks)}
	trainer := client.Trainer{
		ComputeGradient: l.computeGradient, Train: l.trainModel, TrainLocal: l.trainModel,
		ComputeLoss: convertLossFunction(ctx, callbacks.compute_loss, callbacks.context),
		Evaluate:    convertLossFunction(ctx, callbacks.evaluate_model, callbacks.context),
	}
	if callbacks.compute_metrics != nil {
		trainer.ComputeMetrics = l.computeMetrics
	}
	return addCollections(trainer), nil
}

func (l learner) computeGradient(reference client.Parameters) (client.Parameters, error) {
	gradient, hasData := client.Parameters{}, C.bool(true)
	for name, values := range reference {
		gradient[name] = make([]float32, len(values))
	}
	err := runCallback(l.ctx, func(a *arena) *C.char {
		return C.call_compute_gradient(l.callbacks, new(a.convertModel(reference.Clone())), new(a.convertModel(gradient)), &hasData)
	})
	if err != nil || !hasData {
		return nil, err
	}
	return gradient, nil
}

func (l learner) trainModel(parameters client.Parameters, clientConfig json.RawMessage) (int, error) {
	var exampleCount C.uint32_t
	err := runCallback(l.ctx, func(a *arena) *C.char {
		return C.call_train_model(l.callbacks, new(a.convertModel(parameters)), a.convertConfig(clientConfig), &exampleCount)
	})
	return int(exampleCount), err
}

func (l learner) computeMetrics(parameters client.Parameters) (map[string]api.MetricValue, error) {
	var address *C.acfl_metric
	var count C.size_t
	if err := runCallback(l.ctx, func(a *arena) *C.char {
		return C.call_compute_metrics(l.callbacks, new(a.convertModel(parameters.Clone())), &address, &count)
	}); err != nil {
		return nil, err
	}
	entries, err := viewArray(address, count, "metrics")
	metrics := map[string]api.MetricValue{}
	for _, entry := range entries {
		metrics[C.GoString(entry.name)] = api.MetricValue{Sum: float64(entry.sum), Count: uint64(entry.count)}
	}
	return metrics, err
}

func convertLossFunction(ctx context.Context, function C.acfl_loss_function, argument unsafe.Pointer) client.EvaluateFunc {
	if function == nil {
		return nil
	}
	return func(parameters client.Parameters) (float32, error) {
		loss := C.float(math.NaN())
		err := runCallback(ctx, func(a *arena) *C.char {
			return C.call_loss_function(function, argument, new(a.convertModel(parameters.Clone())), &loss)
		})
		return float32(loss), err
	}
}
