package engine

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/optimizer"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// releaseModel takes the optimizer's step, and makes the result the candidate.
func (e *Epoch) releaseModel(ctx context.Context, seed *grouping.Seed, group *Group, aggregate *aggregator.Aggregate) error {
	state, geometry, reader := seed.GetState().Optimizer, e.previous.Layout.Geometry, &vectorReader{ctx: ctx}
	fit := e.getHierarchy().FitPrior(seed, aggregate.Mass)
	prior, ownShare := e.computePrior(reader, seed.ID, fit.Relatives)
	base := group.computeMeanBase(reader, state, aggregate)
	release := optimizer.Release{
		Aggregate: aggregate, Geometry: geometry, Base: base,
		Served: reader.readVector(group.Vectors[CandidateModel]), Trailing: reader.readVector(group.Vectors[trailingModel], Values(base)),
		Moments:      reader.readVector(group.Vectors[secondMoments], make(Values, geometry.CountRows())),
		Prior:        &optimizer.Prior{Model: prior, Movement: e.computePriorMovement(reader, seed, group), OwnShare: ownShare, Precision: fit.Precision},
		Support:      seed.GetState().Support,
		TaskStepSize: e.getTaskStepSize(),
	}
	if reader.err != nil {
		return reader.err
	}
	previousModel := slices.Clone(release.Served)
	state.Release(e.previous.Pool.GetConfig().GetOptimizerSettings(), &release)
	state.Relatives = fit.Relatives
	// The group must not follow its own step, which the next prior will include.
	tensor.Axpy(ownShare, release.Served, prior)
	tensor.Axpy(-ownShare, previousModel, prior)

	group.replaceCandidate(state, Values(release.Served), e.version, e.taskTime)
	group.Vectors[trailingModel], group.Vectors[secondMoments], group.Vectors[priorModel] = Values(release.Trailing), Values(release.Moments), Values(prior)
	return nil
}

func (s *State) computeTaskStepSize() float64 {
	var states []*optimizer.State
	for _, seed := range s.Pool.ListGroups() {
		states = append(states, seed.GetState().Optimizer)
	}
	return optimizer.PoolStepSizes(states)
}

// computePrior returns the model that the hierarchy predicts for a group, and the share that the group's own model has in it.
// It reads only candidates, so it passes on nothing that clients could not already see.
func (e *Epoch) computePrior(reader *vectorReader, id uint64, relatives []*optimizer.Term) (prior []float32, ownShare float32) {
	prior, trunkShare := make([]float32, e.previous.Layout.ParameterCount), 1.0
	for _, relative := range relatives {
		reader.addVector(relative.Coefficient, e.previous.Groups[relative.Group].Vectors[CandidateModel], prior)
		trunkShare -= relative.Coefficient
	}
	tensor.Axpy(float32(trunkShare), e.computeTrunk(reader), prior)
	for _, term := range e.getHierarchy().Trunk {
		if term.Group == id {
			ownShare = float32(trunkShare * term.Coefficient)
		}
	}
	return prior, ownShare
}

// computePriorMovement keeps the relatives of the last release. A split or a merge can replace them, and that change is no progress.
func (e *Epoch) computePriorMovement(reader *vectorReader, seed *grouping.Seed, group *Group) []float32 {
	relatives := seed.GetState().Optimizer.Relatives
	isGone := func(relative *optimizer.Term) bool { return e.previous.Groups[relative.Group] == nil }
	if group.Vectors[priorModel] == nil || slices.ContainsFunc(relatives, isGone) {
		return make([]float32, e.previous.Layout.ParameterCount)
	}
	movement, _ := e.computePrior(reader, seed.ID, relatives)
	reader.addVector(-1, group.Vectors[priorModel], movement)
	return movement
}

// computeTrunk returns the trunk's model, which the caller must not modify. The releases of one epoch share it.
func (e *Epoch) computeTrunk(reader *vectorReader) []float32 {
	if trunk := e.trunk.Load(); trunk != nil {
		return *trunk
	}
	trunk := make([]float32, e.previous.Layout.ParameterCount)
	for _, term := range e.getHierarchy().Trunk {
		reader.addVector(term.Coefficient, e.previous.Groups[term.Group].Vectors[CandidateModel], trunk)
	}
	if reader.err == nil {
		e.trunk.Store(&trunk)
	}
	return trunk
}
