package simulate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// outageTimeout is how long a replay waits for a cluster that has lost its quorum.
const outageTimeout = 10 * time.Minute

const retryLogInterval = 10 * time.Second

// ClusterBackend is a Backend that reaches a real cluster through the public Go client.
type ClusterBackend struct {
	workload *workload.Workload
	admin    *client.Admin
	cluster  *client.Cluster
	clients  []*client.Client
	// lastSequences holds the sequence number of each client's last update.
	lastSequences []uint64
	// askSeconds holds the simulated time of each client's last ask, which is its library's clock.
	askSeconds []float64
	// getProbeClients return a second handle of each client, for CheckIn.IsProbe.
	getProbeClients []func() (*client.Client, error)
	// flattened maps the first element of each shared model of the current epoch to its func() []float32.
	flattened sync.Map
	// flushes map versions to simulated time. The cluster's task time also counts wall time.
	flushes []flush
}

type flush struct {
	version   uint64
	atSeconds float64
}

// ClusterOptions select a cluster and the wire encoding.
type ClusterOptions struct {
	Endpoints   []string
	Credentials auth.Credentials
	// Encoding is empty for the client library's default.
	Encoding api.Encoding
	// Predecessor, if set, names the task whose groups the new one inherits.
	Predecessor string
	// GetLocale, if set, returns the locale hint of a client.
	GetLocale func(client int) string
	// RetryLog, if set, gets the cause of a failed attempt, at most once in each retryLogInterval.
	RetryLog io.Writer
	// Privacy, if set, makes the task differentially private. IsCohortMember, if set, requires Credentials.Signer.
	Privacy        *api.PrivacyOptions
	IsCohortMember func(client int) bool
}

// ConnectCluster creates w's task in a cluster, which must have no task or the same one.
func ConnectCluster(ctx context.Context, w *workload.Workload, options ClusterOptions) (*ClusterBackend, error) {
	clientOptions := client.Options{
		Endpoints: options.Endpoints, RootCAs: options.Credentials.RootCAs, Encoding: options.Encoding, ShareModels: true,
	}
	if options.RetryLog != nil {
		limiter := rate.Sometimes{Interval: retryLogInterval}
		clientOptions.OnRetry = func(_ context.Context, endpoint string, err error) {
			limiter.Do(func() { fmt.Fprintf(options.RetryLog, "Retrying a request to %s: %v\n", endpoint, err) })
		}
	}
	admin, err := client.NewAdmin(clientOptions, options.Credentials.AdminToken)
	if err != nil {
		return nil, err
	}
	// The first call has the default timeout, so that a wrong endpoint is reported sooner.
	startVersion, err := createTask(ctx, admin, w, options)
	admin.Close()
	if err != nil {
		return nil, fmt.Errorf("create task: %w", err)
	}
	b := &ClusterBackend{workload: w, flushes: []flush{{version: startVersion}}}
	clientOptions.RetryTimeout, clientOptions.Token = outageTimeout, newTokenFunc(options.Credentials.IssueClientToken, w.Clients[0].ID)
	if b.cluster, err = client.Connect(ctx, clientOptions); err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	if b.admin, err = client.NewAdmin(clientOptions, options.Credentials.AdminToken); err != nil {
		b.cluster.Close()
		return nil, err
	}
	startTime := time.Now()
	b.askSeconds = make([]float64, len(w.Clients))
	for index, c := range w.Clients {
		issueToken := options.Credentials.IssueClientToken
		if options.IsCohortMember != nil && options.IsCohortMember(index) {
			issueToken = options.Credentials.IssueCohortToken
		}
		getTime := func() time.Time { return startTime.Add(time.Duration(b.askSeconds[index] * float64(time.Second))) }
		var locale string
		if options.GetLocale != nil {
			locale = options.GetLocale(index)
		}
		newClient := func() (*client.Client, error) {
			return b.cluster.NewClient(c.ID, client.ClientOptions{Token: newTokenFunc(issueToken, c.ID), Now: getTime, Locale: locale})
		}
		handle, err := newClient()
		if err != nil {
			b.Close()
			return nil, err
		}
		b.clients, b.lastSequences = append(b.clients, handle), append(b.lastSequences, 0)
		b.getProbeClients = append(b.getProbeClients, sync.OnceValues(newClient))
	}
	return b, nil
}

// createTask returns a version that includes every update from before the replay.
func createTask(ctx context.Context, admin *client.Admin, w *workload.Workload, options ClusterOptions) (version uint64, err error) {
	body, err := encodeTask(w, options.Privacy)
	if err != nil {
		return 0, err
	}
	if options.Predecessor == "" {
		_, err = admin.CreateTask(ctx, body)
	} else {
		_, err = admin.CreateSuccessor(ctx, body, options.Predecessor)
	}
	if err != nil {
		return 0, err
	}
	reply, err := admin.Flush(ctx, api.FlushRequest{})
	return reply.Version, err
}

func newTokenFunc(issueToken func(clientID string) (string, error), clientID string) client.TokenFunc {
	getToken := sync.OnceValues(func() (string, error) { return issueToken(clientID) })
	return func(context.Context) (string, error) { return getToken() }
}

