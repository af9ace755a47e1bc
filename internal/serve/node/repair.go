package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/quorum"
)

const (
	repairRetryInterval = 250 * time.Millisecond
	stallPollInterval   = 5 * time.Second
)

// repairAfterStart closes n.repaired once the cluster depends on nothing that this disk may have lost before the start.
// An older image that no peer contradicts looks like an intact disk that has missed some writes.
func (n *Node) repairAfterStart(ctx context.Context) {
	for n.ledger.Replica.GetHealth().State != consensus.StateServing && syncutil.Sleep(ctx, catchUpPollInterval) {
		continue
	}
	repairPayloads := (*runningTask).waitForAcceptedUpdates
	if n.hasNewDisk.Load() {
		repairPayloads = (*runningTask).replaceLostPayloads
	}
	err := syncutil.RepeatUntilSuccess(ctx, repairRetryInterval, func() error { return n.runOnAllTasks(ctx, repairPayloads) })
	if err != nil {
		return
	}
	if syncutil.RepeatUntilSuccess(ctx, repairRetryInterval, func() error { return n.ensureBlobs(ctx, blob.GoalOwnShare) }) == nil {
		close(n.repaired)
	}
}

func hasPendingRepair(view *ledger.View) bool { return view.Control.PendingRepair != nil }

// repairAfterVoterChanges carries out each pending repair of the ledger while this node leads, until ctx ends.
func (t *runningTask) repairAfterVoterChanges(ctx context.Context, logger *slog.Logger) {
	for retryDelay := time.Duration(0); syncutil.Sleep(ctx, retryDelay); {
		if _, err := t.ledger.WaitForView(ctx, hasPendingRepair); err != nil {
			return
		}
		leadership, err := t.ledger.Replica.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		attemptContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(leadership, cancel)
		if err = t.completeRepair(attemptContext); err == nil {
			retryDelay = 0
		} else if retryDelay < stallPollInterval {
			retryDelay = min(max(2*retryDelay, catchUpPollInterval), stallPollInterval)
			if retryDelay == stallPollInterval && attemptContext.Err() == nil {
				logger.Warn("cannot complete the repair after a change of the voters yet", "error", err)
			}
		}
		stop()
		cancel()
	}
}

// completeRepair clears the pending repair once every chunk survives the loss of a minority, and the earlier updates are published.
func (t *runningTask) completeRepair(ctx context.Context) error {
	view, err := t.ledger.ReadView(ctx)
	if err != nil || !hasPendingRepair(view) {
		return err
	}
	if err := t.catalog.EnsureLiveBlobs(ctx, blob.GoalMinority); err != nil {
		return err
	}
	generation, lastEpoch := view.Control.Generation, view.Control.PendingRepair.LastEpoch
	if _, err := t.ledger.WaitForView(ctx, func(view *ledger.View) bool {
		return view.GetAppliedEpoch() >= lastEpoch || view.Control.Generation != generation
	}); err != nil {
		return err
	}
	_, err = t.ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_CompleteRepair{CompleteRepair: generation}})
	return err
}

// replaceLostPayloads is publishEarlierPayloads.
// A stall can last until an operator acts, so the node meanwhile copies the waiting payloads.
// Otherwise disks that are lost one after the other during a stall would take acknowledged updates with them.
func (t *runningTask) replaceLostPayloads(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var copying sync.WaitGroup
	defer copying.Wait()
	defer cancel()
	copying.Go(func() {
		for syncutil.Sleep(ctx, stallPollInterval) {
			if _, isStalled := t.epochs.CheckProgress(); isStalled && t.copyUnpublishedPayloads(ctx) == nil {
				return
			}
		}
	})
	return t.publishEarlierPayloads(ctx)
}

func (t *runningTask) copyUnpublishedPayloads(ctx context.Context) error {
	snapshot, err := t.ledger.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	var keys []payload.Key
	err = ledger.ScanUnpublishedUpdates(snapshot, func(_ uint64, update *ledgerpb.Update) {
		keys = append(keys, catalog.GetPayloadKey(update))
	})
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	return t.payloads.StoreCopies(ctx, keys, t.ledger.GetView().Control.Voters)
}

// waitForAcceptedUpdates returns once each update that was accepted before the call is published, or has enough fragments.
// The flush of the held updates can take minutes, and only those that lack a fragment need it.
func (t *runningTask) waitForAcceptedUpdates(ctx context.Context) error {
	lastEpoch, err := t.ledger.FlushHeldUpdates(ctx)
	if err != nil {
		return err
	}
	return t.waitForFragments(ctx, lastEpoch, quorum.CountSufficientNodes)
}

// waitForFragments returns once each update up to lastEpoch, whose flush is requested, is published or has countNodes holders.
func (t *runningTask) waitForFragments(ctx context.Context, lastEpoch uint64, countNodes payload.CountNodesFunc) error {
	for version := lastEpoch; ; {
		view, err := t.ledger.WaitForVersion(ctx, version)
		if err != nil || view.GetAppliedEpoch() >= lastEpoch || t.hasFragments(ctx, view, lastEpoch, countNodes) {
			return err
		}
		version = view.Catalog.Version + 1
	}
}

// hasFragments reports whether each unpublished update of view up to lastEpoch has countNodes holders.
func (t *runningTask) hasFragments(ctx context.Context, view *ledger.View, lastEpoch uint64, countNodes payload.CountNodesFunc) bool {
	var keys []payload.Key
	view.VisitUnsealedUpdates(func(batch *ledgerpb.UpdateBatch, update *ledgerpb.Update, _ uint64) {
		if batch.Epoch <= lastEpoch {
			keys = append(keys, catalog.GetPayloadKey(update))
		}
	})
	for _, update := range view.SealedUpdates {
		if update.Stamp <= lastEpoch {
			keys = append(keys, catalog.GetPayloadKey(update))
		}
	}
	return len(t.payloads.SelectDeficient(ctx, keys, view.Control.Voters, countNodes)) == 0
}

func (n *Node) checkRepaired(ctx context.Context) error {
	select {
	case <-n.repaired:
		return nil
	case <-ctx.Done():
		return errors.New("it has restarted, and the earlier updates are not published or its blobs not restored yet")
	}
}

// checkPendingRepairs waits, until ctx ends, for the repairs after a change of the voters.
func (n *Node) checkPendingRepairs(ctx context.Context) error {
	return runOnTasks(ctx, n.listOpenTasks(), func(t *runningTask, ctx context.Context) error {
		if _, err := t.ledger.WaitForView(ctx, func(view *ledger.View) bool { return !hasPendingRepair(view) }); err != nil {
			return fmt.Errorf("the voters have changed, and the redundancy of the earlier data is not restored yet; "+
				"%d updates remain to be published", t.ledger.GetView().CountFlushedUpdates())
		}
		return nil
	})
}

// checkMargins waits, until ctx ends, for the payload fragments that this node has yet to deliver as their ingress.
func (n *Node) checkMargins(ctx context.Context) error {
	return runOnTasks(ctx, n.listOpenTasks(), func(t *runningTask, ctx context.Context) error {
		if err := t.payloads.WaitForMargin(ctx); err != nil {
			return fmt.Errorf("it is still sending to a slow or returning peer: %w", err)
		}
		return nil
	})
}
