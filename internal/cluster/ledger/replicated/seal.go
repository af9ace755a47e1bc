package replicated

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// ErrAdvanceRefused is wrapped by the error of AdvanceTime if the leader has published an epoch without the advance.
var ErrAdvanceRefused = errors.New("the task time cannot advance yet")

// GetOpenTime returns when this node first saw the open epoch.
func (l *Ledger) GetOpenTime() time.Time { return l.getLatest().sealTime }

// ProposeSeal is Propose for the leader's Seal. Every replica commits its state exactly after it, for the backups of that epoch.
func (l *Ledger) ProposeSeal(ctx context.Context, seal *ledgerpb.Seal) error {
	encoded, err := l.encodeCommand(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Seal{Seal: seal}})
	if err != nil {
		return err
	}
	applied, err := l.Replica.ProposeAndCommit(ctx, encoded)
	if err != nil {
		return err
	}
	return applied.(ledger.Result).Rejection
}

// RequestSeal has the leader seal the open epoch once that has lasted for duration, and returns its number.
func (l *Ledger) RequestSeal(ctx context.Context, duration time.Duration, allowsHolding bool) (epoch uint64, _ error) {
	view, err := l.ReadView(ctx)
	if err != nil {
		return 0, err
	}
	request := &ledgerpb.SealRequest{
		Epoch: view.GetOpenEpoch(), DurationMilliseconds: uint64(duration.Milliseconds()), AllowsHolding: allowsHolding,
	}
	earlier := view.Control.SealRequest
	if earlier == nil || earlier.DurationMilliseconds > request.DurationMilliseconds ||
		!allowsHolding && view.Control.FlushedEpoch < request.Epoch {
		_, err = l.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_RequestSeal{RequestSeal: request}})
	}
	return request.Epoch, err
}

// PublishOpenEpoch returns once the open epoch, which lasts at most for duration, is published. That epoch can hold updates.
func (l *Ledger) PublishOpenEpoch(ctx context.Context, duration time.Duration) (*ledger.View, error) {
	epoch, err := l.RequestSeal(ctx, duration, true)
	if err != nil {
		return nil, err
	}
	return l.WaitForVersion(ctx, epoch)
}

// Flush is PublishOpenEpoch that returns only once every update that was accepted before the call is published.
func (l *Ledger) Flush(ctx context.Context, duration time.Duration) (*ledger.View, error) {
	epoch, err := l.RequestSeal(ctx, duration, false)
	if err != nil {
		return nil, err
	}
	return l.WaitForAppliedEpoch(ctx, epoch)
}

// WaitForAppliedEpoch returns once every update that was accepted in epoch or earlier is published.
func (l *Ledger) WaitForAppliedEpoch(ctx context.Context, epoch uint64) (*ledger.View, error) {
	return l.WaitForView(ctx, func(view *ledger.View) bool { return view.GetAppliedEpoch() >= epoch })
}

// FlushHeldUpdates waits for the publication of lastEpoch, the last epoch that has accepted an update before the call.
// If one of those updates is then still held, it requests a flush, and does not wait for that.
func (l *Ledger) FlushHeldUpdates(ctx context.Context) (lastEpoch uint64, _ error) {
	view, err := l.ReadView(ctx)
	if err != nil || view.CountUnpublishedUpdates() == 0 {
		return 0, err
	}
	lastEpoch = view.GetOpenEpoch()
	if batches := view.UnsealedBatches; len(batches) == 0 || batches[len(batches)-1].Epoch < lastEpoch {
		lastEpoch--
	}
	if view, err = l.WaitForVersion(ctx, lastEpoch); err == nil && view.GetAppliedEpoch() < lastEpoch {
		_, err = l.RequestSeal(ctx, 0, false)
	}
	return lastEpoch, err
}

// AdvanceTime is Flush that also adds elapsed to the task time. It returns the view with ErrAdvanceRefused too.
func (l *Ledger) AdvanceTime(ctx context.Context, elapsed time.Duration) (*ledger.View, error) {
	advance := &ledgerpb.Advance{Id: make([]byte, 16), ElapsedMilliseconds: uint64(elapsed.Milliseconds())}
	rand.Read(advance.Id)
	if _, err := l.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_SubmitAdvance{SubmitAdvance: advance}}); err != nil {
		return nil, err
	}
	isOwn := func(pending *ledgerpb.Advance) bool { return bytes.Equal(pending.Id, advance.Id) }
	for {
		if _, err := l.WaitForView(ctx, func(view *ledger.View) bool {
			return !slices.ContainsFunc(view.Control.PendingAdvances, isOwn)
		}); err != nil {
			return nil, err
		}
		outcome, err := ledger.ReadOutcome(l.Replica, advance.Id)
		if err != nil {
			return nil, err
		}
		// A replica that has reopened its store can be older than the proposal.
		if outcome.Epoch == 0 {
			if _, err := l.ReadView(ctx); err != nil {
				return nil, err
			}
			continue
		}
		view, err := l.WaitForAppliedEpoch(ctx, outcome.Epoch)
		if err == nil && outcome.Rejection != "" {
			err = fmt.Errorf("%w: %s", ErrAdvanceRefused, outcome.Rejection)
		}
		return view, err
	}
}
