package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

// stepRetryDelay separates the attempts of a step that must succeed once the cluster has recovered.
const stepRetryDelay = 200 * time.Millisecond

// Options configure a run.
type Options struct {
	// Endpoints are the base URLs of the task on each node. It must not have accepted an update.
	Endpoints  []string
	HTTPClient *http.Client
	// AdminToken and IssueClientToken are unset for a cluster without authentication.
	AdminToken       string
	IssueClientToken func(clientID string) (string, error)
	// IssueCohortToken is IssueClientToken for the grouping cohort.
	IssueCohortToken func(clientID string) (string, error)
	// PrivacyWindowSeconds, unless it is 0, makes the task differentially private.
	PrivacyWindowSeconds uint64
	// OmitsAudit creates the task without working models.
	OmitsAudit bool

	Seed uint64
	// Rate is the number of check-ins a second, each followed by an upload.
	Rate                          float64
	Duration                      time.Duration
	ParameterCount, SignatureSize int
	// Encoding is that of the deltas and the served models: f32, i8 or packed.
	Encoding api.Encoding
	// OperationInterval is the mean time between the operator's merges and splits; 0 disables them.
	OperationInterval time.Duration
	// ErasureInterval and RollbackInterval are the same for erasures and rollbacks. A private task supports neither.
	ErasureInterval, RollbackInterval time.Duration
	// AskingShare of the rounds first ask for an invitation, and InterruptedShare of the uploads are interrupted and resumed.
	AskingShare, InterruptedShare float64
	// RecoveryTimeout limits the start, and each of the final steps.
	RecoveryTimeout time.Duration
	// LostNodeCount is the number of endpoints that need not answer at the end.
	LostNodeCount int
}

// Validate returns an error that names the first invalid option. It ignores the connection's options.
func (o Options) Validate() error {
	const maxRate, maxArrivalCount, maxParameterCount = 100_000, 20_000_000, 1 << 24
	switch arrivalCount := o.Rate * o.Duration.Seconds(); {
	case !(o.Rate > 0 && o.Rate <= maxRate):
		return fmt.Errorf("rate is %g, expected above 0 and at most %d", o.Rate, maxRate)
	case arrivalCount < 1 || arrivalCount > maxArrivalCount:
		return fmt.Errorf("rate times duration is %g check-ins, expected 1 to %d", arrivalCount, maxArrivalCount)
	case o.ParameterCount < 2 || o.ParameterCount > maxParameterCount:
		return fmt.Errorf("parameter count is %d, expected 2 to %d", o.ParameterCount, maxParameterCount)
	case o.SignatureSize < 1 || o.SignatureSize > maxParameterCount:
		return fmt.Errorf("signature size is %d, expected 1 to %d", o.SignatureSize, maxParameterCount)
	case o.Encoding != api.EncodingF32 && o.Encoding != api.EncodingI8 && o.Encoding != api.EncodingPacked:
		return fmt.Errorf("encoding is %q, expected %s, %s or %s", o.Encoding, api.EncodingF32, api.EncodingI8, api.EncodingPacked)
	case o.OperationInterval < 0 || o.RecoveryTimeout <= 0 || o.LostNodeCount < 0:
		return fmt.Errorf("operation interval %v, recovery timeout %v or lost node count %d is out of range",
			o.OperationInterval, o.RecoveryTimeout, o.LostNodeCount)
	}
	return nil
}

// Run is a load in progress, with its history.
type Run struct {
	options   Options
	workload  *workload
	taskID    string
	startTime time.Time

	runContext          context.Context
	cancelRun, stopLoad context.CancelFunc
	loadDone            chan struct{}
	observers, attempts sync.WaitGroup

	logicalClock atomic.Uint64
	markCount    atomic.Int64
	endpoints    []endpointState
	// latestGroups holds the group of each community's last check-in.
	latestGroups [communityCount]atomic.Uint64
	// modelDigests maps the URL of each evaluated model to the digest of its body.
	modelDigests sync.Map

	mutex          sync.Mutex // Guards the fields below.
	history        History
	latestModels   groupModels
	maxReadVersion uint64
	timeline       timeline
}

