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
//
// It first replaces the vectors lostNames. The plan has counted the clients of a lost sum, so such an epoch must not release the group.
func (e *Epoch) BufferSeed(ctx context.Context, id uint64, sums Sums, lostNames []string) (*grouping.Seed, *Group, error) {
	return e.bufferBatch(ctx, id, sums, e.batchIndexes, lostNames)
}

// SkipSeed is BufferSeed for a group whose updates of this epoch are all discarded. It does not read the buffer.
func (e *Epoch) SkipSeed(ctx context.Context, id uint64, lostNames []string) (*grouping.Seed, *Group, error) {
	return e.bufferBatch(ctx, id, Sums{}, nil, lostNames)
}

func (e *Epoch) bufferBatch(ctx context.Context, id uint64, sums Sums, batchIndexes map[uint64][]int, lostNames []string) (*grouping.Seed, *Group, error) {
	seed := e.plan.AdvanceSeed(id, sums[centroidSum])
	if seed.Spare {
		return seed, nil, nil
	}
	group := e.beginStep(id)
	withoutReleases := &Epoch{previous: e.previous, version: e.version, taskTime: e.taskTime, plan: e.plan, updates: e.updates, batchIndexes: batchIndexes, batches: e.batches}
	if len(lostNames) > 0 {
		batch, err := e.replaceLostVectors(ctx, seed, group, lostNames)
		if err != nil {
			return nil, nil, err
		}
		withoutReleases.batches = map[uint64]aggregator.Batch{id: batch}
		defer func() { recordLoss(seed.GetState().Aggregator, group, lostNames) }()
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
	for _, name := range []string{aggregator.SquareSums, aggregator.SlotSums, aggregator.ParallelSums} {
		values, _ := g.Vectors[name].(Values)
		for index, value := range values {
			if !(math.Abs(float64(value)) <= math.MaxFloat32) {
				values[index] = math.MaxFloat32
			}
		}
	}
}
