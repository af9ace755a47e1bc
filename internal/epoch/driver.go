package epoch

import (
	"context"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	// A step's timeout doubles with each attempt that lasted that long, so that a large epoch completes.
	// Attempts that fail at once leave it alone, or one lost reply after them would stall the epoch for minutes.
	initialStepTimeout = 4 * time.Second
	retryDelay         = 100 * time.Millisecond
	maxRetryDelay      = 2 * time.Second
	// The earlier leader may itself have been the slow node, so a new one leaves time for a second attempt without an unresponsive worker.
	maxInheritedStepTimeout = capacity.StallTimeout / 2
	// stalledAttemptCount is the number of failed attempts after which each further one is logged as an error.
	stalledAttemptCount = 5
)

// driver seals and publishes epochs during one period of leadership.
type driver struct {
	*Runner
	reviewer  *backgroundReviewer
	links     *linkMonitor
	scheduler scheduler
	// awaitedGroups have held updates that the reviewer must see before it may fold them.
	awaitedGroups                 []uint64
	suspectWorkers, suspectOwners suspects
	// lastCandidates are the nodes that the last attempt could use as workers.
	lastCandidates []uint64
	// countedTime is the monotonic time up to which task time has been counted.
	countedTime time.Time
	// lastDuration is how long the last successful attempt took.
	lastDuration time.Duration
	// lastStepDuration is the part of it in which the owners stepped their seeds.
	lastStepDuration time.Duration
}

// Run drives the epochs whenever this node leads, until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	defer r.Memory.releaseSums(r)
	defer r.sumCall.close()
	defer r.advanceCall.close()
	var prefetching sync.WaitGroup
	defer prefetching.Wait()
	ctx, stopPrefetches := context.WithCancel(ctx)
	defer stopPrefetches()
	prefetching.Go(func() { r.runPrefetches(ctx) })
	for {
		leadership, err := r.Ledger.Replica.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		leadership, cancel := context.WithCancel(leadership)
		stop := context.AfterFunc(ctx, cancel)
		r.leadEpochs(leadership)
		stop()
		cancel()
		if ctx.Err() != nil {
			return
		}
	}
}

// CheckProgress returns the time since the last progress of the epochs, and whether they are stalled. That includes a missing seal.
func (r *Runner) CheckProgress() (delay time.Duration, isStalled bool) {
	view, delay, timeout := r.Ledger.GetView(), r.Capacity.GetTimeSinceProgress(), capacity.StallTimeout
	if view.Control.Sealed == nil {
		timeout += max(r.Interval, maxStretchedInterval)
	}
	return delay, view.HasTask() && delay > timeout
}

func (r *Runner) leadEpochs(ctx context.Context) {
	var monitoring sync.WaitGroup
	defer monitoring.Wait()
	monitoring.Go(func() { r.deleteAbandonedRetentions(ctx) })
	for ctx.Err() == nil {
		if view, err := r.Ledger.WaitForView(ctx, (*ledger.View).HasTask); err == nil {
			r.driveEpochs(ctx, view.Control.Task.ReplacedVersion)
		}
	}
}

// driveEpochs returns once ctx ends or a restore replaces the groups, to which the reviewer's samples and intents refer.
func (r *Runner) driveEpochs(ctx context.Context, replacedVersion uint64) {
	isReplaced := func(view *ledger.View) bool { return view.Control.Task.GetReplacedVersion() != replacedVersion }
	ctx, cancel := context.WithCancel(ctx)
	var monitoring sync.WaitGroup
	defer monitoring.Wait()
	monitoring.Go(func() {
		defer cancel()
		_, _ = r.Ledger.WaitForView(ctx, isReplaced)
	})
	reviewer := newBackgroundReviewer(func(state *catalog.State) (int, int) { return r.Capacity.GetGroupLimits(ctx, state) }, r.Logger)
	d := &driver{
		Runner: r, reviewer: reviewer, links: newLinkMonitor(r),
		suspectWorkers: suspects{}, suspectOwners: suspects{}, countedTime: time.Now(),
	}
	d.scheduler = newScheduler()
	defer d.reviewer.running.Wait()
	d.reviewer.running.Go(func() { d.restoreSamples(ctx) })
	monitoring.Go(func() { d.links.runChecks(ctx) })
	defer cancel()
	for view := r.Ledger.GetView(); ctx.Err() == nil && !isReplaced(view); view = r.Ledger.GetView() {
		if seal := view.Control.Sealed; seal != nil {
			d.publishEpoch(ctx, seal.Epoch)
		} else if err := d.sealEpoch(ctx); err != nil && ctx.Err() == nil {
			r.Logger.Warn("cannot seal the open epoch", "error", err)
			syncutil.Sleep(ctx, retryDelay)
		}
	}
}

// getInitialTimeout follows the last successful attempt, which is an earlier leader's until this one has published.
func (d *driver) getInitialTimeout() time.Duration {
	if d.lastDuration > 0 {
		return max(initialStepTimeout, 2*d.lastDuration)
	}
	inheritedDuration := time.Duration(d.Capacity.GetLastAttempt().GetDurationMilliseconds()) * time.Millisecond
	return min(max(initialStepTimeout, 2*inheritedDuration), maxInheritedStepTimeout)
}

// publishEpoch repeats its attempt until the sealed epoch is published or ctx ends.
func (d *driver) publishEpoch(ctx context.Context, number uint64) {
	d.links.beginEpoch(d.getInitialTimeout())
	d.links.extendEpoch(2 * d.estimateWorkDuration(len(d.listAvailableVoters())))
	defer d.links.endEpoch()
	startTime, delay := time.Now(), retryDelay
	attempts := &attemptState{count: 1, stepTimeout: d.getInitialTimeout()}
	for ; d.Ledger.GetView().Catalog.Version < number; attempts.count++ {
		attemptTime := time.Now()
		err := d.attemptEpoch(ctx, number, attempts)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			d.lastDuration = time.Since(attemptTime)
			d.Capacity.RecordAttempt(&capacitypb.SuccessfulAttempt{Epoch: number, DurationMilliseconds: d.lastDuration.Milliseconds()})
			d.duration.Observe(time.Since(startTime).Seconds())
			return
		}
		d.handleFailure(ctx, number, attempts, time.Since(attemptTime), err)
		if !syncutil.Sleep(ctx, delay) {
			return
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// handleFailure prepares the attempt after one that has failed with cause.
func (d *driver) handleFailure(ctx context.Context, number uint64, attempts *attemptState, duration time.Duration, cause error) {
	d.failureCount.Inc()
	if attempts.count < stalledAttemptCount {
		d.Logger.Warn("epoch attempt failed", "epoch", number, "attempt", attempts.count, "error", cause)
	} else {
		d.Logger.Error("publication is stalled", "epoch", number, "attempt", attempts.count, "error", cause)
	}
	if attempts.count >= linkCheckAttempt {
		d.links.requestCheck()
	}
	if duration >= attempts.stepTimeout {
		attempts.stepTimeout *= 2
	}
	// A restart frees the blobs of all attempts, so that the next one has the whole reserve. It also ends the reuse
	// of their steps, so no other failure calls for one. If the proposal fails, the next failed attempt repeats it.
	if d.Capacity.LacksBlobStores() {
		restart := &ledgerpb.RestartEpoch{Stamp: d.Ledger.GetView().GetNextStamp()}
		if _, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_RestartEpoch{RestartEpoch: restart}}); err == nil {
			attempts.spaceRestartCount++
		}
	}
}