// Start creates the task and starts the load. The caller injects its faults, ends them, and calls Finish.
func Start(ctx context.Context, options Options) (*Run, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.LostNodeCount >= len(options.Endpoints) {
		return nil, fmt.Errorf("lost node count %d is not below the endpoint count %d", options.LostNodeCount, len(options.Endpoints))
	}
	r := &Run{
		options:   options,
		workload:  newWorkload(options),
		startTime: time.Now(),
		loadDone:  make(chan struct{}),
		endpoints: make([]endpointState, len(options.Endpoints)),
		history: History{
			IsPrivate: options.PrivacyWindowSeconds > 0, OmitsAudit: options.OmitsAudit,
			RequestedChecks: map[string]bool{
				CheckInvitations: options.AskingShare > 0, CheckResumptions: options.InterruptedShare > 0,
				CheckErasures: options.ErasureInterval > 0, CheckRollbacks: options.RollbackInterval > 0,
			},
			Refusals: map[Refusal]int{}, LossReports: map[uint64][]groupEpoch{},
		},
	}
	if err := errors.Join(r.issueTokens(), r.createTask(ctx)); err != nil {
		return nil, err
	}
	r.startTime, r.timeline = time.Now(), timeline{}
	r.runContext, r.cancelRun = context.WithCancel(ctx)
	loadContext, stopLoad := context.WithCancel(r.runContext)
	r.stopLoad = stopLoad
	r.startObservers(loadContext)
	go func() {
		r.generateLoad(loadContext)
		close(r.loadDone)
	}()
	return r, nil
}

func (r *Run) issueTokens() (err error) {
	for index := range r.workload.clients {
		client, issueToken := &r.workload.clients[index], r.options.IssueClientToken
		if r.history.IsPrivate && index%cohortStride == 0 {
			client.token, issueToken = unsignedCohortToken, r.options.IssueCohortToken
		}
		if issueToken == nil {
			continue
		}
		if client.token, err = issueToken(client.id); err != nil {
			return fmt.Errorf("issue a client token: %w", err)
		}
	}
	return nil
}

func (r *Run) createTask(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	var rejection error
	path := fmt.Sprintf("/v1/task?%s=%t", api.WithAudit, !r.options.OmitsAudit)
	err := syncutil.RepeatUntilSuccess(ctx, stepRetryDelay, func() error {
		endpointIndex := r.chooseReadyEndpoint()
		_, err := r.sendRequest(ctx, endpointIndex, request{
			kind: RequestAdmin, method: http.MethodPut, path: path, body: r.workload.encodeTask(r.options.PrivacyWindowSeconds),
		})
		if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Status < http.StatusInternalServerError {
			rejection = err
			return nil
		}
		if err != nil {
			return err
		}
		status, err := r.readStatus(ctx, endpointIndex)
		if r.taskID = status.TaskID; status.AcceptedUpdateCount > 0 {
			rejection = fmt.Errorf("the task has already accepted %d updates, expected none", status.AcceptedUpdateCount)
			return nil
		}
		if err == nil {
			_, err = r.readAllModels(ctx, endpointIndex)
		}
		return err
	})
	if err = errors.Join(err, rejection); err != nil {
		return fmt.Errorf("create the verification task: %w", err)
	}
	var probes sync.WaitGroup
	for endpointIndex := range r.options.Endpoints {
		probes.Go(func() { r.probeReadiness(ctx, endpointIndex) })
	}
	probes.Wait()
	return nil
}

