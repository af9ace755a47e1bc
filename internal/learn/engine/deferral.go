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
func (e *Epoch) BufferSeed(ctx context.Context, id uint64, sums Sums) (*grouping.Seed, *Group, error) {
	return e.bufferBatch(ctx, id, sums, e.batchIndexes, nil)
}

// ReplaceBuffer is BufferSeed after the removal of the updates in the buffer's vectors lostNames, or after estimating those vectors.
// The plan has counted their clients, so this epoch must not release the group.
func (e *Epoch) ReplaceBuffer(ctx context.Context, id uint64, sums Sums, lostNames []string) (*grouping.Seed, *Group, error) {
	return e.bufferBatch(ctx, id, sums, e.batchIndexes, lostNames)
}

// ListBufferVectors returns the vectors that hold the unreleased updates of the live group id, by name.
func (s *State) ListBufferVectors(id uint64) map[string]Vector {
	vectors := map[string]Vector{}
	for _, name := range s.newAggregator().ListVectorNames() {
		if vector := s.Groups[id].Vectors[name]; vector != nil {
			vectors[name] = vector
		}
	}
	return vectors
}

// SkipSeed is BufferSeed for a group whose updates of this epoch are all discarded. It does not read the buffer.
func (e *Epoch) SkipSeed(ctx context.Context, id uint64) (*grouping.Seed, *Group, error) {
	return e.bufferBatch(ctx, id, Sums{}, nil, nil)
}

func (e *Epoch) bufferBatch(ctx context.Context, id uint64, sums Sums, batchIndexes map[uint64][]int, lostNames []string) (*grouping.Seed, *Group, error) {
	seed := e.plan.AdvanceSeed(id, sums[centroidSum])
	if seed.Spare {
		return seed, nil, nil
	}
	group, err := e.beginStep(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	withoutReleases := &Epoch{previous: e.previous, version: e.version, taskTime: e.taskTime, plan: e.plan, updates: e.updates, batchIndexes: batchIndexes, batches: e.batches}
	if aggregator.CanEstimateSums(lostNames) {
		deltaSum, err := group.Vectors[BufferedSum].ReadValues(ctx)
		if err != nil {
			return nil, nil, err
		}
		group.Vectors[aggregator.SquareSums] = Values(seed.GetState().Aggregator.Buffer.EstimateSquareSums(e.previous.Layout.Geometry, deltaSum))
	} else if len(lostNames) > 0 {
		for _, name := range e.previous.newAggregator().RemoveSums(seed.GetState().Aggregator, lostNames) {
			delete(group.Vectors, name)
		}
		withoutReleases.batches = map[uint64]aggregator.Batch{id: e.batches[id].ExcludeSums(lostNames)}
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
