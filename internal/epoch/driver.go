package epoch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
)

const (
	// A step's timeout doubles with each attempt that lasted that long, so that a large epoch completes.
	// Attempts that fail at once leave it alone, or one lost reply after them would stall the epoch for minutes.
	initialStepTimeout = 4 * time.Second
	retryDelay         = 100 * time.Millisecond
	maxRetryDelay      = 2 * time.Second
	// The earlier leader may itself have been the slow node, so a new one leaves time for a second attempt without an unresponsive worker.
	maxInheritedStepTimeout = capacity.StallTimeout / 2
	// An epoch moves every changed model to every node, however few updates it holds. So when that is slow
	// the interval stretches, up to maxStretchedInterval, until it takes 1/intervalPerDuration of the time.
	intervalPerDuration  = 5
	maxStretchedInterval = 8 * time.Second
	// However slow an epoch is, the leader then waits for 1/durationPerPause of its duration. Otherwise it would
	// win every seal, and no other node could flush, write a backup or prepare to vote.
	durationPerPause = 32
	// A pending operation skips that pause. So that a loop of them does not win every seal,
	// each epochsPerOperationPause-th epoch stays open for as long as the last attempt took, within the interval.
	epochsPerOperationPause = 8
	// These estimate the time in which a node replicates an upload. The second is half of a request's timeout.
	minUploadBytesPerSecond = 4 << 20
	maxUploadDuration       = 2500 * time.Millisecond
	// stalledAttemptCount is the number of failed attempts after which each further one is logged as an error.
	stalledAttemptCount = 5
)

// driver seals and publishes epochs during one period of leadership.
type driver struct {
	*Runner
	reviewer                      *backgroundReviewer
	links                         *linkMonitor
	suspectWorkers, suspectOwners suspects
	// lastCandidates are the nodes that the last attempt could use as workers.
	lastCandidates []uint64
	// lastSealTime is the monotonic time up to which task time has been counted.
	lastSealTime time.Time
	// lastPublishTime is the monotonic time at which the last successful attempt ended.
	lastPublishTime time.Time
	// lastDuration is how long the last successful attempt took.
	lastDuration time.Duration
	// lastTransferDuration is the part of it in which the owners moved models. Unlike the summation, it does not shrink with the interval.
	lastTransferDuration time.Duration
	// minPause is the shortest wait between the last publication and the next seal.
	minPause time.Duration
	// sealWaitCount is the number of epochs that waitForRequestedSeal has kept open since this leader's last seal.
	sealWaitCount int
}

