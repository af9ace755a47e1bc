// Package replicated runs the ledger on a consensus replica, and shares its views between goroutines.
package replicated

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// Ledger is one node's access to the replicated ledger of one task.
type Ledger struct {
	Replica *Replica

	machine           *stateMachine
	taskNumber        uint64
	selectFirstFormat func(context.Context) uint32
}

// Open opens the consensus replica with the ledgers as its state machine, and returns that of the default task.
// selectFirstFormat returns the format version of a command for a cluster that has applied none.
func Open(options consensus.Options, migration Migration, selectFirstFormat func(context.Context) uint32) (*Ledger, error) {
	machine := newStateMachine(migration)
	options.StateMachine = machine
	replica, err := consensus.Open(options)
	if err != nil {
		return nil, err
	}
	return &Ledger{Replica: &Replica{Replica: replica}, machine: machine, selectFirstFormat: selectFirstFormat}, nil
}

// SelectTask returns the ledger of another task. While this node's state lacks that task, its view is empty.
func (l *Ledger) SelectTask(taskNumber uint64) *Ledger {
	selected := *l
	selected.Replica, selected.taskNumber = &Replica{l.Replica.Replica, ledger.GetKeyPrefix(taskNumber)}, taskNumber
	return &selected
}

// GetTaskList returns the named tasks in this node's state, and a channel that is closed when they change.
func (l *Ledger) GetTaskList() (_ *ledgerpb.TaskList, changed <-chan struct{}) {
	latest := l.machine.latest.Load()
	return latest.taskList, latest.absentTask.changed
}

func (l *Ledger) getLatest() *committedView {
	return l.machine.latest.Load().findTask(l.taskNumber)
}

// GetView returns this node's state, which may be behind the cluster's.
func (l *Ledger) GetView() *ledger.View {
	return l.getLatest().view
}

// GetPublicationDelay returns how long the sealed epoch has been unpublished, or 0 if there is none.
func (l *Ledger) GetPublicationDelay() time.Duration {
	latest := l.getLatest()
	if latest.view.Control.Sealed == nil {
		return 0
	}
	return time.Since(latest.sealTime)
}

// ReadView returns a view that holds every command committed before the call.
func (l *Ledger) ReadView(ctx context.Context) (*ledger.View, error) {
	state, err := l.readState(ctx)
	if err != nil {
		return nil, err
	}
	return state.findTask(l.taskNumber).view, nil
}

// ReadTaskList is ReadView for the list of named tasks.
func (l *Ledger) ReadTaskList(ctx context.Context) (*ledgerpb.TaskList, error) {
	state, err := l.readState(ctx)
	if err != nil {
		return nil, err
	}
	return state.taskList, nil
}

func (l *Ledger) readState(ctx context.Context) (*committedState, error) {
	for {
		loadCount := l.machine.loadCount.Load()
		if err := l.Replica.WaitForRead(ctx); err != nil {
			return nil, err
		}
		if state := l.machine.latest.Load(); state.isMigrating {
			if err := state.waitForChange(ctx); err != nil {
				return nil, err
			}
		} else if l.machine.loadCount.Load() == loadCount {
			return state, nil
		}
	}
}

// ReadSnapshot returns a snapshot that holds every command committed before the call. The caller closes it.
// Replica.NewSnapshot can be older than an earlier view, since a replica that reopens its store returns to the last synced state.
func (l *Ledger) ReadSnapshot(ctx context.Context) (consensus.Snapshot, error) {
	for {
		state, err := l.readState(ctx)
		if err != nil {
			return nil, err
		}
		snapshot, err := l.Replica.NewSnapshot()
		if err != nil || l.machine.loadCount.Load() == state.loadCount {
			return snapshot, err
		}
		if err := snapshot.Close(); err != nil {
			return nil, err
		}
	}
}

// ObserveClient reads the local record of a client, for the Accept of its update.
func (l *Ledger) ObserveClient(client []byte) (*ledgerpb.Observation, error) {
	return l.machine.observeClient(l.taskNumber, l.Replica, client)
}

// WaitForView returns the first view that satisfies condition, which must not depend on the counters.
func (l *Ledger) WaitForView(ctx context.Context, condition func(*ledger.View) bool) (*ledger.View, error) {
	for {
		latest := l.getLatest()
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
	return l.ProposeInMembership(ctx, command, 0)
}

// ProposeInMembership is Propose with the condition of consensus.Replica.ProposeInMembership.
func (l *Ledger) ProposeInMembership(ctx context.Context, command *ledgerpb.Command, membershipIndex uint64) (ledger.Result, error) {
	encoded, err := l.encodeCommand(ctx, command)
	if err != nil {
		return ledger.Result{}, err
	}
	if len(encoded) > consensus.MaxCommandBytes &&
		(command.GetPublish() != nil || command.GetCreateTask() != nil || command.GetReplaceTask() != nil) {
		return l.proposeParts(ctx, encoded, membershipIndex)
	}
	applied, err := l.Replica.ProposeInMembership(ctx, encoded, membershipIndex)
	if errors.Is(err, consensus.ErrMembershipChanged) {
		return ledger.Result{}, fmt.Errorf("%w: %w", ledger.ErrRejected, err)
	} else if err != nil {
		return ledger.Result{}, err
	}
	result := applied.(ledger.Result)
	return result, result.Rejection
}

// ProposeReport is Propose for report. The block that rejects one copy of the command need not hold for another,
// so the rejection of a repeated proposal leaves the outcome unknown.
func (l *Ledger) ProposeReport(ctx context.Context, report *ledgerpb.Report) error {
	encoded, err := l.encodeCommand(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: report}})
	if err != nil {
		return err
	}
	applied, isRepeated, err := l.Replica.ProposeAndDetectRepetition(ctx, encoded)
	if err != nil {
		return err
	}
	rejection := applied.(ledger.Result).Rejection
	if rejection != nil && isRepeated {
		return errors.New("the ledger rejected one copy of the report, and may apply another")
	}
	return rejection
}

// proposeParts commits an encoded command that exceeds a Raft entry. Nothing bounds the size of a catalog.
func (l *Ledger) proposeParts(ctx context.Context, encoded []byte, membershipIndex uint64) (result ledger.Result, err error) {
	for _, part := range ledger.SplitCommand([]byte(rand.Text()), encoded, consensus.MaxCommandBytes/4) {
		if result, err = l.ProposeInMembership(ctx,
			&ledgerpb.Command{Kind: &ledgerpb.Command_Part{Part: part}}, membershipIndex); err != nil {
			break
		}
	}
	return result, err
}
