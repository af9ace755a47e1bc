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
	reviewer                      *backgroundReviewer
	links                         *linkMonitor
	suspectWorkers, suspectOwners suspects
	// lastCandidates are the nodes that the last attempt could use as workers.
	lastCandidates []uint64
	// countedTime is the monotonic time up to which task time has been counted.
	countedTime time.Time
	// lastDuration is how long the last successful attempt took.
	lastDuration time.Duration
	// lastTransferDuration is the part of it in which the owners moved models. Unlike the summation, it does not shrink with the interval.
	lastTransferDuration time.Duration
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

func (r *Runner) leadEpochs(ctx context.Context) {
	var monitoring sync.WaitGroup
	defer monitoring.Wait()
	monitoring.Go(func() { r.deleteAbandonedRetentions(ctx) })
	if _, err := r.Ledger.WaitForView(ctx, (*ledger.View).HasTask); err != nil {
		return
	}
	reviewer := newBackgroundReviewer(func(state *catalog.State) (int, int) { return r.Capacity.GetGroupLimits(ctx, state) })
	d := &driver{Runner: r, reviewer: reviewer, links: newLinkMonitor(r), suspectWorkers: suspects{}, suspectOwners: suspects{}, countedTime: time.Now()}
	defer d.reviewer.running.Wait()
	d.reviewer.running.Go(func() { d.restoreSamples(ctx) })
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
			d.lastDuration = time.Since(attemptTime)
			d.Capacity.RecordAttempt(&capacitypb.SuccessfulAttempt{Epoch: number, DurationMilliseconds: d.lastDuration.Milliseconds()})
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
		if d.Capacity.IsAnyBlobStoreFailing() {
			d.restartEpoch(ctx)
		}
		if !syncutil.Sleep(ctx, delay) {
			return
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// restartEpoch frees the blobs of all failed attempts, so that the next one has the whole reserve.
// Other failures do not call for it, since an attempt reuses the steps of the earlier ones.
func (d *driver) restartEpoch(ctx context.Context) {
	restart := &ledgerpb.RestartEpoch{Stamp: d.Ledger.GetView().GetNextStamp()}
	// If this fails, so does the next attempt, and it is repeated.
	_, _ = d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_RestartEpoch{RestartEpoch: restart}})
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
	sealed, err := d.loadSealedEpoch(ctx, number, countDiscards(d.Ledger.GetView()))
	if err != nil {
		return err
	}
	// startReview is skipped if the outcome of Publish stays unknown.
	d.reviewer.queueErasures(sealed.erasedClients)
	d.reviewer.startFirstReview(sealed.state)
	view := d.Ledger.GetView()
	if len(available) == 0 {
		return errors.New("no voter is available")
	}
	candidates, owners := d.selectCandidates(d.Capacity.SelectWorkers(available), d.Capacity.SelectOwners)
	workers, err := d.sumSlices(ctx, sealed, candidates, timeout)
	if err != nil {
		return err
	}
	request := &epochpb.AdvanceSeedsRequest{Epoch: number, Workers: workers, Voters: view.Control.Voters, Stamp: view.GetNextStamp(), DefersAnyFailure: attempts.stepFailures.isPersistent}
	request.DiscardCount = sealed.countDiscards()
	var samples []*epochpb.Sample
	var fetching errgroup.Group
	fetching.Go(func() (err error) {
		samples, err = d.fetchSamples(ctx, sealed, workers, timeout)
		return err
	})
	advanceTime := time.Now()
	advanced, err := d.advanceSeeds(ctx, sealed.assignOwners(owners), request, timeout+pacingDuration, attempts.count == 1)
	if err := errors.Join(err, fetching.Wait()); err != nil {
		attempts.stepFailures.recordFailure()
		return err
	}
	d.lastTransferDuration = time.Since(advanceTime)
	edits := newEditor(sealed, advanced, view.Control, d.reviewer.forceSplit, &attempts.edits)
	if err := d.proposePublish(ctx, edits, view); err != nil {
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
func (d *driver) proposePublish(ctx context.Context, edits *editor, view *ledger.View) error {
	if err := d.editCatalog(ctx, edits, view); err != nil {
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
