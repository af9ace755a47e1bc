package simulate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	// DefaultEpochSeconds is close to the time that a prompt client takes from fetch to upload.
	DefaultEpochSeconds = 300
	// maxIdleEpochSeconds is the length of an epoch in which no client is active.
	maxIdleEpochSeconds = 3600
	// maxConcurrentClients bounds the requests in flight.
	maxConcurrentClients = 128
)

// ReplayOptions are the optional settings of a replay.
type ReplayOptions struct {
	// EpochSeconds is the simulated time between flushes; 0 means DefaultEpochSeconds.
	EpochSeconds float64
	// ExcludeFaulty leaves out the check-ins of faulty clients, as the oracle does.
	ExcludeFaulty bool
	// UncheckedShare is the share of clients that report no paired losses.
	UncheckedShare float64
	// DeploysOffers turns the device rule off: every client deploys what it is offered.
	DeploysOffers bool
	// IsPaced makes each round ask first, if the backend is a Pacer.
	IsPaced bool
	// WrongMergeCount is the number of times that an operator merges two unrelated groups. It requires an Operator.
	WrongMergeCount int
	// HasLossHistories selects Run.LossHistories.
	HasLossHistories bool
	// OnEpoch, if set, is called after each flush. It may call the backend.
	OnEpoch func(Progress) error
}

// Progress is the position of a replay.
type Progress struct {
	AtSeconds, DurationSeconds float64
	AcknowledgedCount          uint64
}

// Run is the outcome of a replay.
type Run struct {
	// ServedGroups is the group that served each row of the trace, or 0 for an excluded row.
	ServedGroups []uint64
	// FinalGroups and Scores describe the group and the deployed model of each client when the trace ends.
	FinalGroups []uint64
	Scores      []Score
	Events      []api.Event
	// LossHistories, if selected, are in the order of the report's communities.
	LossHistories []*LossHistory
	// LiveGroupCount includes groups that serve no client.
	LiveGroupCount                  int
	AcknowledgedCount, AppliedCount uint64
	// PriorUpdateCount is the number of updates that the backend had applied before the replay.
	PriorUpdateCount uint64
	// DivergedCount is the number of updates that were not sent because they were not finite.
	DivergedCount uint64
	// DeferredCount is the number of rows in which the client did not train. In RefreshCount of them it received a model.
	DeferredCount, RefreshCount uint64
	// ReplayTime is the wall time of the trace, without the final evaluation.
	ReplayTime time.Duration
}

// action is the fetch or the upload of one row of the trace.
type action struct {
	atSeconds float64
	row       int
	isUpload  bool
	// order numbers the uploads.
	order int
}

// replay runs the rows of a trace against a backend, one epoch at a time.
type replay struct {
	deployer
	uncheckedShare float64
	// pacer is nil unless the rounds ask first.
	pacer Pacer
	// deployments and schedules are indexed by client.
	deployments []deployment
	schedules   []schedule
	// probe is nil without ReplayOptions.HasLossHistories.
	probe *lossProbe
	// pending holds each row's assignment between its fetch and its upload. A deferred row has none.
	// Training waits for the upload, so a waiting client costs only a reference to its shared base model.
	pending      []Assignment
	servedGroups []uint64
	// deltas has one buffer for each upload of the current epoch.
	deltas                           [][]float32
	acknowledgedCount, divergedCount atomic.Uint64
	deferredCount, refreshCount      atomic.Uint64
}

// Replay runs the population's trace against backend in compressed time, and evaluates the final models.
func Replay(ctx context.Context, population *Population, backend Backend, options ReplayOptions) (*Run, error) {
	w := population.Workload
	r := &replay{
		deployer:       deployer{population, backend, options.DeploysOffers},
		uncheckedShare: options.UncheckedShare, deployments: make([]deployment, len(w.Clients)),
		pending: make([]Assignment, len(w.Trace)), servedGroups: make([]uint64, len(w.Trace)),
	}
	if options.IsPaced {
		r.pacer, _ = backend.(Pacer)
		r.schedules = make([]schedule, len(w.Clients))
	}
	if options.HasLossHistories {
		r.probe = newLossProbe(r.deployer)
	}
	initialGroups, err := backend.ListGroups(ctx)
	if err != nil {
		return nil, fmt.Errorf("list groups: %w", err)
	}
	start := time.Now()
	if err := r.runEpochs(ctx, options); err != nil {
		return nil, err
	}
	run := &Run{
		ServedGroups: r.servedGroups, ReplayTime: time.Since(start), PriorUpdateCount: sumApplied(initialGroups),
		AcknowledgedCount: r.acknowledgedCount.Load(), DivergedCount: r.divergedCount.Load(),
		DeferredCount: r.deferredCount.Load(), RefreshCount: r.refreshCount.Load(),
	}
	if r.probe != nil {
		run.LossHistories = r.probe.histories
	}
	if err := r.evaluateClients(ctx, run); err != nil {
		return nil, err
	}
	groups, err := backend.ListGroups(ctx)
	if err != nil {
		return nil, fmt.Errorf("list groups: %w", err)
	}
	run.LiveGroupCount, run.AppliedCount = len(groups.Groups), sumApplied(groups)-run.PriorUpdateCount
	if run.Events, err = backend.ListEvents(ctx); err != nil {
		return nil, fmt.Errorf("list events: %w", err)
	}
	return run, nil
}

func sumApplied(list api.GroupList) (count uint64) {
	for _, group := range list.Groups {
		count += group.AppliedUpdateCount
	}
	return count
}

