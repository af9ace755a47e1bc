package epoch

import (
	"context"
	"sync/atomic"

	"github.com/acfl/acfl/internal/storage/catalog"
)

// workKind is a kind of the work that counts as the progress of an epoch (capacity/progress.go).
type workKind int

const (
	workSummedUpdate workKind = iota
	workGatheredSums
	workReadBlob
	workSteppedSeed
	workReplicatedSeed
)

// workUnit identifies work that a node completes once in an epoch without faults. id is an update's index or a seed.
// part is the worker of gathered sums, or the number of a read within the seed's step.
type workUnit struct {
	kind     workKind
	id, part uint64
}

// recordWork reports unit as progress, unless this node has already completed it in the epoch.
func (r *Runner) recordWork(sealed *sealedEpoch, unit workUnit) {
	sealed.mutex.Lock()
	defer sealed.mutex.Unlock()
	sealed.isCompleted[unit] = true
	r.Capacity.RecordProgress(sealed.number, len(sealed.isCompleted))
}

// recordReads returns a context whose reads of blobs count as the progress of the seed id, since one step can read dozens.
func (r *Runner) recordReads(ctx context.Context, sealed *sealedEpoch, id uint64) context.Context {
	var readCount atomic.Uint64
	return catalog.WithReadObserver(ctx, func() { r.recordWork(sealed, workUnit{workReadBlob, id, readCount.Add(1)}) })
}
