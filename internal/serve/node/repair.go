package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/storage/blob"
)

const repairRetryInterval = 250 * time.Millisecond

// repairAfterStart closes n.repaired once the cluster depends on nothing that this disk may have lost before the start.
// An older image that no peer contradicts looks like an intact disk that has missed some writes.
func (n *Node) repairAfterStart(ctx context.Context) {
	for n.IsJoining() || n.runOnAllTasks(ctx, (*runningTask).waitForAcceptedUpdates) != nil || n.ensureBlobs(ctx, blob.GoalOwnShare) != nil {
		if !syncutil.Sleep(ctx, repairRetryInterval) {
			return
		}
	}
	close(n.repaired)
}

// waitForAcceptedUpdates returns once every update that was accepted before the call is published or discarded. It seals no epoch.
func (t *runningTask) waitForAcceptedUpdates(ctx context.Context) error {
	first, err := t.ledger.ReadView(ctx)
	if err == nil {
		_, err = t.ledger.WaitForView(ctx, func(view *ledger.View) bool {
			return view.Counters.Applied+view.Counters.Discarded >= first.Counters.Accepted
		})
	}
	return err
}

func (n *Node) checkRepaired(ctx context.Context) error {
	select {
	case <-n.repaired:
		return nil
	case <-ctx.Done():
		return errors.New("it has restarted, and the earlier updates are not published or its blobs not restored yet")
	}
}

// checkMargins waits, until ctx ends, for the payload fragments that this node has yet to deliver as their ingress.
func (n *Node) checkMargins(ctx context.Context) error {
	return runOnTasks(ctx, n.listOpenTasks(), func(t *runningTask, ctx context.Context) error {
		if err := t.coordinator.Payloads.WaitForMargin(ctx); err != nil {
			return fmt.Errorf("it is still sending to a slow or returning peer: %w", err)
		}
		return nil
	})
}