// Run drives the epochs whenever this node leads, until ctx ends.
func (r *Runner) Run(ctx context.Context) {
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

// CheckProgress returns the time since the last seal or publication, and whether the next one is long overdue.
func (r *Runner) CheckProgress() (delay time.Duration, isStalled bool) {
	view, delay, timeout := r.Ledger.GetView(), r.Capacity.GetTimeSinceProgress(), capacity.StallTimeout
	if view.Control.Sealed == nil {
		timeout += max(r.Interval, maxStretchedInterval)
	}
	return delay, view.HasTask() && delay > timeout
}

// GetMinEpochDuration returns how long an epoch stays open although a flush or an operation waits. An upload
// fails if it outlasts the epoch after that of its stamp, and an empty epoch takes no time to publish, whatever the model's size.
func (r *Runner) GetMinEpochDuration() time.Duration {
	state := r.Catalog.GetLoaded()
	if state == nil {
		return 0
	}
	return min(time.Duration(4*state.Task.ParameterCount)*time.Second/minUploadBytesPerSecond, maxUploadDuration)
}

func (r *Runner) leadEpochs(ctx context.Context) {
	if _, err := r.Ledger.WaitForView(ctx, (*ledger.View).HasTask); err != nil {
		return
	}
	d := &driver{Runner: r, reviewer: newBackgroundReviewer(), links: newLinkMonitor(r), suspectWorkers: suspects{}, suspectOwners: suspects{}, lastSealTime: time.Now()}
	defer d.reviewer.running.Wait()
	d.reviewer.running.Go(func() { d.restoreSamples(ctx) })
	var monitoring sync.WaitGroup
	defer monitoring.Wait()
	monitoring.Go(func() { d.links.runChecks(ctx) })
	for ctx.Err() == nil {
		if seal := r.Ledger.GetView().Control.Sealed; seal != nil {
			d.publishEpoch(ctx, seal.Epoch)
		} else if err := d.sealEpoch(ctx); err != nil && ctx.Err() == nil {
			r.Logger.Warn("cannot seal the open epoch", "error", err)
			syncutil.Sleep(ctx, retryDelay)
		}
	}
}

// sealEpoch seals the open epoch when the interval has passed or an operation waits, unless a flush seals it first.
// Empty epochs are sealed too: they advance the task time and let the last payloads be collected.
func (d *driver) sealEpoch(ctx context.Context) error {
	interval := max(d.Interval, min(intervalPerDuration*d.lastTransferDuration, maxStretchedInterval))
	waitContext, cancel := context.WithTimeout(ctx, max(interval-time.Since(d.lastSealTime), d.minPause))
	defer cancel()
	_, _ = d.Ledger.WaitForView(waitContext, func(view *ledger.View) bool {
		return view.Control.Sealed != nil || len(view.Control.PendingOperations) > 0
	})
	delay := d.Ledger.CountSealDelay()
	if d.Ledger.GetView().GetOpenEpoch()%epochsPerOperationPause == 0 {
		delay = max(delay, d.lastDuration-time.Since(d.lastPublishTime))
	}
	if delay > 0 {
		delayContext, cancel := context.WithTimeout(waitContext, delay)
		defer cancel()
		_, _ = d.Ledger.WaitForView(delayContext, func(view *ledger.View) bool { return view.Control.Sealed != nil })
	}
	d.waitForRequestedSeal(ctx)
	view := d.Ledger.GetView()
	if view.Control.Sealed != nil {
		return nil
	}
	d.links.beginEpoch(d.getInitialTimeout())
	now := time.Now()
	seal := &ledgerpb.Seal{Epoch: view.GetOpenEpoch(), ElapsedMilliseconds: uint64(now.Sub(d.lastSealTime).Milliseconds())}
	if view.IsPrivate() {
		state, err := d.Catalog.Load(ctx, view)
		if err != nil {
			return err
		}
		seal.ElapsedMilliseconds = state.LimitElapsedMilliseconds(seal.ElapsedMilliseconds)
		seal.CountedUnixMilliseconds = now.UnixMilli()
	}
	_, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Seal{Seal: seal}})
	if errors.Is(err, ledger.ErrRejected) {
		return nil
	}
	if err == nil {
		d.lastSealTime, d.sealWaitCount = now, 0
	}
	return err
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
			d.lastDuration, d.lastPublishTime = time.Since(attemptTime), time.Now()
			d.Capacity.RecordAttempt(&capacitypb.SuccessfulAttempt{Epoch: number, DurationMilliseconds: d.lastDuration.Milliseconds()})
			d.minPause = time.Since(attemptTime) / durationPerPause
			d.duration.Observe(time.Since(startTime).Seconds())
			return
		}
		d.failureCount.Inc()
		if attempts.count >= linkCheckAttempt {
			d.links.requestCheck()
		}
		if attempts.count < stalledAttemptCount {
			d.Logger.Warn("epoch attempt failed", "epoch", number, "attempt", attempts.count, "error", err)
		} else {
			d.Logger.Error("publication is stalled", "epoch", number, "attempt", attempts.count, "error", err)
		}
		if time.Since(attemptTime) >= attempts.stepTimeout {
			attempts.stepTimeout *= 2
		}
		if !syncutil.Sleep(ctx, delay) {
			return
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

func (d *driver) attemptEpoch(ctx context.Context, number uint64, attempts *attemptState) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if attempts.wasInterrupted {
		cancel = nil
	}
	err := d.runSteps(ctx, number, d.links.beginAttempt(cancel), attempts)
	if err != nil && errors.Is(context.Cause(ctx), errDegradedLink) {
		attempts.wasInterrupted, err = true, errDegradedLink
	}
	return err
}

