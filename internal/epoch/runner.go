// Package epoch turns a sealed set of updates into the next catalog.
//
// The leader drives each epoch, and assigns the calls of package engine to all nodes (assignment.go):
//
//  1. The updates are cut into a slice for each worker (slice.go), which sums it per seed (worker.go).
//  2. The owner of each seed adds the partial sums, steps the seed and replicates its blobs (owner.go).
//  3. The leader carries out the reviewer's intents and the operator's requests (editor.go), and proposes Publish (attempt.go).
//
// Nothing before Publish has an effect but unreferenced blobs, so any step may be repeated on any node.
// The ledger compares the published tallies with the updates that it accepted.
package epoch

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/sample"
)

// Each node plans an epoch itself. So the version in the names of the steps must rise, with the ledger's format version, in every
// release that changes the plan: a node of another release then refuses the work, and no epoch mixes two plans.
var (
	methodSumSlice          = transport.Method{Name: "epoch.v5.SumSlice", Background: true, IsRepeatable: true}
	methodGetPartialSums    = transport.Method{Name: "epoch.v5.GetPartialSums", Background: true, IsRepeatable: true, HasLargeReply: true}
	methodGetSamples        = transport.Method{Name: "epoch.v5.GetSamples", Background: true, IsRepeatable: true, HasLargeReply: true}
	methodAdvanceSeeds      = transport.Method{Name: "epoch.v5.AdvanceSeeds", Background: true, IsRepeatable: true, HasLargeReply: true}
	methodProbeLinks        = transport.Method{Name: "epoch.v1.ProbeLinks"}
	methodEcho              = transport.Method{Name: "epoch.v1.Echo", Bulk: true}
	methodIsRetentionOpen   = transport.Method{Name: "epoch.v1.IsRetentionOpen"}
	methodEvictRetentions   = transport.Method{Name: "epoch.v1.EvictRetentions"}
	methodListStoredSamples = transport.Method{Name: "epoch.v1.ListStoredSamples", Background: true}
)

// coresPerEpochCore is the number of a node's cores for each one that a kind of an epoch's work may take.
const coresPerEpochCore = 2

// Options are the dependencies of a Runner.
type Options struct {
	NodeID   uint64
	Interval time.Duration
	Memory   *Memory
	// StepBytes, if not 0, replaces the model's size as the cost of a step. Tests set it, so that the updates of small models are held.
	StepBytes  int
	Ledger     *replicated.Ledger
	Catalog    *catalog.Store
	Capacity   *capacity.Monitor
	Payloads   *payload.Store
	Samples    *sample.Store
	Transport  *transport.Transport
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Runner is a node's part in the epochs: worker and owner always, driver while it leads.
type Runner struct {
	Options
	duration       prometheus.Histogram
	failureCount   prometheus.Counter
	deferralCount  prometheus.Counter
	payloadEncoder *zstd.Encoder
	// lastProbeTime is when a leader last had this node probe its links.
	lastProbeTime atomic.Pointer[time.Time]

	sumCall     callHandover[*epochpb.SumSliceRequest, *epochpb.SumSliceReply]
	advanceCall callHandover[*epochpb.AdvanceSeedsRequest, *epochpb.AdvanceSeedsReply]

	// prefetchedEpochs has room for the next epoch of runPrefetches.
	prefetchedEpochs chan *sealedEpoch

	// planning guards sealed. It is not a mutex because its holder may wait for a peer.
	planning *semaphore.Weighted
	sealed   *sealedEpoch

	// These keep an owner's additions and steps and a worker's sums on coreCount cores each, so that requests have the others.
	arithmetic, stepping, summing *semaphore.Weighted
	coreCount                     int64
}

// NewRunner registers the peer handlers. The caller runs Run.
func NewRunner(options Options) *Runner {
	metrics, coreCount := promauto.With(options.Registerer), int64(max(1, runtime.GOMAXPROCS(0)/coresPerEpochCore))
	runner := &Runner{
		Options:          options,
		payloadEncoder:   newPayloadEncoder(),
		arithmetic:       semaphore.NewWeighted(coreCount),
		summing:          semaphore.NewWeighted(coreCount),
		coreCount:        coreCount,
		stepping:         semaphore.NewWeighted(coreCount),
		prefetchedEpochs: make(chan *sealedEpoch, 1),
		planning:         semaphore.NewWeighted(1),
		duration: metrics.NewHistogram(prometheus.HistogramOpts{
			Name:    "acfl_epoch_duration_seconds",
			Help:    "Time from seal to publication of the epochs that this node led.",
			Buckets: prometheus.ExponentialBuckets(0.01, 2, 13),
		}),
		failureCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "acfl_epoch_failures_total",
			Help: "Attempts to publish an epoch that failed and were repeated.",
		}),
		deferralCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "acfl_epoch_deferred_steps_total",
			Help: "Steps of a group that failed on this node, so that the epoch only buffered the group's updates.",
		}),
	}
	runner.sumCall.handle, runner.advanceCall.handle = runner.handleSumSlice, runner.handleAdvanceSeeds
	transport.HandleProto(options.Transport, methodSumSlice, runner.sumCall.serveCall)
	transport.HandleProto(options.Transport, methodGetPartialSums, runner.handleGetPartialSums)
	transport.HandleProto(options.Transport, methodAdvanceSeeds, runner.advanceCall.serveCall)
	transport.HandleProto(options.Transport, methodGetSamples, runner.handleGetSamples)
	transport.HandleProto(options.Transport, methodListStoredSamples, runner.handleListStoredSamples)
	transport.HandleProto(options.Transport, methodProbeLinks, runner.handleProbeLinks)
	transport.HandleProto(options.Transport, methodIsRetentionOpen, runner.handleIsRetentionOpen)
	options.Transport.Handle(methodEvictRetentions, runner.handleEvictRetentions)
	options.Transport.Handle(methodEcho, handleEcho)
	return runner
}
