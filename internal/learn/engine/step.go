package engine

import (
	"context"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// StepSeed returns a seed and its group after the epoch, from the sums of all the epoch's updates, which it may keep.
// The group of a spare is nil. A step sees the other seeds only at the previous version, so steps are independent.
func (e *Epoch) StepSeed(ctx context.Context, id uint64, sums Sums) (*grouping.Seed, *Group, error) {
	seed := e.plan.AdvanceSeed(id, sums[centroidSum])
	if seed.Spare {
		return seed, nil, nil
	}
	group := e.beginStep(id)
	e.recordSignatureNorms(id, group, sums)
	isAdopted, err := e.adoptOffer(ctx, seed, group)
	if err != nil {
		return nil, nil, err
	}
	stepModel := e.stepModel
	if e.previous.Privacy != nil {
		stepModel = e.stepPrivateModel
	}
	if err := stepModel(ctx, seed, group, sums); err != nil {
		return nil, nil, err
	}
	if err := e.stepStatistics(ctx, seed, group, sums, isAdopted); err != nil {
		return nil, nil, err
	}
	e.recordContributors(seed, group)
	e.stepTrunk(ctx, seed, group)
	return seed, group, e.stepCheck(ctx, seed, group)
}

// BuildState returns the state after the epoch, from the results of StepSeed for every seed.
func (e *Epoch) BuildState(seeds []*grouping.Seed, groups map[uint64]*Group) *State {
	next := *e.previous
	next.Version, next.TaskTime, next.lastEntryIndex = e.version, e.taskTime, 0
	next.Pool, next.Groups = grouping.NewPool(e.previous.Pool.GetConfig(), seeds), groups
	return &next
}
