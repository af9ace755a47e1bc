package main

// #include "bridge.h"
import "C"

import (
	"errors"
	"math"
	"unsafe"

	"github.com/acfl/acfl/client"
)

// assignment is an acfl_assignment.
type assignment struct {
	*client.Assignment
	signature []float32
	// trained is the memory of training_model.
	trained client.Parameters
	// device has made the check-in.
	device *client.Client
}

func (s *session) runRound(trainer client.Trainer) (*C.acfl_round, error) {
	round, err := s.device.RunRound(s.ctx, trainer)
	if round == nil {
		return nil, err
	}
	collectModels(round.Best)
	a, metricsError := new(arena), ""
	if round.MetricsError != nil {
		metricsError = round.MetricsError.Error()
	}
	return publishResult(a, C.acfl_round{
		model: a.convertModel(round.Best.Clone()), source: a.convertString(string(round.BestSource)), reason: a.convertString(round.Reason),
		group: C.uint64_t(round.Assignment.Group), sequence: C.uint64_t(round.Receipt.Sequence),
		deferral:            a.convertString(string(round.Assignment.Deferral)),
		next_upload_seconds: C.uint64_t(round.Assignment.NextUploadDelay.Seconds()), metrics_error: a.convertString(metricsError),
	}), err
}

//export acfl_run_round
func acfl_run_round(handle *C.acfl_client, callbacks *C.const_learner, destination **C.acfl_round) *C.acfl_error {
	return runConnectedCall(handle, destination, func(s *session) (*C.acfl_round, error) {
		trainer, err := convertLearner(s.ctx, callbacks)
		if err != nil {
			return nil, err
		}
		return s.runRound(trainer)
	})
}

//export acfl_check_in
func acfl_check_in(handle *C.acfl_client, callbacks *C.const_learner, destination **C.acfl_assignment) *C.acfl_error {
	return runConnectedCall(handle, destination, func(s *session) (*C.acfl_assignment, error) {
		trainer, err := convertLearner(s.ctx, callbacks)
		if err != nil {
			return nil, err
		}
		result := assignment{device: s.device}
		gradient, err := trainer.ComputeGradient(s.cluster.GetReference().Parameters)
		if gradient != nil {
			result.signature, err = s.cluster.ComputeSignature(gradient)
		}
		if err != nil {
			return nil, err
		}
		if result.Assignment, err = s.device.CheckInAndEvaluate(s.ctx, result.signature, trainer.Evaluate); err != nil {
			return nil, err
		}
		result.trained = result.TrainingParameters.Clone()
		a := &arena{value: result}
		return publishResult(a, C.acfl_assignment{
			group: C.uint64_t(result.Group), version: C.uint64_t(result.Version), sequence: C.uint64_t(result.Sequence),
			deferral: a.convertString(string(result.Deferral)), next_upload_seconds: C.uint64_t(result.NextUploadDelay.Seconds()),
			client_config: a.convertConfig(result.ClientConfig),
			served_model:  a.convertModel(result.Parameters.Clone()), training_model: a.convertModel(result.trained),
		}), nil
	})
}

//export acfl_upload_update
func acfl_upload_update(handle *C.acfl_client, source *C.const_assignment, exampleCount C.uint32_t, servedLoss C.float) *C.acfl_error {
	return runCall(handle, new(uint64), func(s *session) (uint64, error) {
		assigned, err := findValue[assignment](unsafe.Pointer(source), "assignment")
		if err != nil {
			return 0, err
		}
		if assigned.device != s.device {
			return 0, errors.New("assignment is of another client, or of a task that was replaced")
		}
		assigned.Sequence = uint64(source.sequence)
		update := client.Update{Trained: assigned.trained, Signature: assigned.signature, ExampleCount: int(exampleCount)}
		if !math.IsNaN(float64(servedLoss)) {
			update.ServedLoss = new(float32(servedLoss))
		}
		receipt, err := s.device.Upload(s.ctx, assigned.Assignment, update)
		return receipt.Sequence, err
	})
}

//export acfl_resume_upload
func acfl_resume_upload(handle *C.acfl_client, sequence *C.uint64_t) *C.acfl_error {
	return runConnectedCall(handle, sequence, func(s *session) (C.uint64_t, error) {
		receipt, err := s.device.Resume(s.ctx)
		if receipt == nil {
			return 0, err
		}
		return C.uint64_t(receipt.Sequence), nil
	})
}
