package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
)

// ModelSource identifies the model that a round deploys.
type ModelSource string

// The model sources.
const (
	// SourceServed is the model that the cluster offered.
	SourceServed ModelSource = "served"
	// SourceHead is the newest model of the client's group, which the cluster did not offer.
	SourceHead ModelSource = "head"
	// SourceIncumbent is the model of the previous round.
	SourceIncumbent ModelSource = "incumbent"
	SourceInitial   ModelSource = "initial"
	SourceFineTuned ModelSource = "fine_tuned"
	SourceLocal     ModelSource = "local"
)

// Decision is the result of the device rule.
type Decision struct {
	// Best is the model to deploy. On the device's data it is at most 1% worse than the previous decision's model and
	// than the initial model. The caller owns it, unless Options.ShareModels is set.
	Best       Parameters
	BestSource ModelSource
	// Reason explains BestSource in one sentence. Its wording can change between releases.
	Reason string
}

// candidate is a model that the device can deploy. Its parameters are never modified.
type candidate struct {
	source     ModelSource
	parameters Parameters
	entry      string
}

// CheckInAndDecide is CheckInAndEvaluate with the device rule, for a caller that trains and uploads in separate steps.
// computeLoss and evaluate are as Trainer.ComputeLoss and Trainer.Evaluate. The decision is stored before it returns.
func (c *Client) CheckInAndDecide(
	ctx context.Context, signature []float32, computeLoss, evaluate EvaluateFunc,
) (*Assignment, Decision, error) {
	trainer := Trainer{ComputeLoss: computeLoss, Evaluate: evaluate}
	assignment, err := c.beginRound(ctx, signature, trainer)
	if err != nil {
		return nil, Decision{}, err
	}
	decision, err := c.decideModel(assignment, trainer, nil)
	return assignment, decision, err
}

// GetDeployedModel returns the model of the last decision, or else the initial model, without a request.
// The caller owns it, unless Options.ShareModels is set. Before Connect, read State.Deployed from the Store.
func (c *Client) GetDeployedModel() Parameters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state.Deployed == nil {
		return c.cluster.GetReference().Parameters
	}
	return c.cluster.cloneUnlessShared(c.state.Deployed.Parameters)
}

func (c *Client) beginRound(ctx context.Context, signature []float32, trainer Trainer) (*Assignment, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return nil, err
	}
	defer endCall()
	return c.checkInAndEvaluate(ctx, signature, trainer.Evaluate, trainer.getLossFunction() != nil)
}

// decideModel applies the device rule, and stores its result. selectPersonal, if not nil, returns a fine-tuned or local
// model that is better on held-out data than its argument, or nil.
func (c *Client) decideModel(
	assignment *Assignment, trainer Trainer, selectPersonal func(shared candidate) (*candidate, error),
) (Decision, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return Decision{}, err
	}
	defer endCall()
	candidates, excess := c.listCandidates(assignment)
	losses := map[api.ModelSource]float64{}
	lossCache := lossCache{cluster: c.cluster, evaluate: trainer.getLossFunction()}
	for _, source := range slices.Sorted(maps.Keys(candidates)) {
		if losses[source], err = lossCache.computeLoss(candidates[source]); err != nil {
			return Decision{}, err
		}
	}
	selected, nextExcess := api.SelectModel(losses, excess)
	if selectPersonal != nil {
		personal, err := selectPersonal(candidates[selected])
		if err == nil && personal != nil {
			candidates[api.SourcePersonal] = *personal
			losses[api.SourcePersonal], err = lossCache.computeLoss(*personal)
			selected, nextExcess = api.SelectModel(losses, excess)
		}
		if err != nil {
			return Decision{}, err
		}
	}
	best := candidates[selected]
	reason := fmt.Sprintf("the %s model is the preferred one within 1%% of the lowest loss of %v", best.source, losses)
	if math.IsNaN(losses[selected]) {
		reason = "no model has a finite loss on the device's data, so the offer is not checked"
	}
	next := c.state
	next.Deployed = &DeployedModel{TaskID: next.TaskID, Parameters: best.parameters, Entry: best.entry, Excess: nextExcess}
	if err := c.saveState(next); err != nil {
		reason = fmt.Sprintf("the %s model could not be stored: %v", best.source, err)
		best = candidates[c.selectStoredModel(losses)]
	}
	return Decision{Best: c.cluster.cloneUnlessShared(best.parameters), BestSource: best.source, Reason: reason}, nil
}

func (c *Client) listCandidates(assignment *Assignment) (_ map[api.ModelSource]candidate, excess float64) {
	candidates := map[api.ModelSource]candidate{
		api.SourceOffer:   {SourceServed, cmp.Or(assignment.original, assignment.Model).Parameters, assignment.Entry},
		api.SourceInitial: {SourceInitial, c.cluster.reference.Parameters, api.InitialEntry},
	}
	if assignment.head != nil {
		candidates[api.SourceHead] = candidate{SourceHead, assignment.head.Parameters, assignment.headEntry}
	}
	if incumbent := c.state.Deployed; incumbent != nil {
		candidates[api.SourceIncumbent] = candidate{SourceIncumbent, incumbent.Parameters, incumbent.Entry}
		excess = incumbent.Excess
	}
	return candidates, excess
}

// selectStoredModel is the device rule for the models that need no disk space. A model that a restart would lose must
// not be deployed, since the next round could not compare with it.
func (c *Client) selectStoredModel(losses map[api.ModelSource]float64) api.ModelSource {
	next := c.state
	if next.Deployed != nil {
		selected, _ := api.SelectModel(map[api.ModelSource]float64{
			api.SourceIncumbent: losses[api.SourceIncumbent], api.SourceInitial: losses[api.SourceInitial],
		}, next.Deployed.Excess)
		if selected != api.SourceInitial {
			return api.SourceIncumbent
		}
	}
	next.Deployed = nil
	c.advanceState(next)
	return api.SourceInitial
}

// lossCache evaluates equal models once. Each loss is finite or NaN.
type lossCache struct {
	cluster *Cluster
	// evaluate may be nil, which makes every loss NaN.
	evaluate EvaluateFunc
	models   []Parameters
	losses   []float64
}

func (l *lossCache) computeLoss(model candidate) (float64, error) {
	if l.evaluate == nil {
		return math.NaN(), nil
	}
	for index, evaluated := range l.models {
		if maps.EqualFunc(evaluated, model.parameters, slices.Equal) {
			return l.losses[index], nil
		}
	}
	loss, err := l.evaluate(l.cluster.cloneUnlessShared(model.parameters))
	if err != nil {
		return 0, fmt.Errorf("evaluate the %s model: %w", model.source, err)
	}
	if math.IsInf(float64(loss), 0) {
		loss = float32(math.NaN())
	}
	l.models, l.losses = append(l.models, model.parameters), append(l.losses, float64(loss))
	return float64(loss), nil
}
