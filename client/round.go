package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
)

// Trainer is the application's model and data, for RunRound.
type Trainer struct {
	// ComputeGradient returns the mean loss gradient over the training data at reference,
	// which it owns unless Options.ShareModels is set.
	ComputeGradient func(reference Parameters) (Parameters, error)
	// Train changes parameters in place, and returns the number of examples that it used.
	Train func(parameters Parameters, clientConfig json.RawMessage) (exampleCount int, err error)
	// Evaluate, if set, returns the loss on data that Train does not use. It selects Round.Best, and the cluster's releases.
	Evaluate EvaluateFunc
	// LocalModel, if set, is a model that was trained on this client's data alone.
	// The operator sees the share of each group's clients for which it beats the served model.
	LocalModel Parameters
}

// ModelSource identifies which model of a round had the lowest held-out loss.
type ModelSource string

// The model sources.
const (
	SourceServed    ModelSource = "served"
	SourceFineTuned ModelSource = "fine_tuned"
	SourceLocal     ModelSource = "local"
)

// Round is the result of RunRound.
type Round struct {
	Assignment *Assignment
	// Receipt is zero if the round skipped its upload because of Assignment.NextUploadDelay.
	Receipt api.Receipt
	// Best is the model to use on the device: the served one, unless Evaluate shows that its
	// fine-tuned copy or Trainer.LocalModel is better. The caller owns it, unless Options.ShareModels is set.
	Best       Parameters
	BestSource ModelSource
}

// RunRound computes the signature, checks in, evaluates, trains, uploads, and selects the best model.
// If only the upload fails, it returns the round together with the error.
func (c *Client) RunRound(ctx context.Context, trainer Trainer) (*Round, error) {
	if trainer.ComputeGradient == nil || trainer.Train == nil {
		return nil, errors.New("the trainer requires ComputeGradient and Train")
	}
	settingsVersion := c.cluster.task.Load().SettingsVersion
	signature, evaluate, err := c.prepareCheckIn(trainer)
	// An outdated client_config can cause the failure, and only a check-in would replace it.
	if err != nil && c.cluster.refreshTask(ctx, settingsVersion+1, request{token: c.options.Token, isSinglePass: true}) == nil &&
		c.cluster.task.Load().SettingsVersion > settingsVersion {
		signature, evaluate, err = c.prepareCheckIn(trainer)
	}
	if err != nil {
		return nil, err
	}
	assignment, err := c.CheckInAndEvaluate(ctx, signature, evaluate)
	if err != nil {
		return nil, err
	}
	update := Update{Trained: assignment.TrainingParameters.Clone(), Signature: signature}
	if update.ExampleCount, err = trainer.Train(update.Trained, slices.Clone(assignment.ClientConfig)); err != nil {
		return nil, fmt.Errorf("train: %w", err)
	}
	// A round that skips its upload must not select a diverged model either.
	if err := c.cluster.validateParameters(update.Trained); err != nil {
		return nil, fmt.Errorf("train: %w", err)
	}
	// The application's model can keep the slices that it has trained, and Evaluate can overwrite that model.
	update.Trained = update.Trained.Clone()
	round := &Round{Assignment: assignment, Best: assignment.Parameters, BestSource: SourceServed}
	if trainer.Evaluate != nil {
		if err := round.selectBestModel(c.cluster, trainer, &update); err != nil {
			return nil, err
		}
	}
	round.Best = c.cluster.cloneUnlessShared(round.Best)
	if assignment.NextUploadDelay == 0 {
		round.Receipt, err = c.Upload(ctx, assignment, update)
	}
	return round, err
}

// prepareCheckIn returns the arguments of CheckInAndEvaluate.
func (c *Client) prepareCheckIn(trainer Trainer) ([]float32, EvaluateFunc, error) {
	gradient, err := trainer.ComputeGradient(c.cluster.GetReference().Parameters)
	if err != nil {
		return nil, nil, fmt.Errorf("compute gradient: %w", err)
	}
	signature, err := c.cluster.ComputeSignature(gradient)
	if err != nil || trainer.Evaluate == nil {
		return signature, nil, err
	}
	loss, err := trainer.Evaluate(c.cluster.GetReference().Parameters)
	if err != nil {
		return nil, nil, fmt.Errorf("evaluate the reference model: %w", err)
	}
	// The cluster delays its releases for the reports of the clients that offer to evaluate.
	if math.IsNaN(float64(loss)) {
		return signature, nil, nil
	}
	return signature, trainer.Evaluate, nil
}

// selectBestModel also puts the held-out losses into update. A non-finite loss, such as
// the mean over no examples, is neither reported nor selected.
func (r *Round) selectBestModel(cluster *Cluster, trainer Trainer, update *Update) error {
	losses := map[ModelSource]*float32{}
	for _, candidate := range []struct {
		source     ModelSource
		parameters Parameters
	}{{SourceServed, r.Assignment.Parameters}, {SourceFineTuned, update.Trained}, {SourceLocal, trainer.LocalModel}} {
		if candidate.parameters == nil {
			continue
		}
		loss, err := trainer.Evaluate(cluster.cloneUnlessShared(candidate.parameters))
		if err != nil {
			return fmt.Errorf("evaluate the %s model: %w", candidate.source, err)
		}
		if math.IsNaN(float64(loss)) || math.IsInf(float64(loss), 0) {
			continue
		}
		if best := losses[r.BestSource]; best == nil || loss < *best {
			r.Best, r.BestSource = candidate.parameters, candidate.source
		}
		losses[candidate.source] = &loss
	}
	update.ServedLoss, update.LocalLoss = losses[SourceServed], losses[SourceLocal]
	return nil
}