func listActions(w *workload.Workload, excludeFaulty bool) []action {
	var actions []action
	for row, checkIn := range w.Trace {
		if excludeFaulty && w.Clients[checkIn.Client].Behavior != workload.Honest {
			continue
		}
		actions = append(actions, action{atSeconds: checkIn.FetchSeconds, row: row})
		if !checkIn.IsDropOut {
			actions = append(actions, action{atSeconds: checkIn.UploadSeconds, row: row, isUpload: true})
		}
	}
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.atSeconds, b.atSeconds) })
	uploadCount := 0
	for i := range actions {
		if actions[i].isUpload {
			actions[i].order = uploadCount
			uploadCount++
		}
	}
	return actions
}

func (r *replay) runEpochs(ctx context.Context, options ReplayOptions) error {
	epochSeconds := cmp.Or(options.EpochSeconds, DefaultEpochSeconds)
	actions := listActions(r.population.Workload, options.ExcludeFaulty)
	progress := Progress{DurationSeconds: r.population.Workload.ComputeDuration()}
	merger := wrongMerger{totalCount: options.WrongMergeCount}
	for len(actions) > 0 {
		end := max(progress.AtSeconds+epochSeconds, min(actions[0].atSeconds, progress.AtSeconds+maxIdleEpochSeconds))
		end = min(end, progress.DurationSeconds)
		count := 0
		for count < len(actions) && actions[count].atSeconds <= end {
			count++
		}
		if err := r.runActions(ctx, actions[:count]); err != nil {
			return err
		}
		if err := r.backend.Flush(ctx, end-progress.AtSeconds); err != nil {
			return fmt.Errorf("flush at %.0f s: %w", end, err)
		}
		actions, progress.AtSeconds, progress.AcknowledgedCount = actions[count:], end, r.acknowledgedCount.Load()
		if err := merger.applyDueMerges(ctx, r.backend, progress); err != nil {
			return err
		}
		if r.probe != nil {
			if err := r.probe.measureLosses(ctx, progress); err != nil {
				return err
			}
		}
		if options.OnEpoch != nil {
			if err := options.OnEpoch(progress); err != nil {
				return err
			}
		}
	}
	return nil
}

// runActions runs one epoch: distinct clients concurrently, and each client's actions in order.
func (r *replay) runActions(ctx context.Context, actions []action) error {
	w := r.population.Workload
	var clients []int
	actionsByClient := map[int][]action{}
	uploadCount := 0
	for _, a := range actions {
		client := w.Trace[a.row].Client
		if actionsByClient[client] == nil {
			clients = append(clients, client)
		}
		actionsByClient[client] = append(actionsByClient[client], a)
		if a.isUpload {
			uploadCount++
		}
	}
	for len(r.deltas) < uploadCount {
		r.deltas = append(r.deltas, make([]float32, len(w.InitialParameters)))
	}
	return syncutil.RunInParallel(ctx, len(clients), maxConcurrentClients, func(ctx context.Context, i int) error {
		for _, a := range actionsByClient[clients[i]] {
			if err := r.runAction(ctx, a); err != nil {
				return fmt.Errorf("client %q at %.0f s: %w", w.Clients[clients[i]].ID, a.atSeconds, err)
			}
		}
		return nil
	})
}

func (r *replay) runAction(ctx context.Context, a action) error {
	row := r.population.Workload.Trace[a.row]
	checkIn := r.population.NewCheckIn(row.Client, row.FetchSeconds)
	// Multiples of the golden ratio spread the unchecked clients evenly over any range of indexes.
	if math.Mod(float64(row.Client)*math.Phi, 1) >= r.uncheckedShare {
		checkIn.Evaluate = r.population.newEvaluator(row.Client, row.FetchSeconds)
	}
	if !a.isUpload {
		if isInvited, err := r.askFirst(ctx, checkIn, a.row); !isInvited {
			return err
		}
		assignment, err := r.checkInAndDeploy(ctx, checkIn, &r.deployments[row.Client])
		r.servedGroups[a.row] = assignment.Group
		if !row.IsDropOut {
			r.pending[a.row] = assignment
		}
		return err
	}
	// An epoch's orders are consecutive, so they select distinct buffers.
	upload := Upload{
		CheckIn: checkIn, Assignment: r.pending[a.row],
		UploadSeconds: a.atSeconds, Order: a.order, Delta: r.deltas[a.order%len(r.deltas)],
	}
	r.pending[a.row], upload.Decides = Assignment{}, !r.deploysOffers
	if checkIn.Signature == nil || upload.Parameters == nil {
		return nil
	}
	if r.population.trainUpdate(&upload); !tensor.IsFinite(upload.Delta) {
		r.divergedCount.Add(1)
		return nil
	}
	if err := r.backend.Upload(ctx, upload); err != nil {
		return err
	}
	r.acknowledgedCount.Add(1)
	return nil
}

// evaluateClients checks every client in once more, and scores the model that it then deploys.
func (r *replay) evaluateClients(ctx context.Context, run *Run) error {
	w := r.population.Workload
	run.FinalGroups, run.Scores = make([]uint64, len(w.Clients)), make([]Score, len(w.Clients))
	duration := w.ComputeDuration()
	return syncutil.RunInParallel(ctx, len(w.Clients), maxConcurrentClients, func(ctx context.Context, client int) error {
		assignment, err := r.checkInAndDeploy(ctx, r.population.NewCheckIn(client, duration), &r.deployments[client])
		if err != nil {
			return fmt.Errorf("final check-in of client %q: %w", w.Clients[client].ID, err)
		}
		run.FinalGroups[client] = assignment.Group
		run.Scores[client] = computeScore(assignment.Deployed, w.Clients[client].GetPhase(duration).Test)
		return nil
	})
}
