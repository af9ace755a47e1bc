package client

import (
	"context"
	"fmt"
	"maps"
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
	// Best is the model to deploy. On the device's data it is no worse than the initial model, and at most 1% worse than
	// the previous decision's. The caller owns it, unless Options.ShareModels is set.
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
	all, heldOut := c.cluster.newLossCaches(computeLoss, evaluate)
	assignment, err := c.beginRound(ctx, signature, heldOut, all.evaluate != nil)
	if err != nil {
		return nil, Decision{}, err
	}
	decision, err := c.decideModel(assignment, all, nil)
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

func (c *Client) beginRound(ctx context.Context, signature []float32, heldOut *lossCache, isDeciding bool) (*Assignment, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return nil, err
	}
	defer endCall()
	return c.checkInAndEvaluate(ctx, signature, heldOut, isDeciding)
}

// decideModel applies the device rule, and stores its result. selectPersonal, if not nil, returns a fine-tuned or local
// model that is better on held-out data than its argument, or nil.
func (c *Client) decideModel(
	assignment *Assignment, all *lossCache, selectPersonal func(shared candidate) (*candidate, error),
) (Decision, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return Decision{}, err
	}
	defer endCall()
	candidates, excess := c.listCandidates(assignment)
	losses := map[api.ModelSource]float64{}
	for _, source := range slices.Sorted(maps.Keys(candidates)) {
		if losses[source], err = all.computeLoss(candidates[source].source, candidates[source].parameters); err != nil {
			return Decision{}, err
		}
	}
	selected, nextExcess := api.SelectModel(losses, excess)
	if selectPersonal != nil {
		personal, err := selectPersonal(candidates[selected])
		if err == nil && personal != nil {
			candidates[api.SourcePersonal] = *personal
			losses[api.SourcePersonal], err = all.computeLoss(personal.source, personal.parameters)
			selected, nextExcess = api.SelectModel(losses, excess)
		}
		if err != nil {
			return Decision{}, err
		}
	}
	best := candidates[selected]
	reason := fmt.Sprintf("the %s model is the preferred one within 1%% of the lowest loss of %v", best.source, losses)
	if convertIfFinite[float64](losses[selected]) == nil {
		reason = "no model has a finite loss on the device's data, so the offer is not checked"
		if assignment.Ticket == "" && c.cluster.task.Load().NeedsLocalStatistics {
			reason = "the offer needs running statistics from the device's data, and the device has none"
			if best, nextExcess = candidates[api.SourceInitial], max(excess, 1); c.state.Deployed != nil {
				best = candidates[api.SourceIncumbent]
			}
		}
	}
	// The time stays in memory if the store fails, so that a full disk does not cause a download in every round.
	c.state.RefreshedAt = c.options.Now().Unix()
	next := c.state
	next.Deployed = &DeployedModel{TaskID: next.TaskID, Parameters: best.parameters, Entry: best.entry, Excess: nextExcess}
	if old := c.state.Deployed; old != nil && old.Entry == best.entry && old.Excess == nextExcess &&
		maps.EqualFunc(old.Parameters, best.parameters, slices.Equal) {
		next.Deployed = old
	}
	if err := c.saveState(next); err != nil {
		reason = fmt.Sprintf("the %s model could not be stored: %v", best.source, err)
		best = candidates[c.selectStoredModel(losses)]
	}
	return Decision{Best: c.cluster.cloneUnlessShared(best.parameters), BestSource: best.source, Reason: reason}, nil
}

func (c *Client) listCandidates(assignment *Assignment) (_ map[api.ModelSource]candidate, excess float64) {
	candidates := map[api.ModelSource]candidate{
		api.SourceOffer:   {SourceServed, assignment.getOffer(), assignment.Entry},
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
