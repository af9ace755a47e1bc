// Package server is the HTTP interface of a node: routing, authentication, admission and problem documents.
// It holds no replicated state. api/openapi.yaml describes the endpoints.
//
// A request passes these layers, in this order:
//
//  1. handshake_queue.go starts a TLS handshake only while the processors are not saturated.
//  2. metered_connection.go lies between TLS and net/http. Until a request on the connection has authenticated, it
//     reserves the memory that net/http will hold for the input (memory_estimate.go) from one shared budget
//     (anonymous_budget.go). A limit on connections would not do: one HTTP/2 connection can hold 250 streams of headers.
//     It also replaces the refusals that net/http writes without a handler (protocol_refusal.go).
//  3. connections.go bounds the open connections, and anonymous.go the replies that callers without a token leave unread.
//  4. routes.go selects the task and the route. pipeline.go sheds load, authorizes the caller (authorization.go)
//     and applies its limits (clientlimit.go).
//  5. The route's handler reads the body (body.go) and calls the Coordinator. It returns an error instead of writing one.
//  6. refusal.go turns that error into a problem document, and request_log.go logs it.
//
// A new endpoint needs a row in routes.go, a handler, and an entry in api/openapi.yaml.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/spool"
)

const (
	headerTimeout = 10 * time.Second
	// idleTimeout exceeds the usual 60 s of a load balancer, which must be the side that closes.
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
	// maxFrameBytes bounds the buffer that an HTTP/2 connection allocates on a frame header alone.
	maxFrameBytes = 64 << 10
	// connectionWindowBytes lets a load balancer multiplex about 20 uploads of 200 KB on one connection.
	connectionWindowBytes = 4<<20 - 1
)

// TaskSet is the replicated service behind the endpoints.
// A refusal is an *api.Problem; any other error means that the outcome is unknown.
type TaskSet interface {
	// UseTask calls use with the coordinator of a task, and a context that also ends when the task is deleted.
	UseTask(ctx context.Context, name string, use func(context.Context, Coordinator) error) error
	// ShedCheckIn runs before authentication.
	ShedCheckIn(name string) error
	CheckReady() error
	// IsJoining is true until a node with a new disk votes.
	IsJoining() bool
	// ProbeMembers sets the UnavailableReason of each of members that does not vote and serve.
	ProbeMembers(ctx context.Context, members []api.Member)

	ListTasks(ctx context.Context) (api.TaskList, error)
	ListClientTasks(ctx context.Context, clientID string, attributes url.Values) (api.ClientTaskList, error)
	CreateTask(ctx context.Context, name string, body []byte, options ...api.CreateOption) (created api.Task, isNew bool, err error)
	CreateSuccessor(ctx context.Context, name, predecessorName string, body []byte, options ...api.CreateOption) (created api.Task, isNew bool, err error)
	RestoreTask(ctx context.Context, name string, reader io.Reader) (api.Event, error)
	ReplaceTask(ctx context.Context, name string, reader io.Reader) (api.Event, error)
	DeleteTask(ctx context.Context, name string) error
	// These two apply to every task.
	SetClientBlocked(ctx context.Context, clientID string, blocked bool) error
	EraseClient(ctx context.Context, clientID string) error
}

// Coordinator is the part of a TaskSet that serves one task.
type Coordinator interface {
	GetTask(ctx context.Context) (api.Task, error)
	GetReference(ctx context.Context, form api.ReferenceForm) (api.Model, error)
	GetGraph(ctx context.Context) (api.Model, error)
	// AddFrozenTensors completes the body of a model, which holds only trainable tensors.
	AddFrozenTensors(ctx context.Context, body []byte) (parts [][]byte, err error)

	GetSpool() *spool.Spool
	// AdmitCheckIn and AdmitUpload run before the body is read.
	AdmitCheckIn(ctx context.Context, clientID string) (maxBodyBytes int64, err error)
	AdmitUpload(ctx context.Context, clientID string, sequence uint64) (maxBodyBytes int64, err error)
	CheckIn(ctx context.Context, request api.CheckInRequest) (api.CheckInReply, error)
	Upload(ctx context.Context, request api.UploadRequest) (api.Receipt, error)
	FindReceipt(ctx context.Context, request api.UploadRequest) (*api.Receipt, error)
	ReportEvaluation(ctx context.Context, clientID string, report api.EvaluationReport) error
	ReportMetrics(ctx context.Context, clientID string, report api.MetricsReport) error
	GetLatestReceipt(ctx context.Context, clientID string) (api.Receipt, error)

	// These three set Model.Group to the final successor if group was merged or retired.
	GetGroupModel(ctx context.Context, group uint64, encoding api.Encoding) (api.Model, error)
	GetWorkingModel(ctx context.Context, group uint64) (api.Model, error)
	GetPublicModel(ctx context.Context, group uint64, encoding api.Encoding) (api.Model, error)
	GetCandidateModel(ctx context.Context, group uint64) (api.Model, error)
	// GetNamedModel returns only a Location if the client must get the model without a base.
	GetNamedModel(ctx context.Context, name, baseName string) (api.Model, error)

	ListGroups(ctx context.Context) (api.GroupList, error)
	SearchGroups(ctx context.Context, text string) (api.GroupMatchList, error)
	GetGroupHistory(ctx context.Context, group uint64) (api.GroupHistory, error)
	RecordPublication(ctx context.Context, group uint64, head api.Head) error
	ListEvents(ctx context.Context, query api.EventQuery) (api.EventList, error)
	GetStatus() api.Status
	GetClientStatus(ctx context.Context, clientID string) (api.ClientStatus, error)
	GetSettings(ctx context.Context) (api.Settings, error)
	Operate(ctx context.Context, operation api.Operation) (api.Event, error)
	Flush(ctx context.Context, request api.FlushRequest) (api.FlushReply, error)

	AddMember(ctx context.Context, member api.Member) error
	ReplaceMember(ctx context.Context, member api.Member) error
	RemoveMember(ctx context.Context, nodeID uint64) error
	RemoveLostMember(ctx context.Context, nodeID uint64) error
	WriteIncrementalBackup(ctx context.Context, knownDigests []blob.Digest, writer io.Writer) error
	RecordVerifiedBackup(ctx context.Context, verified api.VerifiedBackup) error
}

