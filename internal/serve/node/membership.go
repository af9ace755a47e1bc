package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/blob"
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
	for lastEpoch := view.GetOpenEpoch() + ledger.StampWindow; view.GetAppliedEpoch() < lastEpoch; {
		if view, err = t.ledger.Flush(ctx, 0); err != nil {
			return fmt.Errorf("publish epoch %d: %w", lastEpoch, err)
		}
	}
	return nil
}

// ensureBlobs returns once this node meets goal for every live blob that was published before the call.
func (n *Node) ensureBlobs(ctx context.Context, goal blob.Goal) error {
	return n.runOnAllTasks(ctx, func(t *runningTask, ctx context.Context) error { return t.catalog.EnsureLiveBlobs(ctx, goal) })
}

// prepareToReconfigure returns once no data depends on storage nodes that were counted in an earlier membership:
// all earlier payloads are published, and every blob survives the loss of half the present voters.
// So it survives that of any minority after one more change. A repairing node counts only once it has its blobs.
func (n *Node) prepareToReconfigure(ctx context.Context) error {
	for _, task := range n.listOpenTasks() {
		if _, isStalled := task.epochs.CheckProgress(); isStalled {
			return fmt.Errorf("%w: task %q is stalled; resolve that first, or remove a dead node with --lost",
				consensus.ErrCannotPrepare, task.Name)
		}
	}
	if err := n.runOnAllTasks(ctx, (*runningTask).publishEarlierPayloads); err != nil {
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