// Finish stops the load, waits for the pending updates, reads the final state and checks the history.
func (r *Run) Finish() *Report {
	loadDuration := time.Since(r.startTime)
	r.stopLoad()
	r.observers.Wait()
	r.runFinalStep("acknowledge the pending updates", func(ctx context.Context) error {
		select {
		case <-r.loadDone:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if r.options.ErasureInterval > 0 {
		r.runFinalStep("erase a client", r.eraseRecentClient)
	}
	if r.options.RollbackInterval > 0 {
		r.runFinalStep("roll a group back", r.ensureRollback)
	}
	r.runFinalStep("publish the accepted updates", r.publishEpoch)
	r.runFinalStep("read the models", func(ctx context.Context) (err error) {
		r.history.FinalModels, err = r.readAllModels(ctx, r.chooseReadyEndpoint())
		return err
	})
	finalStatuses := make([]*api.Status, len(r.options.Endpoints))
	r.runFinalStep("read from every node", func(ctx context.Context) error { return r.readFinalStatuses(ctx, finalStatuses) })
	if len(r.history.RecoveryFailures) == 0 {
		r.runFinalStep("follow a redirect", r.readEndedGroup)
		r.runFinalStep("read two nodes at one log index", r.readStateHashes)
	}
	r.cancelRun()
	<-r.loadDone
	r.attempts.Wait()
	for _, status := range finalStatuses {
		if status != nil {
			r.history.FinalStatuses = append(r.history.FinalStatuses, *status)
		}
	}
	return r.buildReport(loadDuration)
}

func (r *Run) publishEpoch(ctx context.Context) error {
	_, err := r.sendJSON(ctx, r.chooseReadyEndpoint(), "/v1/flush", api.FlushRequest{}, &api.FlushReply{})
	return err
}

func (r *Run) runFinalStep(description string, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.runContext, r.options.RecoveryTimeout)
	defer cancel()
	if err := syncutil.RepeatUntilSuccess(ctx, stepRetryDelay, func() error { return step(ctx) }); err != nil {
		r.recordHistory(func(history *History) {
			history.RecoveryFailures = append(history.RecoveryFailures,
				fmt.Sprintf("%s within %v: %v", description, r.options.RecoveryTimeout, err))
		})
	}
}

// readFinalStatuses fills the missing statuses from the nodes that serve a model and the events.
func (r *Run) readFinalStatuses(ctx context.Context, statuses []*api.Status) error {
	failures, kind := make(chan error, len(statuses)), ModelWorking
	if r.options.OmitsAudit {
		kind = ModelCandidate
	}
	var readers sync.WaitGroup
	for endpointIndex, known := range statuses {
		if known != nil {
			continue
		}
		readers.Go(func() {
			_, _, modelErr := r.readModel(ctx, endpointIndex, r.chooseKnownGroup(), kind)
			eventsErr := r.readEvents(ctx, endpointIndex)
			status, statusErr := r.readStatus(ctx, endpointIndex)
			if err := cmp.Or(modelErr, eventsErr, statusErr); err != nil {
				failures <- fmt.Errorf("%s in state %q: %w", r.options.Endpoints[endpointIndex], status.State, err)
				return
			}
			statuses[endpointIndex] = &status
		})
	}
	readers.Wait()
	if len(failures) > r.options.LostNodeCount {
		return fmt.Errorf("%d nodes fail, among them %w", len(failures), <-failures)
	}
	return nil
}

// readEndedGroup requests the last group that was merged or retired, if there is one.
func (r *Run) readEndedGroup(ctx context.Context) error {
	for _, event := range slices.Backward(r.history.Events) {
		if event.Successor != 0 {
			_, _, err := r.readModel(ctx, r.chooseReadyEndpoint(), event.Group, ModelServed)
			return err
		}
	}
	return nil
}

// readStateHashes reads the status of all nodes at once. It fails if several answer, each at another log index.
func (r *Run) readStateHashes(ctx context.Context) error {
	indexes := make([]uint64, len(r.endpoints))
	var readers sync.WaitGroup
	for endpointIndex := range indexes {
		readers.Go(func() {
			status, _ := r.readStatus(ctx, endpointIndex)
			indexes[endpointIndex] = status.AppliedIndex
		})
	}
	readers.Wait()
	indexes = slices.DeleteFunc(indexes, func(index uint64) bool { return index == 0 })
	if len(indexes) > 1 && len(slices.Compact(slices.Sorted(slices.Values(indexes)))) == len(indexes) {
		return fmt.Errorf("the applied indexes are %v", indexes)
	}
	return nil
}

func (r *Run) recordHistory(modify func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	modify(&r.history)
}

func (r *Run) recordRead(read Read) {
	r.recordHistory(func(history *History) {
		history.Reads, r.maxReadVersion = append(history.Reads, read), max(r.maxReadVersion, read.Version)
	})
}
