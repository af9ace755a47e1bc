package epoch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/ledger"
	"github.com/acfl/acfl/internal/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/syncutil"
	"github.com/acfl/acfl/internal/transport"
)

const (
	// A step's timeout doubles with each failed attempt of an epoch, so that a large epoch completes.
	initialStepTimeout = 4 * time.Second
	maxStepTimeout     = 2 * time.Minute
	retryDelay         = 100 * time.Millisecond
	maxRetryDelay      = 2 * time.Second
	// An epoch moves every changed model to every node, however few updates it holds. So when that is slow
	// the interval stretches, up to maxStretchedInterval, until it takes 1/intervalPerDuration of the time.
	intervalPerDuration  = 5
	maxStretchedInterval = 8 * time.Second
	// However slow an epoch is, the leader then waits for 1/durationPerPause of its duration. Otherwise it would
	// win every seal, and no other node could flush, write a backup or prepare to vote.
	durationPerPause = 32
	// suspicionDuration is how long a node that failed a step is passed over for that step.
	suspicionDuration = 10 * time.Second
	// stalledAttemptCount is the number of failed attempts after which each further one is logged as an error.
	stalledAttemptCount = 5
)

// driver seals and publishes epochs during one period of leadership.
type driver struct {
	*Runner
	reviewer                      *backgroundReviewer
	suspectWorkers, suspectOwners suspects
	// lastCandidates are the nodes that the last attempt could use as workers.
	lastCandidates []uint64
	// lastSealTime is the monotonic time up to which task time has been counted.
	lastSealTime time.Time
	// lastDuration is how long the last successful attempt took, without the owners' pauses.
	lastDuration time.Duration
	// lastTransferDuration is the part of it in which the owners moved models. Unlike the summation, it does not shrink with the interval.
	lastTransferDuration time.Duration
	// minPause is the shortest wait between the last publication and the next seal.
	minPause time.Duration
	// periodicEpoch is the last epoch that was sealed only because the interval had passed. No other epoch is paced.
	periodicEpoch uint64
	periodicPacer pacer
}

// suspects maps a node to the time of its last failure.
type suspects map[uint64]time.Time

// selectNodes returns the candidates that did not fail recently, or all of them if every one did.
func (s suspects) selectNodes(candidates []uint64) []uint64 {
	trusted := slices.DeleteFunc(slices.Clone(candidates), func(node uint64) bool {
		return time.Since(s[node]) < suspicionDuration
	})
	if len(trusted) == 0 {
		return candidates
	}
	return trusted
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

func (r *Runner) leadEpochs(ctx context.Context) {
	if _, err := r.Ledger.WaitForView(ctx, (*ledger.View).HasTask); err != nil {
		return
	}
	d := &driver{Runner: r, reviewer: newBackgroundReviewer(), suspectWorkers: suspects{}, suspectOwners: suspects{}, lastSealTime: time.Now()}
	r.reviewer.Store(d.reviewer)
	defer r.reviewer.Store(nil)
	defer d.reviewer.running.Wait()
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
	view := d.Ledger.GetView()
	if view.Control.Sealed != nil {
		return nil
	}
	now := time.Now()
	seal := &ledgerpb.Seal{Epoch: view.GetOpenEpoch(), ElapsedMilliseconds: uint64(now.Sub(d.lastSealTime).Milliseconds())}
	_, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Seal{Seal: seal}})
	if errors.Is(err, ledger.ErrRejected) {
		return nil
	}
	if err == nil {
		if len(view.Control.PendingOperations) == 0 {
			d.periodicEpoch, d.periodicPacer = seal.Epoch, newPacer(now, now.Sub(d.lastSealTime), d.Interval)
		}
		d.lastSealTime = now
	}
	return err
}

