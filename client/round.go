package client

import (
	"cmp"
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
	// ComputeGradient returns the mean loss gradient over the training data at reference, which it owns unless
	// Options.ShareModels is set. It returns nil if the device has no training data.
	ComputeGradient func(reference Parameters) (Parameters, error)
	// Train changes parameters in place, and returns the number of examples that it used.
	Train func(parameters Parameters, clientConfig json.RawMessage) (exampleCount int, err error)
	// ComputeLoss returns the loss on all of the device's data, training and held-out, for the device rule.
	// It defaults to Evaluate. Without either, a round deploys the offer unchecked.
	ComputeLoss EvaluateFunc
	// Evaluate, if set, returns the loss on data that Train does not use. It selects the cluster's releases,
	// and makes the fine-tuned and the local model candidates for Round.Best.
	Evaluate EvaluateFunc
	// LocalModel, if set, is a model that was trained on this client's data alone. Only sampled rounds use it.
	// The operator sees the share of each group's clients for which it beats the served model.
	LocalModel Parameters
	// TrainLocal, if set, replaces LocalModel: a sampled round calls it with the initial model. It can be Train.
	TrainLocal func(parameters Parameters, clientConfig json.RawMessage) (exampleCount int, err error)
	// ComputeMetrics, if set, measures the deployed model in a sampled round of a task that declares metrics.
	ComputeMetrics MetricsFunc
}

// Round is the result of RunRound.
type Round struct {
	// Assignment has the Deferral and the NextUploadDelay of a deferred round. If that round has requested no model,
	// its Parameters are the deployed model.
	Assignment *Assignment
	// Receipt is zero if the round was deferred, or the device has no training data.
	Receipt api.Receipt
	Decision
	// MetricsError is the error of Trainer.ComputeMetrics, or the refusal of its result.
	MetricsError error
}

// roundRunner is one call of RunRound.
type roundRunner struct {
	*Client
	trainer      Trainer
	answer       Answer
	all, heldOut *lossCache
}

// RunRound asks whether to train. If it is invited, it computes the signature, checks in, evaluates, trains, decides
// which model to deploy, and uploads. If it is deferred, it at most refreshes the deployed model.
// If only the upload fails, it returns the round together with the error.
func (c *Client) RunRound(ctx context.Context, trainer Trainer) (*Round, error) {
	if trainer.ComputeGradient == nil || trainer.Train == nil {
		return nil, errors.New("the trainer requires ComputeGradient and Train")
	}
	r := roundRunner{Client: c, trainer: trainer}
	r.all, r.heldOut = c.cluster.newLossCaches(trainer.ComputeLoss, trainer.Evaluate)
	var err error
	if r.answer, err = c.askToTrain(ctx, r.heldOut); err != nil {
		return nil, err
	}
	if r.answer.Deferral != "" && !r.answer.IsRefreshRequired {
		return c.buildDeferredRound(r.answer), nil
	}
	round, err := r.runSteps(ctx)
	if refusal := convertRefusal(err); round == nil && refusal.Deferral != "" {
		refusal.Group = r.answer.Group
		return c.buildDeferredRound(refusal), nil
	}
	if r.answer.metricsTicket != "" {
		if metricsErr := c.reportOutcome(ctx, r.answer.metricsTicket, trainer.ComputeMetrics, err); round != nil {
			round.MetricsError = metricsErr
		}
	}
	return round, err
}

// buildDeferredRound returns the result of a round that has received no model.
func (c *Client) buildDeferredRound(answer Answer) *Round {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deployed := candidate{SourceInitial, c.cluster.reference.Parameters, api.InitialEntry}
	if model := c.state.Deployed; model != nil {
		deployed = candidate{SourceIncumbent, model.Parameters, model.Entry}
	}
	reference := c.cluster.reference
	model := c.cluster.copyUnlessShared(&Model{Parameters: deployed.parameters, Frozen: reference.Frozen, Shapes: reference.Shapes})
	return &Round{
		Assignment: &Assignment{
			GroupModel: GroupModel{model, answer.Group, c.state.VersionFloor}, Entry: deployed.entry,
			TrainingParameters: c.cluster.cloneUnlessShared(deployed.parameters),
			Deferral:           answer.Deferral, NextUploadDelay: answer.NextUploadDelay,
			ClientConfig: slices.Clone(c.cluster.task.Load().ClientConfig),
		},
		Decision: Decision{
			Best: c.cluster.cloneUnlessShared(deployed.parameters), BestSource: deployed.source,
			Reason: fmt.Sprintf("the round was deferred for the reason %q, so the deployed model stays", answer.Deferral),
		},
	}
}

