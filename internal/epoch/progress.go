package epoch

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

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

// newReadRecorder returns the argument of catalog.WithTransferObserver for the step of the seed id, which can read dozens of blobs.
// An id of 0 stands for the leader's edits.
func (r *Runner) newReadRecorder(sealed *sealedEpoch, id uint64) func() {
	var readCount atomic.Uint64
	return func() { r.recordWork(sealed, workUnit{workReadBlob, id, readCount.Add(1)}) }
}

// withEditTimeout returns a context that ends once the leader's edits have read and written no blob for timeout.
// An erasure rewrites the buffer of each group that its clients have updated, so no fixed time is enough.
func (r *Runner) withEditTimeout(ctx context.Context, sealed *sealedEpoch, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the edits have made no progress for %v", timeout)) })
	recordRead := r.newReadRecorder(sealed, 0)
	ctx = catalog.WithTransferObserver(ctx, func() {
		timer.Reset(timeout)
		recordRead()
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
