package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
)

const stallPollInterval = 5 * time.Second

// publishOrCopyEarlierPayloads is publishEarlierPayloads, but a stalled task may instead complete copyEarlierPayloads.
// All tasks share the voters, so one stall would otherwise leave every task with one voter less.
func (t *runningTask) publishOrCopyEarlierPayloads(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var copying sync.WaitGroup
	isCopied := false
	copying.Go(func() {
		defer cancel()
		for epochs := t.coordinator.Epochs; !isCopied && syncutil.Sleep(ctx, stallPollInterval); {
			if _, isStalled := epochs.CheckProgress(); !isStalled {
				continue
			}
			err := t.copyEarlierPayloads(ctx)
			if isCopied = err == nil; !isCopied && ctx.Err() == nil {
				epochs.Logger.Warn("cannot copy the payloads of a stalled task, so this node does not vote", "error", err)
			}
		}
	})
	err := t.publishEarlierPayloads(ctx)
	cancel()
	copying.Wait()
	if isCopied {
		return nil
	}
	return err
}

// copyEarlierPayloads returns nil once every payload that this node's previous disk may have held is fenced, lost or stored here again.
func (t *runningTask) copyEarlierPayloads(ctx context.Context) error {
	if err := t.coordinator.Epochs.FencePreviousDisk(ctx); err != nil {
		return err
	}
	snapshot, err := t.ledger.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	var keys []payload.Key
	err = ledger.ScanUnpublishedUpdates(snapshot, func(_ uint64, update *ledgerpb.Update) { keys = append(keys, catalog.GetPayloadKey(update)) })
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	return t.coordinator.Payloads.StoreCopies(ctx, keys, t.ledger.GetView().Control.Voters)
}