// runSteps runs a round that is invited or must refresh. Each of its errors wraps a stepError.
func (r *roundRunner) runSteps(ctx context.Context) (*Round, error) {
	settingsVersion := r.cluster.task.Load().SettingsVersion
	signature, isEvaluator, err := r.inspectData()
	// An outdated client_config can cause the failure, and only a check-in would replace it.
	if err != nil && r.cluster.refreshTask(ctx, settingsVersion+1, request{token: r.options.Token, isSinglePass: true}) == nil &&
		r.cluster.task.Load().SettingsVersion > settingsVersion {
		signature, isEvaluator, err = r.inspectData()
	}
	if err != nil {
		return nil, attributeError(err, api.FailureSignature)
	}
	// The cluster delays its releases for the reports of the clients that offer to evaluate.
	if !isEvaluator {
		r.heldOut.evaluate = nil
	}
	assignment, err := r.beginRound(ctx, signature, r.heldOut, r.all.evaluate != nil)
	if err != nil {
		return nil, attributeError(err, api.FailureDownload)
	}
	r.answer.metricsTicket = assignment.metricsTicket
	if r.answer.Deferral != "" {
		assignment.Deferral, assignment.NextUploadDelay = r.answer.Deferral, r.answer.NextUploadDelay
	}
	round := &Round{Assignment: assignment}
	if signature == nil || assignment.Deferral != "" {
		if round.Decision, err = r.decideModel(assignment, r.all, nil); err != nil {
			return nil, attributeError(err, api.FailureStorage)
		}
		return round, nil
	}
	update := Update{Signature: signature}
	if update.Trained, update.ExampleCount, err = r.trainModel(assignment); err != nil {
		return nil, attributeError(fmt.Errorf("train: %w", err), api.FailureTraining)
	}
	round.Decision, err = r.decideModel(assignment, r.all, func(shared candidate) (*candidate, error) {
		return r.selectPersonalModel(assignment, shared, &update)
	})
	if err != nil {
		return nil, attributeError(err, api.FailureStorage)
	}
	round.Receipt, err = r.Upload(ctx, assignment, update)
	return round, attributeError(err, api.FailureUpload)
}

// inspectData returns the signature of an invited device that has training data, and whether it has held-out data.
func (r *roundRunner) inspectData() (signature []float32, hasHeldOutData bool, err error) {
	if r.answer.Deferral == "" {
		gradient, err := r.trainer.ComputeGradient(r.cluster.GetReference().Parameters)
		if err != nil {
			return nil, false, fmt.Errorf("compute gradient: %w", err)
		}
		if gradient != nil {
			if signature, err = r.cluster.ComputeSignature(gradient); err != nil {
				return nil, false, err
			}
		}
	}
	hasHeldOutData, err = r.heldOut.hasExamples()
	return signature, hasHeldOutData, err
}

func (r *roundRunner) trainModel(assignment *Assignment) (_ Parameters, exampleCount int, err error) {
	trained := assignment.TrainingParameters.Clone()
	if exampleCount, err = r.trainer.Train(trained, slices.Clone(assignment.ClientConfig)); err != nil {
		return nil, 0, err
	}
	// The application's model can keep the slices that it has trained, and Evaluate can overwrite that model.
	return trained.Clone(), exampleCount, r.cluster.validateParameters(trained)
}

// getLocalModel returns nil if the round has no local baseline.
func (r *roundRunner) getLocalModel(assignment *Assignment) (Parameters, error) {
	if assignment.SkipsLocal {
		return nil, nil
	}
	local := r.trainer.LocalModel
	if r.trainer.TrainLocal != nil {
		local = r.cluster.reference.Parameters.Clone()
		if _, err := r.trainer.TrainLocal(local, slices.Clone(assignment.ClientConfig)); err != nil {
			return nil, attributeError(fmt.Errorf("train the local model: %w", err), api.FailureTraining)
		}
	}
	// A diverged or malformed local model is no candidate, and must not stop the rounds.
	if isValid := r.cluster.validateParameters(local) == nil; !isValid {
		return nil, nil
	}
	return local.Clone(), nil
}

// selectPersonalModel returns the fine-tuned or the local model if its held-out loss is below that of shared, and
// otherwise nil. It puts the finite held-out losses into update.
func (r *roundRunner) selectPersonalModel(assignment *Assignment, shared candidate, update *Update) (best *candidate, _ error) {
	if r.heldOut.evaluate == nil {
		return nil, nil
	}
	servedLoss, err := r.heldOut.computeLoss(SourceServed, assignment.getOffer())
	if err != nil {
		return nil, err
	}
	update.ServedLoss = convertIfFinite[float32](servedLoss)
	candidates := []candidate{shared, {SourceFineTuned, update.Trained, assignment.headEntry}}
	if local, err := r.getLocalModel(assignment); err != nil {
		return nil, err
	} else if local != nil {
		candidates = append(candidates, candidate{source: SourceLocal, parameters: local})
	}
	lowestLoss := math.Inf(1)
	for _, model := range candidates {
		loss, err := r.heldOut.computeLoss(model.source, model.parameters)
		if err != nil {
			return nil, err
		}
		if model.source == SourceLocal {
			update.LocalLoss = convertIfFinite[float32](loss)
		}
		if loss < lowestLoss && !math.IsInf(loss, 0) {
			best, lowestLoss = &model, loss
		}
	}
	if best != nil && best.source == shared.source {
		return nil, nil
	}
	return best, nil
}

// getOffer returns the served model as the cluster sent it, which must not be modified.
func (a *Assignment) getOffer() Parameters { return cmp.Or(a.original, a.Model).Parameters }
