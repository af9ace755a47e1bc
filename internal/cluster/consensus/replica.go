// Package consensus replicates a state machine with Raft, and recovers a node
// whose disk was lost, damaged or rolled back. docs/recovery.md states which
// faults it tolerates.
//
// A Replica runs a sequence of sessions. A session lasts as long as one open
// store: it ends at Close, at a disk error, or when the disk proves wrong and
// is discarded. In a session, one goroutine, the loop, owns the Raft state and
// never waits for the disk, except to install a snapshot:
//
//	Propose, WaitForRead ──▶ ┌──────┐ ◀──▶ logWriter: fsyncs the log
//	peers' messages ───────▶ │ loop │ ◀──▶ applier:   runs the StateMachine
//	peers ◀── paced flushes ─└──────┘ ◀─── recovery, promotion, audit, snapshots
package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/restart"
	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
)

// reopenInterval is the delay between attempts to open a store on a full disk.
const reopenInterval = time.Second

var (
	// ErrRejected is wrapped by refusals of a request that had no effect.
	ErrRejected = errors.New("rejected")
	// ErrMembershipChanged is the refusal of ProposeInMembership.
	ErrMembershipChanged = errors.New("a node joined, rejoined or was removed during the request; send it again")

	errClosed   = errors.New("replica is closed")
	errRemoved  = errors.New("this node was removed from the cluster")
	errNoAnswer = errors.New("it does not answer polls")
	errDiverged = errors.New("the local state has diverged")
)

var (
	raftMethod     = transport.Method{Name: "consensus.v1.raft"}
	pollMethod     = transport.Method{Name: "consensus.v1.poll"}
	probeMethod    = transport.Method{Name: "consensus.v1.probe"}
	changeMethod   = transport.Method{Name: "consensus.v1.change"}
	snapshotMethod = transport.Method{Name: "consensus.v1.snapshot", Bulk: true}
)

// Replica is one node's copy of the replicated state machine. Its methods are
// safe for concurrent use.
type Replica struct {
	options Options
	metrics *metrics
	timeouts
	// verifiedLast is the end of the log of the latest session that passed its restart check. It belongs to the supervisor.
	verifiedLast *wire.Position

	// openContext ends at Close.
	openContext context.Context
	cancel      context.CancelCauseFunc
	startOnce   sync.Once
	started     chan struct{}
	supervisor  sync.WaitGroup
	failed      chan error

	view    atomic.Pointer[view]
	applied atomic.Pointer[wire.Applied]
}

// Open opens the local store, loads the state machine and registers the
// transport handlers. An empty or damaged directory is not an error: the
// replica then joins the cluster anew after Start.
func Open(options Options) (*Replica, error) {
	if err := options.fillDefaults(); err != nil {
		return nil, err
	}
	r := &Replica{options: options, started: make(chan struct{}), failed: make(chan error, 1)}
	r.timeouts = deriveTimeouts(options.Transport.GetElectionTimeout())
	r.openContext, r.cancel = context.WithCancelCause(context.Background())
	r.view.Store(&view{replaced: make(chan struct{}), leaderlessSince: time.Now()})
	r.metrics = newMetrics(r)
	first, err := r.openSession()
	if isDiskFull(err) {
		r.publishStop(StateRecovering, err)
	} else if err != nil {
		return nil, err
	}
	r.registerHandlers()
	r.supervisor.Go(func() { r.superviseSessions(first) })
	return r, nil
}

type handler[Request, Reply any] = func(ctx context.Context, fromNodeID uint64, request *Request) (*Reply, error)

func (r *Replica) registerHandlers() {
	t := r.options.Transport
	t.HandleMessage(raftMethod, r.receiveEnvelope)
	transport.HandleProto(t, pollMethod, bindHandler(r, func(s *session) handler[wire.PollRequest, wire.PollReply] {
		return s.recovery.handlePoll
	}))
	t.HandleDiscovery(func(ctx context.Context, fromNodeID uint64, _ []byte) ([]byte, error) {
		s, err := r.getSession()
		if err != nil {
			return nil, err
		}
		reply, err := s.recovery.handleDiscovery(ctx, fromNodeID)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(reply)
	})
	transport.HandleProto(t, probeMethod, bindHandler(r, func(s *session) handler[wire.ProbeRequest, wire.ProbeReply] {
		return s.auditor.handleProbe
	}))
	transport.HandleProto(t, changeMethod, bindHandler(r, func(s *session) handler[wire.ChangeRequest, wire.ChangeReply] {
		return s.reconfigurer.handleChange
	}))
	transport.HandleProto(t, snapshotMethod, bindHandler(r, func(s *session) handler[wire.SnapshotChunk, wire.SnapshotReply] {
		return s.snapshotReceiver.handleSnapshotChunk
	}))
}

