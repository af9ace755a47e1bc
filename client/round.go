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
	// ComputeLoss returns the loss on all of the device's data, training and held-out, for the device rule.
	// It defaults to Evaluate. Without either, a round deploys the offer unchecked.
	ComputeLoss EvaluateFunc
	// Evaluate, if set, returns the loss on data that Train does not use. It selects the cluster's releases,
	// and makes the fine-tuned model and LocalModel candidates for Round.Best.
	Evaluate EvaluateFunc
	// LocalModel, if set, is a model that was trained on this client's data alone.
	// The operator sees the share of each group's clients for which it beats the served model.
	LocalModel Parameters
}

// getLossFunction returns the function of the device rule, or nil.
func (t Trainer) getLossFunction() EvaluateFunc {
	if t.ComputeLoss == nil {
		return t.Evaluate
	}
	return t.ComputeLoss
}

// Round is the result of RunRound.
type Round struct {
	Assignment *Assignment
	// Receipt is zero if the round skipped its upload because of Assignment.NextUploadDelay.
	Receipt api.Receipt
	Decision
}

// RunRound computes the signature, checks in, evaluates, trains, decides which model to deploy, and uploads.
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
	trainer.Evaluate = evaluate
	assignment, err := c.beginRound(ctx, signature, trainer)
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
	round := &Round{Assignment: assignment}
	round.Decision, err = c.decideModel(assignment, trainer, func(shared candidate) (*candidate, error) {
		return c.cluster.selectPersonalModel(assignment, trainer, shared, &update)
	})
	if err != nil {
		return nil, err
	}
	if assignment.NextUploadDelay == 0 {
		round.Receipt, err = c.Upload(ctx, assignment, update)
	}
	return round, err
}

// prepareCheckIn returns the signature, and trainer.Evaluate unless the device has no held-out data.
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

// selectPersonalModel returns the fine-tuned or the local model if its held-out loss is below that of shared, and
// otherwise nil. It puts the finite held-out losses into update.
func (c *Cluster) selectPersonalModel(
	assignment *Assignment, trainer Trainer, shared candidate, update *Update,
) (best *candidate, _ error) {
	heldOut := lossCache{cluster: c, evaluate: trainer.Evaluate}
	servedLoss, err := heldOut.computeLoss(candidate{source: SourceServed, parameters: assignment.Parameters})
	if err != nil {
		return nil, err
	} else if !math.IsNaN(servedLoss) {
		update.ServedLoss = new(float32(servedLoss))
	}
	candidates := []candidate{shared, {SourceFineTuned, update.Trained, assignment.headEntry}}
	// A diverged or malformed LocalModel is no candidate, and must not stop the rounds.
	if trainer.LocalModel != nil && c.validateParameters(trainer.LocalModel) == nil {
		candidates = append(candidates, candidate{source: SourceLocal, parameters: trainer.LocalModel.Clone()})
	}
	lowestLoss := math.Inf(1)
	for _, model := range candidates {
		loss, err := heldOut.computeLoss(model)
		if err != nil {
			return nil, err
		}
		if model.source == SourceLocal && !math.IsNaN(loss) {
			update.LocalLoss = new(float32(loss))
		}
		if loss < lowestLoss {
			best, lowestLoss = &model, loss
		}
	}
	if best != nil && best.source == shared.source {
		return nil, nil
	}
	return best, nil
}
