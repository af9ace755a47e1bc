package coordinator

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// discardLostHeldUpdates extends a discard to the epochs that apply the updates which its own epoch has held.
// Each of them would otherwise stall again. An epoch that has lost nothing rejects its discard, and is published whole.
func (c *Coordinator) discardLostHeldUpdates(ctx context.Context) error {
	view := c.Ledger.GetView()
	if view.CountUnpublishedUpdates() == 0 {
		return nil
	}
	lastEpoch, err := c.Ledger.RequestSeal(ctx, 0, false)
	for err == nil && view.GetAppliedEpoch() < lastEpoch {
		operation := &ledgerpb.Operation{Id: generateID(), DiscardEpoch: view.Catalog.Version + 1}
		if operation.Request, err = json.Marshal(api.Operation{Type: api.EventDiscard, Version: operation.DiscardEpoch}); err != nil {
			return err
		}
		if _, err = c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_SubmitOperation{SubmitOperation: operation}}); err == nil {
			view, err = c.Ledger.WaitForVersion(ctx, operation.DiscardEpoch)
		}
	}
	return err
}

// findDiscardedBlobs returns the digests that a discard of epoch gives up, or the reason to refuse it.
// A lost blob need not stall the task, so the epoch may have been published since the operator read its number.
func (c *Coordinator) findDiscardedBlobs(ctx context.Context, view *ledger.View, epoch uint64) ([][]byte, error) {
	nextEpoch := view.Catalog.Version + 1
	if epoch > nextEpoch {
		return nil, api.NewProblem(api.CodeOperationRejected, "epoch %d is not stalled; the next epoch is %d", epoch, nextEpoch)
	}
	digests, err := c.Catalog.FindLostBlobs(ctx, view)
	if err != nil {
		return nil, cmp.Or[error](ctx.Err(), api.NewProblem(api.CodeOperationRejected, "a discard needs every voter, since any may hold "+
			`the last copy: %v; start each, or remove it with "acfl member remove --lost"`, err))
	}
	if len(digests) == 0 && epoch < nextEpoch {
		return nil, api.NewProblem(api.CodeOperationRejected,
			"epoch %d is not stalled by unrecoverable updates, and no blob is lost", epoch)
	}
	return digests, nil
}
