package epoch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// sealWaitTimeout is how far a node's ledger may lag before the leader gives its work to another node.
const sealWaitTimeout = 2 * time.Second

// sealedEpoch is what every node derives from the ledger for the sealed epoch.
type sealedEpoch struct {
	number uint64
	view   *ledger.View
	// state is the catalog that the epoch starts from.
	state *catalog.State
	// discards are the operations that the epoch carries out in place of all others.
	discards []*ledgerpb.Operation
	// updates and view.SealedUpdates have the same order.
	updates []grouping.Update
	plan    *engine.Epoch
	// groupWithoutBase stores the base of its head, although it may write no model.
	groupWithoutBase uint64
	// erasedClients must be absent from the next catalog and from the samples.
	erasedClients []grouping.ClientKey
	// changedBytes holds, for each seed, the size of the vectors that the epoch changes.
	changedBytes map[uint64]int
	// sumBytes is the size of one group's partial sum.
	sumBytes int

	// assignment is that of the last request of a leader to this node, or nil.
	assignment atomic.Pointer[epochpb.Assignment]

	mutex sync.Mutex
	// sum is the last slice that this node has summed, or nil. It is guarded by mutex.
	sum *sliceSum
	// steps holds the seeds that this node has stepped. It is guarded by mutex.
	steps map[uint64]seedStep
	// isCompleted is guarded by mutex.
	isCompleted map[workUnit]bool
}

// loadSealedEpoch returns the epoch with that number, once this node has applied its seal and discardCount discards.
func (r *Runner) loadSealedEpoch(ctx context.Context, number, discardCount uint64) (*sealedEpoch, error) {
	waitContext, cancel := context.WithTimeout(ctx, r.Transport.ScaleTimeout(sealWaitTimeout))
	defer cancel()
	view, err := r.Ledger.WaitForView(waitContext, func(view *ledger.View) bool {
		return view.Catalog.Version >= number || view.GetOpenEpoch() > number && countDiscards(view) >= discardCount
	})
	if err != nil {
		return nil, fmt.Errorf("wait for the seal of epoch %d: %w", number, err)
	}
	if err := r.planning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.planning.Release(1)
	if r.sealed != nil && r.sealed.number == number && r.sealed.countDiscards() == discardCount {
		return r.sealed, nil
	}
	if view.Catalog.Version >= number {
		return nil, fmt.Errorf("epoch %d is already published", number)
	}
	discards := listDiscards(view)[:discardCount]
	state, err := r.loadBaseState(ctx, view, discards)
	if err != nil {
		return nil, err
	}
	if state.GetVersion() >= number {
		return nil, fmt.Errorf("epoch %d is already published", number)
	}
	sealed, err := planEpoch(ctx, view, state)
	// The plan is valid without row energies. If they are lost, the group's next release resets its learner.
	if errors.Is(err, blob.ErrNotFound) {
		err = nil
	}
	if err == nil {
		// The disk plan counts one former entry for each group that the task has or may add.
		maxGroupCount := max(len(state.Groups), r.Capacity.LoadPlan(ctx, state).CountMaxGroups())
		sealed.plan.MaxFormerEntryCount = min(sealed.plan.MaxFormerEntryCount, maxGroupCount)
		sealed.groupWithoutBase = state.SelectGroupWithoutBase()
		sealed.discards, r.sealed = discards, sealed
		r.Memory.releaseSums(r)
	}
	return sealed, err
}

// planEpoch also returns the epoch with an error of LoadRowScales, which is its only read of a blob.
func planEpoch(ctx context.Context, view *ledger.View, state *catalog.State) (_ *sealedEpoch, err error) {
	defer syncutil.RecoverPanic(&err)
	sealed := &sealedEpoch{
		number:  view.Control.Sealed.Epoch,
		view:    view,
		state:   state,
		updates: make([]grouping.Update, len(view.SealedUpdates)),
		steps:   map[uint64]seedStep{},

		isCompleted: map[workUnit]bool{},
	}
	for index, record := range view.SealedUpdates {
		update := &sealed.updates[index]
		if err := update.UnmarshalStatistics(record.Statistics); err != nil {
			return nil, fmt.Errorf("decode update %d of epoch %d: %w", index, sealed.number, err)
		}
		update.Client = grouping.ClientKey(record.Client)
		update.Group = view.ResolveGroup(record.Group).Id
		update.FormerGroup = view.ResolveFormerGroup(record.FormerGroup)
		update.GapSeconds, update.PreviousGroup = record.GapSeconds, view.ResolveGroup(record.PreviousGroup).GetId()
		// Format 6 records every gap. Unlike the view's format, that is the same on all nodes in the epoch that raises it.
		update.IsFormat5 = record.GapSeconds == nil
		update.Balance, update.Alignment, update.BaseVersion = record.Balance, record.Alignment, record.BaseVersion
		update.IsBaseLagging, update.IsEvaluator, update.Locale = record.BaseLagging, record.Evaluator, record.Locale
		update.IsProtected, update.WasErased = view.IsPrivate() && !record.CohortMember, record.WasErased
		update.IsBaseInitial = record.BaseInitial
		update.IsBaseDiscarded = !update.IsBaseInitial && view.IsVersionDiscarded(update.BaseVersion)
	}
	for _, erasure := range view.ListSealedErasures() {
		sealed.erasedClients = append(sealed.erasedClients, grouping.ClientKey(erasure.Client))
	}
	sealed.plan = state.PlanEpoch(sealed.updates, decodeReports(view), catalog.ConvertToSeconds(view.GetSealedTaskTime()))
	// The rate of a private task counts only its unprotected updates.
	if !view.IsPrivate() {
		sealed.plan.HeldCountChanges = countHeldUpdates(view)
		for _, seed := range view.Catalog.Seeds {
			sealed.plan.HeldCountChanges[seed.Id] -= int(seed.HeldUpdateCount)
		}
	}
	sealed.changedBytes, sealed.sumBytes = sealed.plan.EstimateChangedBytes(), sealed.plan.CountDeltaSumBytes()
	return sealed, sealed.plan.LoadRowScales(ctx)
}

func decodeReports(view *ledger.View) []check.Report {
	reports := make([]check.Report, len(view.SealedReports))
	for index, record := range view.SealedReports {
		reports[index] = check.Report{
			Request: check.Request{
				Group: record.Group, Trial: record.Trial, RunnerUp: record.RunnerUp, IncludesHead: record.IncludesHead,
				IsForeign: record.Foreign, TaskTime: record.TaskTime,
			},
			Client: grouping.ClientKey(record.Client).GetContributorID(), ServedLoss: record.ServedLoss, Losses: record.Losses,
			Metrics: record.Metrics,
		}
		// Losses are those of one group's models, but metrics describe the client.
		if len(record.Metrics) > 0 {
			reports[index].Group = view.ResolveGroup(record.Group).GetId()
		}
	}
	return reports
}
