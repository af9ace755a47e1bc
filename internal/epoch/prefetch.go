package epoch

import (
	"context"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	concurrentPrefetchCount = 3
	// The prefetched models take at most 1/prefetchCacheDivisor of the cache of vectors, which has the limit of Options.Memory too.
	prefetchCacheDivisor = 2
)

// A step reads about ten models in turn, most of them from other nodes. So an owner fetches them while the epoch is still summed.

// recordAssignment precedes this node's work in an attempt.
func (r *Runner) recordAssignment(sealed *sealedEpoch, assignment *epochpb.Assignment) {
	// Smaller models stay in the cache.
	if sealed.assignment.Swap(assignment) == nil && 4*sealed.state.Layout.ParameterCount >= maxChunkBytes {
		select {
		case r.prefetchedEpochs <- sealed:
		default:
		}
	}
}

// runPrefetches returns when ctx ends.
func (r *Runner) runPrefetches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case sealed := <-r.prefetchedEpochs:
			// The step repeats a failed read, and reports its error.
			_ = r.prefetchInputs(ctx, sealed)
		}
	}
}

func (r *Runner) prefetchInputs(ctx context.Context, sealed *sealedEpoch) (err error) {
	defer syncutil.RecoverPanic(&err)
	var inputs []engine.Vector
	for _, seed := range sealed.assignOwners(sealed.assignment.Load())[r.NodeID] {
		inputs = append(inputs, sealed.plan.ListStepInputs(seed)...)
	}
	maxCount := int(r.Memory.limitBytes) / prefetchCacheDivisor / sealed.state.Layout.Geometry.CountModelBytes()
	return syncutil.RunInParallel(ctx, min(len(inputs), maxCount), concurrentPrefetchCount, func(ctx context.Context, index int) error {
		if r.Ledger.GetView().Catalog.Version >= sealed.number {
			return nil
		}
		return catalog.CacheVector(ctx, inputs[index])
	})
}
