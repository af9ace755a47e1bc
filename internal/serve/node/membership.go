package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/quorum"
)

var methodEnsureBlobs = transport.Method{Name: "node.v1.EnsureBlobs"}

// prepareToVote waits for no data, so that no task can keep a voter from the others. repairAfterStart restores the data.
func (n *Node) prepareToVote(ctx context.Context) error {
	n.hasNewDisk.Store(true)
	return n.verifyAuthRules(ctx)
}

// publishEarlierPayloads returns once every payload that was replicated before the call is published or fenced.
func (t *runningTask) publishEarlierPayloads(ctx context.Context) error {
	view, err := t.ledger.ReadView(ctx)
	if err != nil || !view.HasTask() {
		return err
	}
	// A flush can take many epochs, so only the last of these epochs gets one.
	lastEpoch := view.GetOpenEpoch() + ledger.StampWindow
	for err == nil && view.GetOpenEpoch() < lastEpoch {
		view, err = t.ledger.PublishOpenEpoch(ctx, 0)
	}
	if err == nil {
		_, err = t.ledger.Flush(ctx, 0)
	}
	if err != nil {
		return fmt.Errorf("publish epoch %d: %w", lastEpoch, err)
	}
	return nil
}

// waitForFormerVoterPayloads returns once each update that was accepted under other voters is published, or survives the loss
// of a minority of the present ones. The ledger has the last epoch of those, so a repeated call does not start again.
func (t *runningTask) waitForFormerVoterPayloads(ctx context.Context) error {
	view, err := t.ledger.ReadView(ctx)
	if err != nil {
		return err
	}
	if !view.HasFormat6() {
		return t.publishEarlierPayloads(ctx)
	}
	lastEpoch := view.Control.PendingRepair.GetLastEpoch()
	if err := t.waitForFragments(ctx, lastEpoch, quorum.CountRequiredNodes); err != nil {
		return fmt.Errorf("publish epoch %d: %w", lastEpoch, err)
	}
	return nil
}

// ensurePayloadMargin returns once each update that was accepted before the call is published, or survives the loss of half the voters.
// Only one that was stored during an outage needs a flush. Another would only be replaced by later updates of the same code.
func (t *runningTask) ensurePayloadMargin(ctx context.Context) error {
	view, err := t.ledger.ReadView(ctx)
	if err != nil || t.hasFragments(ctx, view, view.GetOpenEpoch(), quorum.CountNodesForChange) {
		return err
	}
	lastEpoch, err := t.ledger.RequestSeal(ctx, 0, false)
	if err != nil {
		return err
	}
	return t.waitForFragments(ctx, lastEpoch, quorum.CountNodesForChange)
}

// ensureBlobs returns once this node meets goal for every live blob that was published before the call.
func (n *Node) ensureBlobs(ctx context.Context, goal blob.Goal) error {
	return n.runOnAllTasks(ctx, func(t *runningTask, ctx context.Context) error { return t.catalog.EnsureLiveBlobs(ctx, goal) })
}

// findStalledTask returns nil if no task is stalled.
func (n *Node) findStalledTask() *runningTask {
	for _, task := range n.listOpenTasks() {
		if _, isStalled := task.epochs.CheckProgress(); isStalled {
			return task
		}
	}
	return nil
}

func (n *Node) checkNoStall() error {
	if task := n.findStalledTask(); task != nil {
		return fmt.Errorf("%w: task %q is stalled; resolve that first, or remove a dead node with --lost",
			consensus.ErrCannotPrepare, task.Name)
	}
	return nil
}

// checkRemoval allows the removal of a lost node during a stall whatever the disks carry, since a discard waits for every voter.
func (n *Node) checkRemoval(ctx context.Context, nodeID uint64, isLost bool) error {
	if isLost && n.findStalledTask() != nil {
		return nil
	}
	return n.disk.CheckRemoval(ctx, nodeID)
}

// prepareToReconfigure returns once no data depends on storage nodes that were counted in an earlier membership, or that have failed.
// Every payload and blob, also a later one, then survives the loss of half the present voters, and so that of any minority after
// one more change. A repairing node counts only once it has its blobs.
func (n *Node) prepareToReconfigure(ctx context.Context) error {
	if err := n.checkNoStall(); err != nil {
		return err
	}
	view := n.ledger.GetView()
	voters := view.Control.Voters
	running := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return !n.transport.IsReachable(voter) })
	if err := n.disk.CheckMarginRepair(ctx, len(running), len(voters)); err != nil {
		return fmt.Errorf("%w: %w", consensus.ErrCannotPrepare, err)
	}
	if view.HasFormat6() && quorum.CanWaiveMargin(len(voters)) && !view.Control.RequiresMargin {
		return consensus.ErrNeedsAnnouncement
	}
	if err := n.runOnAllTasks(ctx, (*runningTask).waitForSealedEpoch); err != nil {
		return err
	}
	if err := n.runOnAllTasks(ctx, (*runningTask).ensurePayloadMargin); err != nil {
		return err
	}
	return n.ensureBlobMargin(ctx)
}

// waitForSealedEpoch returns once no epoch is sealed whose owners may have written blobs before they knew of the announcement.
func (t *runningTask) waitForSealedEpoch(ctx context.Context) error {
	view, err := t.ledger.ReadView(ctx)
	if err == nil && view.Control.Sealed != nil {
		_, err = t.ledger.WaitForVersion(ctx, view.Catalog.Version+1)
	}
	return err
}

// completeRemoval returns once no data depends on the disk of a former voter.
func (n *Node) completeRemoval(ctx context.Context) error {
	if err := n.checkNoStall(); err != nil {
		return err
	}
	if err := n.runOnAllTasks(ctx, (*runningTask).waitForFormerVoterPayloads); err != nil {
		return err
	}
	return n.ensureBlobMargin(ctx)
}

func (n *Node) ensureBlobMargin(ctx context.Context) error {
	if err := n.callMajority(ctx, methodEnsureBlobs); err != nil {
		return fmt.Errorf("no majority holds every blob: %w", err)
	}
	return nil
}

// callVoters calls method on every voter in the background.
func (n *Node) callVoters(ctx context.Context, method transport.Method) (_ <-chan error, voterCount int) {
	voters := n.ledger.GetView().Control.Voters
	results := make(chan error, len(voters))
	for _, voter := range voters {
		go func() {
			_, err := n.transport.Call(ctx, voter, method, nil)
			results <- err
		}()
	}
	return results, len(voters)
}

// callMajority calls method on every voter, and returns once it has succeeded on a majority.
func (n *Node) callMajority(ctx context.Context, method transport.Method) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, voterCount := n.callVoters(ctx, method)
	var errs []error
	for resultCount := 1; resultCount <= voterCount; resultCount++ {
		if err := <-results; err != nil {
			errs = append(errs, err)
		}
		if resultCount-len(errs) > voterCount/2 {
			return nil
		}
	}
	return fmt.Errorf("%s failed on %d of %d voters: %w", method.Name, len(errs), voterCount, errors.Join(errs...))
}

func (n *Node) handleEnsureBlobs(ctx context.Context, _ uint64, _ []byte) ([]byte, error) {
	return nil, n.ensureBlobs(ctx, blob.GoalMargin)
}
