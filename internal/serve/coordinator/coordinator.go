// Package coordinator implements the API on one node, apart from HTTP and authentication.
// An error that is not an *api.Problem means that the cluster is unavailable and the outcome is unknown.
//
// A check-in is in checkin.go and an upload in upload.go; package epoch applies what is accepted.
package coordinator

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/pacing"
	"github.com/acfl/acfl/internal/serve/ticket"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/spool"
)

const (
	// requestTimeout bounds a client's request once its body has arrived. It outlasts an election.
	requestTimeout = 5 * time.Second
	// An upload waits for a sync in progress and for its own, of its fragments and then of the log, and may be fenced once.
	syncsPerRequest = 8
	// The fragments of a body have up to a few times its size.
	minPayloadBytesPerSecond = 4 << 20
	// maxExtendedTimeout is half the attempt timeout of the client libraries.
	maxExtendedTimeout = 30 * time.Second
	// operatorTimeout bounds the time in which an operator's request makes no progress.
	operatorTimeout = 2 * time.Minute
)

// Options are the dependencies and settings of a Coordinator.
type Options struct {
	ClusterID      string
	NodeID         uint64
	TaskName       string
	TicketKeys     ticket.Keys
	TicketLifetime time.Duration
	// Grouping becomes the cluster's setting if this node creates the task.
	Grouping grouping.Config
	// Now is the wall clock. Only ticket expiry and the numbering after a restore depend on it.
	Now    func() time.Time
	Ledger *replicated.Ledger
	// DefaultLedger is that of the default task, which also records the blocks that precede this task.
	DefaultLedger *replicated.Ledger
	Catalog       *catalog.Store
	Capacity      *capacity.Monitor
	Payloads      *payload.Store
	Spool         *spool.Spool
	Epochs        *epoch.Runner
	Transport     *transport.Transport
	Registerer    prometheus.Registerer
	// Tasks is shared by the coordinators of a node.
	Tasks *TaskSet
	// Repaired is closed once the cluster depends on nothing that this node's disk may have lost before its start.
	Repaired <-chan struct{}
	// CheckRemoval returns the reason why the other voters cannot carry the tasks without a node.
	CheckRemoval func(ctx context.Context, nodeID uint64, isLost bool) error
	// CompleteRemoval returns once no task's data depends on the disk of a former member.
	CompleteRemoval func(context.Context) error
}

// Coordinator serves the requests for one task that reach this node.
type Coordinator struct {
	Options
	// collectorSlot is held by the proposer that reads acceptQueue. Waiting for a mutex would stop the clock of synctest.
	collectorSlot  chan struct{}
	attempts       attemptGenerator
	acceptQueue    chan *pendingAccept
	queue          *requestQueue
	commitBytes    *semaphore.Weighted
	quotaRefusals  prometheus.Counter
	deployments    *prometheus.CounterVec
	pacer          pacing.Pacer
	congestion     capacity.CongestionLimit
	startTime      time.Time
	deferrals      *prometheus.CounterVec
	checkInLimiter atomic.Pointer[rate.Limiter]
	// requestsInFlight counts the check-ins and uploads in progress, and requestLoad weighs them by size.
	requestsInFlight, requestLoad atomic.Int64
	isDraining                    atomic.Bool
	// quorum ends when this node is next found to have no quorum, or to lag behind it.
	quorum atomic.Pointer[context.Context]

	// references maps an api.ReferenceForm to the func() api.Model that encodes it once.
	references sync.Map
}

// New returns a coordinator. The caller runs Run.
func New(options Options) *Coordinator {
	coordinator := &Coordinator{
		Options: options, collectorSlot: make(chan struct{}, 1), acceptQueue: make(chan *pendingAccept, maxAcceptBatchLength),
	}
	coordinator.queue, coordinator.commitBytes = newRequestQueue(), semaphore.NewWeighted(maxCommitBytes)
	coordinator.quorum.Store(new(context.Background()))
	coordinator.quotaRefusals = promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "acfl_quota_refusals_total",
		Help: "Check-ins and uploads that this node refused or deferred because the task exceeded its quota.",
	})
	coordinator.deployments = promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "acfl_deployments_total",
		Help: "Check-ins with a signature, by the model that they returned: the group's own, a substitute or the initial one.",
	}, []string{"source"})
	coordinator.startTime = time.Now()
	coordinator.deferrals = promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "acfl_deferrals_total", Help: "Check-ins that this node deferred, by reason.",
	}, []string{"reason"})
	options.Registerer.MustRegister(metricsCollector{coordinator})
	return coordinator
}

// Run does the coordinator's background work until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	c.Tasks.coordinators.Store(c, nil)
	defer c.Tasks.coordinators.Delete(c)
	var running sync.WaitGroup
	for range proposerCount {
		running.Go(func() { c.proposeBatches(ctx) })
	}
	running.Go(func() { c.prepareReference(ctx) })
	running.Go(func() { c.Capacity.ConfirmQuotaCounts(ctx) })
	c.watchQuorum(ctx)
	running.Wait()
}

// computeClientKey returns the client's key in the form that the ledger takes.
func computeClientKey(clientID string) []byte {
	key := grouping.ComputeClientKey(clientID)
	return key[:]
}

// markOutcomeUnknown converts the refusal of a step that follows a committed change, as the request has had an effect.
func markOutcomeUnknown(err error) error {
	if problem, isRefusal := errors.AsType[*api.Problem](err); isRefusal {
		return api.NewProblem(api.CodeOutcomeUnknown, "%s", problem.Detail)
	}
	return err
}

// readView returns a linearizable view, with or without a task.
func (c *Coordinator) readView(ctx context.Context) (*ledger.View, error) {
	if err := c.checkQuorum(); err != nil {
		return nil, err
	}
	ctx, cancel := c.boundRequest(ctx, 0)
	defer cancel()
	return c.Ledger.ReadView(ctx)
}

// readTaskView returns a linearizable view that has a task.
func (c *Coordinator) readTaskView(ctx context.Context) (*ledger.View, error) {
	view, err := c.readView(ctx)
	if err == nil && !view.HasTask() {
		return nil, NewTaskNotFoundProblem(c.TaskName)
	}
	return view, err
}

// NewTaskNotFoundProblem returns the refusal of a request for a task that does not exist, or has no model yet.
func NewTaskNotFoundProblem(name string) error {
	return api.NewProblem(api.CodeTaskNotFound,
		"the cluster has no task %q; create it with PUT %s/v1/task", name, api.FormatTaskURL("", name))
}

// readState returns a catalog that is at least as new as any that a node served before the call (P3).
func (c *Coordinator) readState(ctx context.Context) (*catalog.State, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return nil, err
	}
	return c.Catalog.Load(ctx, view)
}

// getLocalState returns a catalog of at least minVersion, without asking the leader if this node has one.
func (c *Coordinator) getLocalState(ctx context.Context, minVersion uint64) (*catalog.State, error) {
	if state := c.Catalog.GetLoaded(); state != nil && state.GetVersion() >= minVersion {
		return state, nil
	}
	return c.readState(ctx)
}
