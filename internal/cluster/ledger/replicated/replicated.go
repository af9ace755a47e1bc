// Package replicated runs the ledger on a consensus replica, and shares its views between goroutines.
package replicated

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// Ledger is one node's access to the replicated ledger.
type Ledger struct {
	Replica *consensus.Replica
	machine *stateMachine
}

// Open opens the consensus replica with the ledger as its state machine.
func Open(options consensus.Options) (*Ledger, error) {
	machine := newStateMachine()
	options.StateMachine = machine
	replica, err := consensus.Open(options)
	if err != nil {
		return nil, err
	}
	return &Ledger{Replica: replica, machine: machine}, nil
}

type stateMachine struct {
	*ledger.Ledger
	latest atomic.Pointer[committedView]
	// loadCount changes before a view can go back in time: a replica that discards a damaged disk loads an older state.
	loadCount atomic.Uint64
}

type committedView struct {
	view *ledger.View
	// changed is closed when Control changes. Accepted updates alone wake no waiter.
	changed chan struct{}
	// sealTime is when this node first saw the sealed epoch.
	sealTime time.Time
	// loadCount identifies the Load that view descends from.
	loadCount uint64
}

func newStateMachine() *stateMachine {
	machine := &stateMachine{Ledger: ledger.New()}
	machine.latest.Store(&committedView{view: machine.GetView(), changed: make(chan struct{})})
	return machine
}

func (m *stateMachine) Load(reader kv.Reader) error {
	m.loadCount.Add(1)
	if err := m.Ledger.Load(reader); err != nil {
		return err
	}
	m.Commit()
	return nil
}

func (m *stateMachine) Commit() {
	previous := m.latest.Load()
	next := *previous
	next.view, next.loadCount = m.GetView(), m.loadCount.Load()
	if next.view.GetOpenEpoch() != previous.view.GetOpenEpoch() {
		next.sealTime = time.Now()
	}
	if next.view.Control != previous.view.Control {
		next.changed = make(chan struct{})
		defer close(previous.changed)
	}
	m.latest.Store(&next)
}

// GetView returns this node's state, which may be behind the cluster's.
func (l *Ledger) GetView() *ledger.View {
	return l.machine.latest.Load().view
}

// GetPublicationDelay returns how long the sealed epoch has been unpublished, or 0 if there is none.
func (l *Ledger) GetPublicationDelay() time.Duration {
	latest := l.machine.latest.Load()
	if latest.view.Control.Sealed == nil {
		return 0
	}
	return time.Since(latest.sealTime)
}

// ReadView returns a view that holds every command committed before the call.
func (l *Ledger) ReadView(ctx context.Context) (*ledger.View, error) {
	for {
		loadCount := l.machine.loadCount.Load()
		if err := l.Replica.WaitForRead(ctx); err != nil {
			return nil, err
		}
		if view := l.GetView(); l.machine.loadCount.Load() == loadCount {
			return view, nil
		}
	}
}

// ObserveClient reads the local record of a client, for the Accept of its update.
func (l *Ledger) ObserveClient(client []byte) (*ledgerpb.Observation, error) {
	return l.machine.observeClient(l.Replica, client)
}

func (m *stateMachine) observeClient(reader ledger.Getter, client []byte) (*ledgerpb.Observation, error) {
	latest := m.latest.Load()
	observation, err := latest.view.ObserveClient(reader, client)
	if latest.loadCount != m.loadCount.Load() {
		// The state was replaced, and may be older than the view. No replica uses an observation with a count of 0.
		observation.AcceptedUpdateCount = 0
	}
	return observation, err
}

// WaitForView returns the first view that satisfies condition, which must not depend on the counters.
func (l *Ledger) WaitForView(ctx context.Context, condition func(*ledger.View) bool) (*ledger.View, error) {
	for {
		latest := l.machine.latest.Load()
		if condition(latest.view) {
			return latest.view, nil
		}
		select {
		case <-latest.changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// WaitForVersion returns the first view whose catalog has at least that version.
func (l *Ledger) WaitForVersion(ctx context.Context, version uint64) (*ledger.View, error) {
	return l.WaitForView(ctx, func(view *ledger.View) bool { return view.Catalog.Version >= version })
}

// Propose commits and applies command. An error that does not wrap ledger.ErrRejected leaves the outcome unknown.
func (l *Ledger) Propose(ctx context.Context, command *ledgerpb.Command) (ledger.Result, error) {
	encoded, err := l.GetView().EncodeCommand(command)
	if err != nil {
		return ledger.Result{}, err
	}
	applied, err := l.Replica.Propose(ctx, encoded)
	if err != nil {
		return ledger.Result{}, err
	}
	result := applied.(ledger.Result)
	return result, result.Rejection
}

// SealEpoch seals the open epoch once the previous one is published, adding elapsed to the task time.
// It returns the sealed epoch and the state exactly after the seal. The caller closes the snapshot.
func (l *Ledger) SealEpoch(ctx context.Context, elapsed time.Duration) (uint64, consensus.Snapshot, error) {
	for {
		view, err := l.WaitForView(ctx, func(view *ledger.View) bool { return view.HasTask() && view.Control.Sealed == nil })
		if err != nil {
			return 0, nil, err
		}
		seal := &ledgerpb.Seal{Epoch: view.GetOpenEpoch(), ElapsedMilliseconds: uint64(elapsed.Milliseconds())}
		encoded, err := ledger.EncodeCommand(&ledgerpb.Command{Kind: &ledgerpb.Command_Seal{Seal: seal}})
		if err != nil {
			return 0, nil, err
		}
		applied, snapshot, err := l.Replica.ProposeAndSnapshot(ctx, encoded)
		if err != nil {
			return 0, nil, err
		}
		if applied.(ledger.Result).Rejection == nil {
			return seal.Epoch, snapshot, nil
		}
		// Another node sealed this epoch first.
		if err := snapshot.Close(); err != nil {
			return 0, nil, err
		}
	}
}

// Flush returns a view in which every update accepted before the call is published.
func (l *Ledger) Flush(ctx context.Context, elapsed time.Duration) (*ledger.View, error) {
	epoch, snapshot, err := l.SealEpoch(ctx, elapsed)
	if err != nil {
		return nil, err
	}
	closeErr := snapshot.Close()
	view, err := l.WaitForVersion(ctx, epoch)
	return view, errors.Join(closeErr, err)
}