// bindHandler directs calls to the current session.
func bindHandler[Request, Reply any](r *Replica, selectHandler func(*session) handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, fromNodeID uint64, request *Request) (*Reply, error) {
		s, err := r.getSession()
		if err != nil {
			return nil, err
		}
		return selectHandler(s)(ctx, fromNodeID, request)
	}
}

// Start begins to take part in the cluster. The transport must be started.
func (r *Replica) Start() {
	r.startOnce.Do(func() { close(r.started) })
}

// Close stops every goroutine and closes the store. Pending calls fail.
func (r *Replica) Close() error {
	r.cancel(errClosed)
	r.supervisor.Wait()
	return nil
}

// Failed delivers the error that permanently stopped the replica: an I/O error
// other than a full disk, an error of the state machine, or a diverged state.
func (r *Replica) Failed() <-chan error { return r.failed }

func (r *Replica) getSession() (*session, error) {
	current := r.view.Load()
	if current.session == nil {
		return nil, fmt.Errorf("replica is %s: %w", current.state, current.stopCause)
	}
	return current.session, nil
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// superviseSessions runs s, which may be nil, and then its successors.
func (r *Replica) superviseSessions(s *session) {
	var storeFailed <-chan struct{}
	if s != nil {
		storeFailed = s.store.Failed()
	}
	select {
	case <-r.started:
	case <-r.openContext.Done():
	case <-storeFailed:
		// Pebble repeats the compaction of a damaged table without a pause, until it is closed.
		cause := s.store.GetFailure()
		r.publishStop(StateRecovering, cause)
		s.stop(cause)
		s.store.Close()
		select {
		case <-r.started:
		case <-r.openContext.Done():
		}
		if s = nil; !r.handleSessionEnd(cause) {
			return
		}
	}
	for {
		var err error
		if s == nil {
			s, err = r.openSession()
		}
		if s != nil {
			err = s.runUntilStopped()
			s = nil
		}
		if !r.handleSessionEnd(err) {
			return
		}
	}
}

// handleSessionEnd reports whether to open another session after cause.
func (r *Replica) handleSessionEnd(cause error) bool {
	isDiverged := errors.Is(cause, errDiverged)
	if isDiverged || errors.Is(cause, restart.ErrContradicted) || errors.Is(cause, store.ErrDamaged) {
		r.publishStop(StateRecovering, cause)
		if err := r.discardStore(cause); err != nil {
			cause = errors.Join(cause, err)
		} else if !isDiverged {
			return syncutil.Sleep(r.openContext, r.heartbeatInterval)
		}
	}
	switch {
	case errors.Is(cause, errClosed):
		r.publishStop(StateFailed, cause)
	case errors.Is(cause, errRemoved):
		r.options.Logger.Warn("stopped because this node was removed from the cluster")
		r.publishStop(StateRemoved, cause)
	case isDiskFull(cause) && !isDiverged:
		r.options.Logger.Error("the disk is full; refusing requests until space returns", "error", cause)
		r.publishStop(StateRecovering, cause)
		return syncutil.Sleep(r.openContext, reopenInterval)
	default:
		r.options.Logger.Error("the replica failed", "error", cause)
		r.publishStop(StateFailed, cause)
		r.failed <- cause
	}
	return false
}

// Get returns the value of key in the local applied state, or nil. Call
// WaitForRead first for a linearizable read.
func (r *Replica) Get(key []byte) ([]byte, error) {
	s, err := r.getSession()
	if err != nil {
		return nil, err
	}
	return s.store.Get(key)
}

// NewSnapshot returns a view of the local applied state. The caller closes it.
func (r *Replica) NewSnapshot() (Snapshot, error) {
	s, err := r.getSession()
	if err != nil {
		return nil, err
	}
	snapshot, err := s.store.NewSnapshot()
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}
