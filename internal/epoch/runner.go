// Package epoch turns a sealed set of updates into the next catalog.
//
// The leader drives each epoch, and all nodes share its arithmetic:
//
//  1. The updates are cut into slices by ingress. A worker, normally that ingress, sums each slice per seed (worker.go).
//  2. The owner of each seed adds the partial sums, steps the seed and replicates its blobs (owner.go).
//  3. The leader carries out the reviewer's intents and the operator's requests (editor.go), and proposes Publish (driver.go).
//
// Nothing before Publish has an effect but unreferenced blobs, so any step may be repeated on any node.
// The ledger compares the published tallies with the updates that it accepted.
package epoch

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/catalog"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/ledger"
	"github.com/acfl/acfl/internal/ledger/replicated"
	"github.com/acfl/acfl/internal/payload"
	"github.com/acfl/acfl/internal/transport"
)

var (
	methodSumSlice       = transport.Method{Name: "epoch.v1.SumSlice", Bulk: true}
	methodGetPartialSums = transport.Method{Name: "epoch.v1.GetPartialSums", Bulk: true}
	methodGetSamples     = transport.Method{Name: "epoch.v1.GetSamples", Bulk: true}
	methodAdvanceSeeds   = transport.Method{Name: "epoch.v1.AdvanceSeeds", Bulk: true}
	methodForgetClient   = transport.Method{Name: "epoch.v1.ForgetClient"}
)

// sealWaitTimeout is how far a node's ledger may lag before the leader gives its work to another node.
const sealWaitTimeout = 2 * time.Second

// Options are the dependencies of a Runner.
type Options struct {
	NodeID     uint64
	Interval   time.Duration
	Ledger     *replicated.Ledger
	Catalog    *catalog.Store
	Payloads   *payload.Store
	Transport  *transport.Transport
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Runner is a node's part in the epochs: worker and owner always, driver while it leads.
type Runner struct {
	Options
	duration     prometheus.Histogram
	failureCount prometheus.Counter

	// planning guards sealed. It is not a mutex because its holder may wait for a peer.
	planning *semaphore.Weighted
	sealed   *sealedEpoch

	reviewer atomic.Pointer[backgroundReviewer]
	// placement belongs to the goroutine of Run.
	placement placement
}

// NewRunner registers the peer handlers. The caller runs Run.
func NewRunner(options Options) *Runner {
	metrics := promauto.With(options.Registerer)
	runner := &Runner{
		Options:  options,
		planning: semaphore.NewWeighted(1),
		duration: metrics.NewHistogram(prometheus.HistogramOpts{
			Name:    "acfl_epoch_duration_seconds",
			Help:    "Time from seal to publication of the epochs that this node led.",
			Buckets: prometheus.ExponentialBuckets(0.01, 2, 13),
		}),
		failureCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "acfl_epoch_failures_total",
			Help: "Attempts to publish an epoch that failed and were repeated.",
		}),
	}
	transport.HandleProto(options.Transport, methodSumSlice, runner.handleSumSlice)
	transport.HandleProto(options.Transport, methodGetPartialSums, runner.handleGetPartialSums)
	transport.HandleProto(options.Transport, methodAdvanceSeeds, runner.handleAdvanceSeeds)
	transport.HandleProto(options.Transport, methodGetSamples, runner.handleGetSamples)
	options.Transport.Handle(methodForgetClient, runner.handleForgetClient)
	return runner
}

// sealedEpoch is what every node derives from the ledger for the sealed epoch.
type sealedEpoch struct {
	number uint64
	view   *ledger.View
	// state is the catalog that the epoch starts from.
	state *catalog.State
	// updates, plan.Steps and view.SealedUpdates have the same order.
	updates []grouping.Update
	plan    *grouping.Plan
	// slices holds the update indexes of each ingress.
	slices map[uint64][]int
	// changedBytes holds, for each seed, the size of the vectors that the epoch changes.
	changedBytes map[uint64]int

	mutex sync.Mutex
	// sums holds the slices that this node has summed, by ingress. It is guarded by mutex.
	sums map[uint64]*sliceSum
}

// loadSealedEpoch returns the epoch with that number, once this node has applied its seal.
func (r *Runner) loadSealedEpoch(ctx context.Context, number uint64) (*sealedEpoch, error) {
	waitContext, cancel := context.WithTimeout(ctx, sealWaitTimeout)
	defer cancel()
	view, err := r.Ledger.WaitForView(waitContext, func(view *ledger.View) bool { return view.GetOpenEpoch() > number })
	if err != nil {
		return nil, fmt.Errorf("wait for the seal of epoch %d: %w", number, err)
	}
	if err := r.planning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.planning.Release(1)
	if r.sealed != nil && r.sealed.number == number {
		return r.sealed, nil
	}
	state, err := r.Catalog.Load(ctx, view)
	if err != nil {
		return nil, err
	}
	if state.GetVersion() >= number {
		return nil, fmt.Errorf("epoch %d is already published", number)
	}
	sealed, err := planEpoch(view, state)
	if err == nil {
		r.sealed = sealed
	}
	return sealed, err
}

func planEpoch(view *ledger.View, state *catalog.State) (*sealedEpoch, error) {
	sealed := &sealedEpoch{
		number:  view.Control.Sealed.Epoch,
		view:    view,
		state:   state,
		updates: make([]grouping.Update, len(view.SealedUpdates)),
		slices:  map[uint64][]int{},
		sums:    map[uint64]*sliceSum{},
	}
	for index, record := range view.SealedUpdates {
		update := &sealed.updates[index]
		if err := update.UnmarshalStatistics(record.Statistics); err != nil {
			return nil, fmt.Errorf("decode update %d of epoch %d: %w", index, sealed.number, err)
		}
		update.Client = grouping.ClientKey(record.Client)
		update.Group = view.ResolveGroup(record.Group).Id
		update.Balance, update.Alignment = record.Balance, record.Alignment
		sealed.slices[record.Ingress] = append(sealed.slices[record.Ingress], index)
	}
	sealed.plan = state.Pool.PlanEpoch(sealed.updates, sealed.getTaskTime())
	sealed.changedBytes = sealed.computeChangedBytes()
	return sealed, nil
}

func (e *sealedEpoch) getTaskTime() float64 {
	return catalog.ConvertToSeconds(e.view.GetSealedTaskTime())
}
