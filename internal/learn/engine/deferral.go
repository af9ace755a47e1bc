package engine

import (
	"context"
	"errors"
	"math"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// BufferSeed replaces a StepSeed that has failed. It only adds sums to the group's buffer, so the updates stay due for a later release.
// The group's models and its trial do not change, and the epoch's reports on them are not counted.
// If resetsLearner is set, the trial ends, with the rest of the group's derived state.
func (e *Epoch) BufferSeed(ctx context.Context, id uint64, sums Sums, resetsLearner bool) (*grouping.Seed, *Group, error) {
	seed := e.plan.AdvanceSeed(id, sums[centroidSum])
	if seed.Spare {
		return seed, nil, nil
	}
	group := e.beginStep(id)
	if resetsLearner {
		group.resetLearner(seed.GetState())
	}
	withoutReleases := &Epoch{
		previous: e.previous, version: e.version, taskTime: e.taskTime, plan: e.plan, updates: e.updates, batchIndexes: e.batchIndexes, batches: e.batches,
	}
	if e.previous.Privacy == nil {
		err := withoutReleases.stepModel(ctx, seed, group, sums)
		group.saturateRowSums()
		return seed, group, err
	}
	// The sum of two windows would exceed the sensitivity that the noise covers.
	if e.closesWindow() && e.previous.getClosedWindow(id) != nil {
		return nil, nil, errors.New("the release of a window cannot be deferred beyond the end of the next one")
	}
	return seed, group, withoutReleases.stepPrivateModel(ctx, seed, group, sums)
}

// saturateRowSums replaces each non-finite value in the buffer's new sums of squared norms with the largest finite one.
func (g *Group) saturateRowSums() {
	for _, name := range aggregator.RowSumNames {
		values, _ := g.Vectors[name].(Values)
		for index, value := range values {
			if !(math.Abs(float64(value)) <= math.MaxFloat32) {
				values[index] = math.MaxFloat32
			}
		}
	}
}
