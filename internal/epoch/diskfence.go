package epoch

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// diskFence is the progress of FencePreviousDisk. No part is repeated, because each forgotten step leaves another set of blobs.
type diskFence struct {
	notifiedVoters []uint64
	isComplete     bool
}

// FencePreviousDisk returns nil once no later Accept or Publish can count a write to the disk that this node had before its start.
// Every voter must answer, since an owner reuses a step whose blobs were durable. Calls must not be concurrent.
func (r *Runner) FencePreviousDisk(ctx context.Context) error {
	view, err := r.Ledger.ReadView(ctx)
	if err != nil || r.diskFence.isComplete {
		return err
	}
	for _, voter := range view.Control.Voters {
		if slices.Contains(r.diskFence.notifiedVoters, voter) {
			continue
		}
		if _, err := r.Transport.Call(ctx, voter, methodForgetSteps, nil); err != nil {
			return err
		}
		r.diskFence.notifiedVoters = append(r.diskFence.notifiedVoters, voter)
	}
	// This follows the calls, so that it also rejects an attempt that has already reused a step.
	_, err = r.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_EndGeneration{EndGeneration: &ledgerpb.EndGeneration{}}})
	r.diskFence.isComplete = err == nil
	return err
}

func (r *Runner) handleForgetSteps(ctx context.Context, _ uint64, _ []byte) ([]byte, error) {
	if err := r.planning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.planning.Release(1)
	if r.sealed != nil {
		r.sealed.mutex.Lock()
		defer r.sealed.mutex.Unlock()
		clear(r.sealed.steps)
	}
	return nil, nil
}
