// Package transport carries calls and one-way messages between the nodes of a
// cluster, and detects unreachable peers.
//
// A node dials each peer on one control connection, on up to bulkLaneCount bulk
// connections and on as many background connections. So consensus traffic never
// queues behind payloads, nor payloads behind an epoch's transfers. Requests
// travel on the dialer's connections, and replies return on the same one.
// A failed call may or may not have been handled. Only a call of a repeatable method is sent again.
package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

const (
	warningInterval = 10 * time.Second
	// DefaultElectionTimeout is the default of Options.ElectionTimeout.
	DefaultElectionTimeout = 600 * time.Millisecond
)

// ErrUnreachable is wrapped by the error of a call to an unknown or unreachable
// node, and of a call whose connection failed.
var ErrUnreachable = errors.New("peer is unreachable")

// RemoteError is the error that another node's handler returned. Only its text is transmitted.
type RemoteError struct {
	NodeID  uint64
	Method  string
	Message string
}

func (e *RemoteError) Error() string {
	return fmt.Sprintf("%s on node %d: %s", e.Method, e.NodeID, e.Message)
}

// Options configures a Transport.
type Options struct {
	ClusterID     string
	NodeID        uint64
	ListenAddress string
	// Network defaults to TCP.
	Network Network
	// TLS is used in both directions; nil means plaintext. Every node's
	// certificate must carry the name FormatServerName(nodeID).
	TLS *tls.Config
	// ElectionTimeout is the minimum silence of a leader before an election. Every timeout between peers is a multiple of it.
	ElectionTimeout time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Method identifies a handler. A method whose request or reply can exceed a few
// hundred KiB should be Bulk.
type Method struct {
	Name string
	Bulk bool
	// Background calls are large, and no client waits for them. They have their own connections, and are paced.
	Background bool
	// HasLargeReply lets the reply exceed MaxBodyBytes. It is for a method whose reply grows with the model or the load.
	HasLargeReply bool
	// IsRepeatable sends a call again if its connection fails, unless the peer is down. The handler must be idempotent.
	IsRepeatable bool
}

// Handler serves one call in its own goroutine. It owns request, and may keep
// it or pass it to bufferpool.Put. ctx ends when the caller cancels, the
// connection fails or the handler returns. The transport reads reply later, so nothing may modify or recycle it.
type Handler func(ctx context.Context, from uint64, request []byte) (reply []byte, err error)

// Transport is one node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	*endpoint
	// scope is nil unless NewScope returned the Transport.
	scope *scope
}

// endpoint is what a Transport shares with its scopes.
type endpoint struct {
	options      Options
	tickInterval time.Duration
	// processKey is the secret from which the nonces are derived.
	processKey     string
	metrics        metrics
	pacer          *pacer
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	warningLimiter rate.Sometimes

	// load measures the sent bytes that a client waits for.
	load          RateMeter
	requests      requestMeter
	flushInterval atomic.Int64 // a time.Duration
	startTime     time.Time
	probingEnd    atomic.Int64 // a time.Duration since startTime
	wakeUps       wakeUpMeter
	report        atomic.Pointer[LatencyReport]

	controlHandlerBytes, bulkHandlerBytes *semaphore.Weighted
	// The keys are method names.
	callHandlers, messageHandlers sync.Map
	// peers is replaced under mutex, never modified.
	peers atomic.Pointer[map[uint64]*peer]

	// mutex orders Start, SetPeers and the start of goroutines against Close.
	mutex    sync.Mutex
	listener net.Listener
}