// Close closes the connections.
func (b *ClusterBackend) Close() {
	b.cluster.Close()
	b.admin.Close()
}

// Ask implements Pacer.
func (b *ClusterBackend) Ask(ctx context.Context, checkIn CheckIn) (Answer, error) {
	b.askSeconds[checkIn.Client] = checkIn.AtSeconds
	answer, err := b.clients[checkIn.Client].Ask(ctx, b.adaptLossFunction(checkIn.Evaluate))
	return Answer{answer.Group, answer.Deferral, answer.NextUploadDelay.Seconds(), answer.IsRefreshRequired}, err
}

// CheckIn implements Backend. The client library applies the device rule.
func (b *ClusterBackend) CheckIn(ctx context.Context, checkIn CheckIn) (reply Assignment, err error) {
	handle, evaluate := b.clients[checkIn.Client], b.adaptLossFunction(checkIn.Evaluate)
	if checkIn.IsProbe {
		if handle, err = b.getProbeClients[checkIn.Client](); err != nil {
			return Assignment{}, err
		}
	}
	var assignment *client.Assignment
	var decision client.Decision
	if checkIn.ComputeLoss == nil {
		assignment, err = handle.CheckInAndEvaluate(ctx, checkIn.Signature, evaluate)
	} else {
		assignment, decision, err = handle.CheckInAndDecide(ctx, checkIn.Signature, b.adaptLossFunction(checkIn.ComputeLoss), evaluate)
	}
	if err != nil {
		return Assignment{}, err
	}
	reply = Assignment{
		Group: assignment.Group, Parameters: b.flattenParameters(assignment.Parameters),
		TrainingParameters: b.flattenParameters(assignment.TrainingParameters), Ticket: assignment,
	}
	if decision.Best != nil {
		reply.Deployed = b.flattenParameters(decision.Best)
	}
	return reply, nil
}

// adaptLossFunction returns nil if computeLoss is nil.
func (b *ClusterBackend) adaptLossFunction(computeLoss func([]float32) float32) client.EvaluateFunc {
	if computeLoss == nil {
		return nil
	}
	return func(parameters client.Parameters) (float32, error) {
		return computeLoss(b.flattenParameters(parameters)), nil
	}
}

func (b *ClusterBackend) flattenParameters(parameters client.Parameters) []float32 {
	flatten, _ := b.flattened.LoadOrStore(&parameters[b.workload.Tensors[0].Name][0], sync.OnceValue(func() []float32 {
		values := make([]float32, 0, len(b.workload.InitialParameters))
		for _, t := range b.workload.Tensors {
			values = append(values, parameters[t.Name]...)
		}
		return values
	}))
	return flatten.(func() []float32)()
}

// Upload implements Backend.
func (b *ClusterBackend) Upload(ctx context.Context, upload Upload) error {
	// The sessions of a client can overlap, and their check-ins then have the same sequence number.
	assignment := upload.Ticket.(*client.Assignment)
	assignment.Sequence = max(assignment.Sequence, b.lastSequences[upload.Client]+1)
	b.lastSequences[upload.Client] = assignment.Sequence
	_, err := b.clients[upload.Client].Upload(ctx, assignment, client.Update{
		Delta: nameParameters(b.workload.Tensors, upload.Delta), Signature: upload.Signature,
		ExampleCount: upload.ExampleCount, ServedLoss: upload.ServedLoss, LocalLoss: upload.LocalLoss,
	})
	return err
}

// Flush implements Backend.
func (b *ClusterBackend) Flush(ctx context.Context, advanceSeconds float64) error {
	b.flattened.Clear()
	reply, err := b.admin.Flush(ctx, api.FlushRequest{AdvanceSeconds: advanceSeconds})
	if err == nil {
		b.flushes = append(b.flushes, flush{reply.Version, b.flushes[len(b.flushes)-1].atSeconds + advanceSeconds})
	}
	return err
}

// Operate implements Operator.
func (b *ClusterBackend) Operate(ctx context.Context, operation api.Operation) (api.Event, error) {
	return b.admin.Operate(ctx, operation)
}

// ListGroups implements Backend.
func (b *ClusterBackend) ListGroups(ctx context.Context) (api.GroupList, error) {
	return b.admin.ListGroups(ctx)
}

// ListEvents implements Backend. It returns the events of this replay, with their simulated times.
func (b *ClusterBackend) ListEvents(ctx context.Context) ([]api.Event, error) {
	events, err := b.admin.ListEvents(ctx, 0)
	events = slices.DeleteFunc(events, func(event api.Event) bool { return event.Version <= b.flushes[0].version })
	for i, event := range events {
		index, _ := slices.BinarySearchFunc(b.flushes, event.Version, func(f flush, version uint64) int {
			return cmp.Compare(f.version, version)
		})
		events[i].TaskTimeSeconds = b.flushes[min(index, len(b.flushes)-1)].atSeconds
	}
	return events, err
}

// GetStatus returns the status of one node.
func (b *ClusterBackend) GetStatus(ctx context.Context) (api.Status, error) {
	return b.admin.GetStatus(ctx)
}