// publishEpoch repeats its attempt until the sealed epoch is published or ctx ends.
func (d *driver) publishEpoch(ctx context.Context, number uint64) {
	startTime, timeout, delay := time.Now(), max(initialStepTimeout, 2*d.lastDuration), retryDelay
	var pacer pacer
	if number == d.periodicEpoch {
		pacer = d.periodicPacer
	}
	for attempt := 1; d.Ledger.GetView().Catalog.Version < number; attempt++ {
		attemptTime := time.Now()
		pauseDuration, err := d.attemptEpoch(ctx, number, timeout, pacer)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			d.lastDuration = time.Since(attemptTime) - pauseDuration
			d.minPause = time.Since(attemptTime) / durationPerPause
			d.duration.Observe(time.Since(startTime).Seconds())
			return
		}
		d.failureCount.Inc()
		if attempt < stalledAttemptCount {
			d.Logger.Warn("epoch attempt failed", "epoch", number, "attempt", attempt, "error", err)
		} else {
			d.Logger.Error("publication is stalled", "epoch", number, "attempt", attempt, "error", err)
		}
		syncutil.Sleep(ctx, delay)
		timeout, delay = min(2*timeout, maxStepTimeout), min(2*delay, maxRetryDelay)
	}
}

// attemptEpoch returns the time that pacing added to the attempt.
func (d *driver) attemptEpoch(ctx context.Context, number uint64, timeout time.Duration, pacer pacer) (pauseDuration time.Duration, err error) {
	// The three steps each have the timeout; this one bounds the leader's own work between them.
	ctx, cancel := context.WithTimeout(ctx, 4*timeout+pacer.limitToDeadline(maxPacedEpochDuration)+maxSerialPacing)
	defer cancel()
	sealed, err := d.loadSealedEpoch(ctx, number)
	if err != nil {
		return 0, err
	}
	control := d.Ledger.GetView().Control
	available := d.listAvailableVoters()
	if len(available) == 0 {
		return 0, errors.New("no voter is available")
	}
	candidates, owners := d.selectCandidates(available)
	workers, syncDurations, err := d.sumSlices(ctx, sealed, candidates, timeout, pacer)
	if err != nil {
		return 0, err
	}
	pacing := pacer.computeOwnerPacing(sealed.countChangedBytes(sealed.listSeedsBySize()), d.lastTransferDuration)
	request := &epochpb.AdvanceSeedsRequest{Epoch: number, Workers: workers, Voters: control.Voters, PacingMilliseconds: uint64(pacing.Milliseconds())}
	var samples []*epochpb.Sample
	var fetching errgroup.Group
	pacingContext, endPacing := context.WithTimeout(ctx, pacing)
	fetching.Go(func() (err error) {
		samples, err = d.fetchSamples(ctx, pacingContext, number, workers, timeout)
		return err
	})
	advanceTime := time.Now()
	advanced, err := d.advanceSeeds(ctx, sealed, request, owners, timeout+pacing)
	endPacing()
	if err := errors.Join(err, fetching.Wait()); err != nil {
		return 0, err
	}
	d.lastTransferDuration = time.Duration(advanced.BusyMilliseconds) * time.Millisecond
	pauseDuration = min(pacing, time.Since(advanceTime)-d.lastTransferDuration)
	publish, err := d.editCatalog(ctx, sealed, advanced, control, pacer)
	if err != nil {
		return 0, err
	}
	if _, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: publish}}); err != nil {
		return 0, fmt.Errorf("propose Publish: %w", err)
	}
	for _, event := range publish.Events {
		d.Logger.Info("published an event", "type", event.Type, "version", number, "group", event.Group,
			"successor", event.Successor, "child", event.Child, "by_operator", event.ByOperator)
	}
	state, err := d.Catalog.Load(ctx, d.Ledger.GetView())
	if err != nil {
		return 0, err
	}
	return pauseDuration, errors.Join(d.reviewer.startReview(state, sealed, samples), d.reviewPlacement(ctx, sealed, syncDurations))
}

// listAvailableVoters omits the voters that are unreachable, and those that cannot know the sealed epoch yet.
func (d *driver) listAvailableVoters() (voters []uint64) {
	for _, member := range d.Ledger.Replica.GetStatus().Members {
		if member.Voter && (member.NodeID == d.NodeID || !member.Recovering && d.Transport.IsReachable(member.NodeID)) {
			voters = append(voters, member.NodeID)
		}
	}
	return voters
}