// Options configure a Server.
type Options struct {
	// Verifier is nil if requests need no token.
	Verifier *auth.Verifier
	// TLS is nil for plain text.
	TLS    *tls.Config
	Limits config.Limits
	// MaxSocketCount bounds the sum of the served connections and of those that wait for their TLS handshake.
	// The default is twice Limits.MaxConnections.
	MaxSocketCount  int
	EnableProfiling bool
	Logger          *slog.Logger
	// Registry receives the server's metrics, and is served at /metrics.
	Registry *prometheus.Registry
	// RecordReplyBytes, if set, receives the size of each reply's body.
	RecordReplyBytes func(byteCount int)

	// isBusy replaces areProcessorsBusy in tests.
	isBusy func() bool
}

// Server serves the API over HTTP/1.1 and HTTP/2.
type Server struct {
	// tasks may be read only once hasTasks is true.
	tasks              TaskSet
	hasTasks           atomic.Bool
	options            Options
	http               *http.Server
	mux                *http.ServeMux
	metrics            *metrics
	connections        *connectionTable
	clients            *clientLimiter
	retryDelay         retryDelay
	anonymous          anonymousReplies
	anonymousMemory    *anonymousBudget
	operatorMemory     *semaphore.Weighted
	backupBodies       *semaphore.Weighted
	crossOrigin        http.CrossOriginProtection
	problemLogLimiters map[api.Code]*rate.Limiter
}

// New returns a Server for tasks. options.Limits must be valid. If tasks is nil, the Server is unavailable until SetTasks.
func New(tasks TaskSet, options Options) (*Server, error) {
	if options.isBusy == nil {
		options.isBusy = areProcessorsBusy
	}
	options.MaxSocketCount = cmp.Or(options.MaxSocketCount, 2*options.Limits.MaxConnections)
	s := &Server{
		tasks:              tasks,
		options:            options,
		mux:                http.NewServeMux(),
		anonymousMemory:    newAnonymousBudget(),
		operatorMemory:     semaphore.NewWeighted(2 * task.MaxTaskBytes),
		backupBodies:       semaphore.NewWeighted(maxBackupBodyCount),
		problemLogLimiters: newProblemLogLimiters(),
	}
	s.hasTasks.Store(tasks != nil)
	var err error
	if s.connections, err = newConnectionTable(options.Limits.MaxConnections); err != nil {
		return nil, err
	}
	if s.clients, err = newClientLimiter(options.Limits); err != nil {
		return nil, err
	}
	s.metrics = newMetrics(options.Registry, s.connections)
	for _, r := range append(s.listAPIRoutes(), s.listOtherRoutes()...) {
		s.mux.Handle(r.pattern, s.newHandler(r))
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // A meteredConnection hides its TLS layer.
	s.http = &http.Server{
		Handler:   meterRequests(s.newRouter()),
		Protocols: &protocols,
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerConnection: connectionWindowBytes, WriteByteTimeout: idleTimeout,
		},
		ReadHeaderTimeout: headerTimeout,
		// ReadTimeout covers a body that no handler reads; the handlers extend it for the others.
		ReadTimeout:    options.Limits.TransferTimeout.Duration,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ConnContext:    s.connections.addConnection,
		ConnState:      s.connections.observeState,
		// A meteredConnection takes a reply without a call of Handler for a refusal.
		DisableGeneralOptionsHandler: true,
		// Anyone can cause these messages, mostly failed handshakes.
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	return s, nil
}

// SetTasks may be called once, if New got no tasks.
func (s *Server) SetTasks(tasks TaskSet) {
	s.tasks = tasks
	s.hasTasks.Store(true)
}

// Serve accepts connections from listener. It returns nil after Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	tcpListener, isTCP := listener.(*net.TCPListener)
	if s.options.TLS == nil || !isTCP {
		return s.serveListener(listener)
	}
	source, err := newTCPSource(tcpListener)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	getMaxLength := func() int { return max(1, s.options.MaxSocketCount-s.connections.open.Len()) }
	return s.serveListener(newHandshakeQueue(source, getMaxLength, s.options.isBusy, func() {
		s.metrics.shedHandshakes.Inc()
		s.retryDelay.recordRefusal()
	}))
}

func (s *Server) serveListener(listener net.Listener) error {
	listener = meteredListener{Listener: listener, options: &s.options, budget: s.anonymousMemory}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// StopAccepting closes the listener and the idle connections. The others close after their requests in progress.
// It waits for them until ctx ends.
func (s *Server) StopAccepting(ctx context.Context) {
	_ = s.http.Shutdown(ctx) // The error says only that requests are in progress.
}

// Shutdown stops accepting, lets requests finish until ctx ends, and then closes their connections.
func (s *Server) Shutdown(ctx context.Context) error {
	if s.http.Shutdown(ctx) == nil {
		return nil
	}
	return s.http.Close()
}
