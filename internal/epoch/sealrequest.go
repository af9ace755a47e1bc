package epoch

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
)

// requestedSealTimeout covers the lag and the round trip of a node that still serves.
const requestedSealTimeout = 3 * time.Second

// RequestSeal asks the leader to leave the seal of its next open epoch to another node.
func (r *Runner) RequestSeal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestedSealTimeout)
	defer cancel()
	// The caller repeats the request after each rejected seal.
	_, _ = r.Transport.Call(ctx, r.Ledger.Replica.GetStatus().LeaderID, methodRequestSeal)
}

func (r *Runner) handleRequestSeal(context.Context, uint64, []byte) ([]byte, error) {
	r.isSealRequested.Store(true)
	return nil, nil
}

// waitForRequestedSeal keeps two epochs open: one for the requested seal, and the next while the backup leases its blobs,
// which later versions make garbage. It does so once between two seals of the leader, since only those count the task time.
func (d *driver) waitForRequestedSeal(ctx context.Context) {
	if isRequested := d.isSealRequested.Swap(false); d.sealWaitCount > 1 || d.sealWaitCount == 0 && !isRequested {
		return
	}
	d.sealWaitCount++
	ctx, cancel := context.WithDeadline(ctx, d.lastPublishTime.Add(requestedSealTimeout))
	defer cancel()
	_, _ = d.Ledger.WaitForView(ctx, func(view *ledger.View) bool { return view.Control.Sealed != nil })
}
