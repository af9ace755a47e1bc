package epoch

import (
	"context"
	"errors"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/payload"
)

const (
	// An epoch has costs that do not depend on its updates, and steps every group of a small model that has one. So the interval
	// stretches, up to maxStretchedInterval, until the steps take 1/intervalPerDuration of the time.
	intervalPerDuration  = 5
	maxStretchedInterval = 8 * time.Second
	// These estimate the time in which a node replicates an upload. The second is half of a small request's timeout.
	minUploadBytesPerSecond = 4 << 20
	maxUploadDuration       = 2500 * time.Millisecond
)

// sealEpoch seals the open epoch when the interval has passed or a request is due. No other function proposes Seal.
// Empty epochs are sealed too: they advance the task time and let the last payloads be collected.
func (d *driver) sealEpoch(ctx context.Context) error {
	intervalEnd := d.countedTime.Add(d.computeInterval())
	view := d.waitUntilSealIsDue(ctx, intervalEnd)
	// An earlier leader's seal can have been committed meanwhile.
	if view.Control.Sealed != nil || ctx.Err() != nil {
		return ctx.Err()
	}
	d.links.beginEpoch(d.getInitialTimeout())
	// A flush within the interval leaves the measured time to a later epoch, so a replayed trace has exactly the time of its advances.
	countedTime := d.countedTime
	if now := time.Now(); !now.Before(intervalEnd) || len(view.Control.PendingOperations) > 0 {
		countedTime = now
	}
	seal, err := d.buildSeal(ctx, view, countedTime)
	if err != nil {
		return err
	}
	if err = d.Ledger.ProposeSeal(ctx, seal); err == nil {
		d.countedTime = countedTime
	} else if errors.Is(err, ledger.ErrRejected) {
		return nil
	}
	return err
}

// computeInterval stretches the interval for slow steps, and so that the largest upload can be replicated in one epoch.
// It does not if the groups that became due meanwhile could exceed the limit of one epoch.
func (d *driver) computeInterval() time.Duration {
	if d.scheduler.isNearLimit {
		return d.Interval
	}
	return max(d.Interval, min(intervalPerDuration*d.lastStepDuration, maxStretchedInterval),
		payload.EstimateReplicationDuration(d.getMaxUploadBytes()))
}

// getMaxUploadBytes returns the size of an f32 update, or 0 before the task is loaded.
func (d *driver) getMaxUploadBytes() int {
	if state := d.Catalog.GetLoaded(); state != nil {
		return 4 * state.Task.ParameterCount
	}
	return 0
}

func (d *driver) waitUntilSealIsDue(ctx context.Context, intervalEnd time.Time) *ledger.View {
	for {
		view, dueTime := d.Ledger.GetView(), intervalEnd
		if milliseconds, isRequested := view.GetRequestedMilliseconds(); isRequested {
			duration := max(time.Duration(milliseconds)*time.Millisecond, d.getMinEpochDuration())
			if requestedTime := d.Ledger.GetOpenTime().Add(duration); requestedTime.Before(dueTime) {
				dueTime = requestedTime
			}
		}
		if view.Control.Sealed != nil || ctx.Err() != nil || !time.Now().Before(dueTime) {
			return view
		}
		waitContext, cancel := context.WithDeadline(ctx, dueTime)
		_, _ = d.Ledger.WaitForView(waitContext, func(next *ledger.View) bool { return next.Control != view.Control })
		cancel()
	}
}

// getMinEpochDuration returns how long an epoch stays open although its seal is requested. An upload fails if it
// outlasts the epoch after that of its stamp, and an empty epoch takes no time to publish, whatever the model's size.
func (d *driver) getMinEpochDuration() time.Duration {
	return min(time.Duration(d.getMaxUploadBytes())*time.Second/minUploadBytesPerSecond, maxUploadDuration)
}

// buildSeal counts the time up to countedTime, and the oldest pending advance.
func (d *driver) buildSeal(ctx context.Context, view *ledger.View, countedTime time.Time) (_ *ledgerpb.Seal, err error) {
	defer syncutil.RecoverPanic(&err)
	seal := &ledgerpb.Seal{Epoch: view.GetOpenEpoch(), ElapsedMilliseconds: uint64(countedTime.Sub(d.countedTime).Milliseconds())}
	limitElapsed := func(milliseconds uint64) uint64 { return milliseconds }
	state, err := d.loadBaseState(ctx, view, listDiscards(view))
	if view.IsPrivate() {
		if err != nil {
			return nil, err
		}
		if limitElapsed = state.LimitElapsedMilliseconds; !countedTime.Equal(d.countedTime) {
			seal.CountedUnixMilliseconds = countedTime.UnixMilli()
		}
	}
	if advances := view.Control.PendingAdvances; len(advances) > 0 {
		seal.Advance = &ledgerpb.Outcome{OperationId: advances[0].Id, Epoch: seal.Epoch}
		if elapsed := advances[0].ElapsedMilliseconds; limitElapsed(elapsed) == elapsed {
			seal.ElapsedMilliseconds += elapsed
		} else {
			seal.Advance.Rejection = "a sum of the previous window awaits its release"
		}
	}
	seal.ElapsedMilliseconds = limitElapsed(seal.ElapsedMilliseconds)
	switch {
	case view.IsPrivate():
		// It holds no update. The epoch that applies an update sets its weight, and the scheduler reads exact counts.
	case err != nil:
		// A catalog with a lost blob cannot be loaded until a discard, which needs a sealed epoch. The step limit is unknown.
		seal.HeldGroups = listGroups(view)
	default:
		seal.HeldGroups = d.listHeldGroups(view, state, seal)
	}
	return seal, nil
}