// New returns a Transport that does not listen yet. Register the handlers, then call Start.
func New(options Options) (*Transport, error) {
	if options.NodeID == 0 {
		return nil, errors.New("transport: node ID must be at least 1")
	}
	if size := len(options.ClusterID); size == 0 || size > maxClusterIDBytes {
		return nil, fmt.Errorf("transport: cluster ID has %d bytes, expected 1 to %d", size, maxClusterIDBytes)
	}
	options.ElectionTimeout = cmp.Or(options.ElectionTimeout, DefaultElectionTimeout)
	if options.Network == nil {
		options.Network = TCP{}
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.TLS != nil {
		options.TLS = options.TLS.Clone()
		options.TLS.MinVersion = tls.VersionTLS13
		options.TLS.ClientAuth = tls.RequireAndVerifyClientCert
		options.TLS.DynamicRecordSizingDisabled = true
		if options.TLS.ClientCAs == nil {
			options.TLS.ClientCAs = options.TLS.RootCAs // Never fall back to the system's roots for one direction only.
		}
	}
	t := &Transport{endpoint: &endpoint{
		options:             options,
		tickInterval:        options.ElectionTimeout / ticksPerElectionTimeout,
		startTime:           time.Now(),
		processKey:          rand.Text(),
		pacer:               newPacer(),
		warningLimiter:      rate.Sometimes{Interval: warningInterval},
		controlHandlerBytes: semaphore.NewWeighted(maxHandlerBytes),
		bulkHandlerBytes:    semaphore.NewWeighted(maxHandlerBytes),
	}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.peers.Store(&map[uint64]*peer{})
	t.SetLatencyReport(LatencyReport{})
	t.metrics = newMetrics(t)
	return t, nil
}

// GetElectionTimeout returns Options.ElectionTimeout, or its default.
func (t *Transport) GetElectionTimeout() time.Duration { return t.options.ElectionTimeout }

// ScaleTimeout converts a timeout that suits DefaultElectionTimeout to the configured one.
func (t *Transport) ScaleTimeout(timeout time.Duration) time.Duration {
	return time.Duration(float64(timeout) * (float64(t.options.ElectionTimeout) / float64(DefaultElectionTimeout)))
}

// Start listens for peers and starts to dial them.
func (t *Transport) Start() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.listener != nil || t.ctx.Err() != nil {
		return errors.New("transport: already started or closed")
	}
	listener, err := t.options.Network.Listen(t.options.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers on %s: %w", t.options.ListenAddress, err)
	}
	t.listener = listener
	t.goroutines.Go(func() { t.acceptConnections(listener) })
	for _, p := range *t.peers.Load() {
		t.goroutines.Go(p.monitorLiveness)
	}
	return nil
}

// Close fails the pending calls, cancels the handlers and waits for them to return.
// Closing a scope affects only its handlers.
func (t *Transport) Close() error {
	if t.scope != nil {
		t.scope.close(&t.callHandlers)
		return nil
	}
	t.mutex.Lock()
	var err error
	wasOpen := t.ctx.Err() == nil
	t.cancel()
	if wasOpen && t.listener != nil {
		err = t.listener.Close()
	}
	t.mutex.Unlock()
	t.goroutines.Wait()
	return err
}

// startGoroutine runs task unless the transport is closed.
func (t *Transport) startGoroutine(task func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(task)
	return true
}

// SetPeers replaces the set of nodes that can be called and may call; this node's own entry is ignored.
func (t *Transport) SetPeers(addresses map[uint64]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := *t.peers.Load()
	next := make(map[uint64]*peer, len(addresses))
	for id, p := range previous {
		if addresses[id] == p.address {
			next[id] = p
		} else {
			p.remove()
		}
	}
	for id, address := range addresses {
		if id == t.options.NodeID || next[id] != nil {
			continue
		}
		next[id] = t.newPeer(id, address)
		if t.listener != nil && t.ctx.Err() == nil {
			t.goroutines.Go(next[id].monitorLiveness)
		}
	}
	t.peers.Store(&next)
}

func (t *Transport) getPeer(id uint64) *peer {
	return (*t.peers.Load())[id]
}

// IsReachable reports whether node to has answered within unreachableTicks, by default a second. It is
// true for this node.
func (t *Transport) IsReachable(to uint64) bool {
	p := t.getPeer(to)
	return to == t.options.NodeID || p != nil && p.hasState(peerUp)
}

// Handle registers the handler for calls of m. It panics if m already has one.
func (t *Transport) Handle(m Method, handler Handler) {
	registerHandler(&t.callHandlers, t.scope.qualifyMethod(m), t.scope.bindHandler(handler))
}

// HandleMessage registers the handler for one-way messages of m. It runs in the
// connection's read loop, so it must not block. It may keep message.
func (t *Transport) HandleMessage(m Method, handler func(from uint64, message []byte)) {
	registerHandler(&t.messageHandlers, m, handler)
}

func registerHandler(handlers *sync.Map, m Method, handler any) {
	if _, exists := handlers.LoadOrStore(m.Name, handler); exists || len(m.Name) > maxMethodBytes {
		panic(fmt.Sprintf("transport: method name %q is registered twice or exceeds %d bytes", m.Name, maxMethodBytes))
	}
}

func (t *Transport) invokeHandler(ctx context.Context, from uint64, method string, request []byte) ([]byte, error) {
	handler, ok := t.callHandlers.Load(method)
	if !ok {
		return nil, fmt.Errorf("unknown method %q", method)
	}
	return handler.(Handler)(ctx, from, request)
}

func (t *Transport) deliverMessage(from uint64, method string, message []byte) bool {
	handler, ok := t.messageHandlers.Load(method)
	if ok {
		handler.(func(uint64, []byte))(from, message)
	}
	return ok
}

func (t *Transport) selectLane(to uint64, m Method, ordered bool) *outbound {
	if p := t.getPeer(to); p != nil {
		return p.selectLane(m, ordered)
	}
	return nil
}

// Call sends the concatenation of parts to the handler of m on node to, which
// may be this node, and returns its reply. It fails at once if the peer is known
// to be down. Call does not use parts after it returns.
func (t *Transport) Call(ctx context.Context, to uint64, m Method, parts ...[]byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	unqualified := m
	m = t.scope.qualifyMethod(m)
	if err := checkBodySize(SumLengths(parts)); err != nil {
		return nil, fmt.Errorf("call %s: %w", m.Name, err)
	}
	if to == t.options.NodeID {
		return t.invokeHandler(ctx, to, m.Name, appendParts(bufferpool.Get(SumLengths(parts))[:0], parts))
	}
	for repetitionCount := 0; ; repetitionCount++ {
		lane := t.selectLane(to, m, false)
		if lane == nil {
			return nil, fmt.Errorf("call %s on node %d: %w", m.Name, to, t.describeFailure(to))
		}
		reply, err := lane.callMethod(ctx, m, parts)
		t.metrics.addMethodBytes(unqualified, SumLengths(parts)+len(reply))
		// A saturated link breaks a connection now and then, which must not discard a whole epoch's work.
		// One fault can break every lane, and a lane may notice that only when it is used.
		if !m.IsRepeatable || !errors.Is(err, ErrUnreachable) || repetitionCount == bulkLaneCount {
			return reply, err
		}
	}
}

// Send queues a one-way message without blocking, and returns false if it was
// dropped. Messages arrive in order, except across a connection failure, which
// can also lose them.
func (t *Transport) Send(to uint64, m Method, message []byte) bool {
	if to == t.options.NodeID {
		return t.deliverMessage(to, m.Name, bytes.Clone(message))
	}
	lane := t.selectLane(to, m, true)
	if lane == nil || len(message) > MaxBodyBytes || !lane.tryEnqueueFrame(encodeFrame(kindMessage, 0, m.Name, message)) {
		t.metrics.droppedMessages.Inc()
		return false
	}
	t.metrics.addMethodBytes(m, len(message))
	return true
}

// logRateLimited logs a warning that a remote host can trigger at any rate.
func (t *Transport) logRateLimited(message string, attributes ...any) {
	t.warningLimiter.Do(func() { t.options.Logger.Warn(message, attributes...) })
}