// runSteps computes the epoch on some of the available nodes, and publishes it.
func (d *driver) runSteps(ctx context.Context, number uint64, available []uint64, attempts *attemptState) error {
	timeout := attempts.stepTimeout
	pacingDuration := time.Duration(d.computeLoadFactor() * float64(transport.SteadyPacingDuration))
	// The three steps each have the timeout; this one bounds the leader's own work between them.
	ctx, cancel := context.WithTimeout(ctx, 4*timeout+pacingDuration)
	defer cancel()
	sealed, err := d.loadSealedEpoch(ctx, number)
	if err != nil {
		return err
	}
	// startReview is skipped if the outcome of Publish stays unknown.
	d.reviewer.queueErasures(sealed.erasedClients)
	d.reviewer.startFirstReview(sealed.state)
	control := d.Ledger.GetView().Control
	if len(available) == 0 {
		return errors.New("no voter is available")
	}
	candidates, owners := d.selectCandidates(d.Capacity.SelectWorkers(available), d.Capacity.SelectOwners)
	workers, err := d.sumSlices(ctx, sealed, candidates, timeout)
	if err != nil {
		return err
	}
	request := &epochpb.AdvanceSeedsRequest{Epoch: number, Workers: workers, Voters: control.Voters, DefersAnyFailure: attempts.stepFailures.isPersistent}
	request.IsDiscardAllowed = d.Ledger.GetView().IsDiscardAllowed()
	var samples []*epochpb.Sample
	var fetching errgroup.Group
	fetching.Go(func() (err error) {
		samples, err = d.fetchSamples(ctx, number, workers, timeout)
		return err
	})
	advanceTime := time.Now()
	advanced, err := d.advanceSeeds(ctx, sealed.assignOwners(owners), request, timeout+pacingDuration, attempts.count == 1)
	if err := errors.Join(err, fetching.Wait()); err != nil {
		attempts.stepFailures.recordFailure()
		return err
	}
	if !request.IsDiscardAllowed && d.Ledger.GetView().IsDiscardAllowed() {
		return errors.New("a discard was submitted during the steps, so they are repeated to check every vector")
	}
	d.lastTransferDuration = time.Since(advanceTime)
	edits := newEditor(sealed, advanced, control.Generation, d.reviewer.forceSplit, &attempts.edits)
	if err := d.proposePublish(ctx, edits, control.Voters); err != nil {
		// No space or time is reserved for the edits, so they must not hold back the updates. A later review repeats the intents.
		d.reviewer.intents = nil
		return err
	}
	for _, event := range edits.publish.Events {
		d.Logger.Info("published an event", "type", event.Type, "version", number, "group", event.Group,
			"successor", event.Successor, "child", event.Child, "by_operator", event.ByOperator)
	}
	state, err := d.Catalog.Load(ctx, d.Ledger.GetView())
	if err != nil {
		return err
	}
	return d.reviewer.startReview(state, sealed, samples)
}

// proposePublish carries out the pending edits, and proposes the result.
func (d *driver) proposePublish(ctx context.Context, edits *editor, voters []uint64) error {
	if err := d.editCatalog(ctx, edits, voters); err != nil {
		edits.failures.recordCause(err, edits.groupOperations...)
		return err
	}
	if err := edits.sealed.addHistory(edits.publish, time.Now()); err != nil {
		return err
	}
	if _, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: edits.publish}}); err != nil {
		edits.recordProposalFailure(err, d.Ledger.GetView().Control.Generation)
		return fmt.Errorf("propose Publish: %w", err)
	}
	return nil
}