// selectCandidates returns the nodes that may be workers, and those that may be owners.
func (d *driver) selectCandidates(available []uint64) (workers, owners []uint64) {
	workers = d.suspectWorkers.selectNodes(available)
	// The loss of a worker fails every owner that still needed its sums. The few others must not get all the seeds.
	if slices.ContainsFunc(d.lastCandidates, func(node uint64) bool { return !slices.Contains(workers, node) }) {
		clear(d.suspectOwners)
	}
	d.lastCandidates = workers
	return workers, d.suspectOwners.selectNodes(workers)
}

// peerCall is one request of a step.
type peerCall struct {
	node           uint64
	request, reply proto.Message
}

// callPeers makes the calls in parallel and adds the nodes that fail to failed.
func (d *driver) callPeers(ctx context.Context, method transport.Method, calls []peerCall, failed suspects, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errs := make([]error, len(calls))
	var running sync.WaitGroup
	for index, call := range calls {
		running.Go(func() {
			errs[index] = transport.CallProto(ctx, d.Transport, call.node, method, call.request, call.reply)
		})
	}
	running.Wait()
	for index, call := range calls {
		if errs[index] != nil {
			failed[call.node] = time.Now()
			errs[index] = fmt.Errorf("%s on node %d: %w", method.Name, call.node, errs[index])
		}
	}
	return errors.Join(errs...)
}

// sumSlices returns the worker of each ingress, and the sync time of each worker.
func (d *driver) sumSlices(ctx context.Context, sealed *sealedEpoch, candidates []uint64, timeout time.Duration, pacer pacer) (map[uint64]uint64, map[uint64]time.Duration, error) {
	workers := map[uint64]uint64{}
	var calls []peerCall
	// Every request waits for the leader, so it rebuilds a slice only if no other node can.
	substitutes := candidates
	if len(candidates) > 1 {
		substitutes = slices.DeleteFunc(slices.Clone(candidates), func(node uint64) bool { return node == d.NodeID })
	}
	for ingress, updateIndexes := range sealed.slices {
		worker, request := ingress, &epochpb.SliceRequest{Epoch: sealed.number, Ingress: ingress}
		if !slices.Contains(candidates, ingress) {
			worker = substitutes[ingress%uint64(len(substitutes))]
			// A payload has at least one byte for each parameter.
			request.PacingMilliseconds = uint64(pacer.computeRebuildPacing(len(updateIndexes) * sealed.state.Task.ParameterCount).Milliseconds())
		}
		workers[ingress] = worker
		calls = append(calls, peerCall{worker, request, &epochpb.SumSliceReply{}})
	}
	if err := d.callPeers(ctx, methodSumSlice, calls, d.suspectWorkers, timeout); err != nil {
		return nil, nil, err
	}
	syncDurations := map[uint64]time.Duration{}
	for _, call := range calls {
		syncDurations[call.node] = time.Duration(call.reply.(*epochpb.SumSliceReply).SyncMicroseconds) * time.Microsecond
	}
	return workers, syncDurations, nil
}

// advanceSeeds spreads the seeds over owners, and returns their combined replies.
func (d *driver) advanceSeeds(ctx context.Context, sealed *sealedEpoch, template *epochpb.AdvanceSeedsRequest, owners []uint64, timeout time.Duration) (*epochpb.AdvanceSeedsReply, error) {
	seeds := sealed.listSeedsBySize()
	var calls []peerCall
	for ownerIndex, owner := range owners[:min(len(owners), len(seeds))] {
		request := proto.CloneOf(template)
		for seedIndex := ownerIndex; seedIndex < len(seeds); seedIndex += len(owners) {
			request.Seeds = append(request.Seeds, seeds[seedIndex])
		}
		calls = append(calls, peerCall{owner, request, &epochpb.AdvanceSeedsReply{}})
	}
	if err := d.callPeers(ctx, methodAdvanceSeeds, calls, d.suspectOwners, timeout); err != nil {
		return nil, err
	}
	combined := &epochpb.AdvanceSeedsReply{}
	for _, call := range calls {
		reply := call.reply.(*epochpb.AdvanceSeedsReply)
		combined.Seeds = append(combined.Seeds, reply.Seeds...)
		combined.Tallies = append(combined.Tallies, reply.Tallies...)
		combined.BusyMilliseconds = max(combined.BusyMilliseconds, reply.BusyMilliseconds)
	}
	return combined, nil
}
