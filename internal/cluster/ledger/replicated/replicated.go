// Package replicated runs the ledger on a consensus replica, and shares its views between goroutines.
package replicated

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// Ledger is one node's access to the replicated ledger of one task.
type Ledger struct {
	Replica *Replica
	// GetMinEpochDuration, if set before the first call, returns how long an epoch stays open although a caller asks for its seal.
	GetMinEpochDuration func() time.Duration
	// SendSealRequest, if set before the first call, implements RequestSeal.
	SendSealRequest func(context.Context)

	machine    *stateMachine
	taskNumber uint64
}

// Open opens the consensus replica with the ledgers as its state machine, and returns that of the default task.
func Open(options consensus.Options, migration Migration) (*Ledger, error) {
	machine := newStateMachine(migration)
	options.StateMachine = machine
	replica, err := consensus.Open(options)
	if err != nil {
		return nil, err
	}
	return &Ledger{Replica: &Replica{Replica: replica}, machine: machine}, nil
}

// SelectTask returns the ledger of another task. While this node's state lacks that task, its view is empty.
func (l *Ledger) SelectTask(taskNumber uint64) *Ledger {
	return &Ledger{Replica: &Replica{l.Replica.Replica, ledger.GetKeyPrefix(taskNumber)}, machine: l.machine, taskNumber: taskNumber}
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
	command.TaskNumber = l.taskNumber
	encoded, err := ledger.EncodeCommand(command)
	if err != nil {
		return ledger.Result{}, err
	}
	if len(encoded) > consensus.MaxCommandBytes && (command.GetPublish() != nil || command.GetCreateTask() != nil) {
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
	encoded, err := ledger.EncodeCommand(&ledgerpb.Command{TaskNumber: l.taskNumber, Kind: &ledgerpb.Command_Report{Report: report}})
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
		if result, err = l.ProposeInMembership(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Part{Part: part}}, membershipIndex); err != nil {
			break
		}
	}
	return result, err
}

func canSeal(view *ledger.View) bool { return view.HasTask() && view.Control.Sealed == nil }

// CountSealDelay returns the time until the open epoch has lasted GetMinEpochDuration. It is negative afterwards.
func (l *Ledger) CountSealDelay() time.Duration {
	if l.GetMinEpochDuration == nil {
		return 0
	}
	return l.GetMinEpochDuration() - time.Since(l.getLatest().sealTime)
}

// SealEpoch seals the open epoch once the previous one is published, adding elapsed to the task time.
// It returns the sealed epoch and the state exactly after the seal. The caller closes the snapshot. checkView is that of AdvanceTime.
func (l *Ledger) SealEpoch(ctx context.Context, elapsed time.Duration, checkView func(*ledger.View) error) (uint64, consensus.Snapshot, error) {
	return l.proposeSeal(ctx, &ledgerpb.Seal{ElapsedMilliseconds: uint64(elapsed.Milliseconds())}, checkView)
}

// SealBackupEpoch is SealEpoch for an epoch whose catalog is written to a backup.
func (l *Ledger) SealBackupEpoch(ctx context.Context) (uint64, consensus.Snapshot, error) {
	return l.proposeSeal(ctx, &ledgerpb.Seal{Backup: l.GetView().IsPrivate()}, nil)
}

// RequestSeal asks the leader to leave the next seal to the caller, and to delay the one after it.
func (l *Ledger) RequestSeal(ctx context.Context) {
	if l.SendSealRequest != nil {
		l.SendSealRequest(ctx)
	}
}

// proposeSeal sets seal.Epoch. checkView may be nil.
func (l *Ledger) proposeSeal(ctx context.Context, seal *ledgerpb.Seal, checkView func(*ledger.View) error) (uint64, consensus.Snapshot, error) {
	if _, err := l.WaitForView(ctx, canSeal); err != nil {
		return 0, nil, err
	}
	// Only the first attempt is delayed, because the leader's own seal can precede the end of every delay.
	if delay := l.CountSealDelay(); delay > 0 && !syncutil.Sleep(ctx, delay) {
		return 0, nil, ctx.Err()
	}
	for {
		view, err := l.WaitForView(ctx, canSeal)
		if err == nil && checkView != nil {
			err = checkView(view)
		}
		if err != nil {
			return 0, nil, err
		}
		seal.Epoch = view.GetOpenEpoch()
		encoded, err := ledger.EncodeCommand(&ledgerpb.Command{TaskNumber: l.taskNumber, Kind: &ledgerpb.Command_Seal{Seal: seal}})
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
		l.RequestSeal(ctx)
	}
}

// PublishOpenEpoch returns a view in which every update accepted before the call is published.
// It seals their epoch only if no other caller does within sealDelay of the previous publication, so concurrent calls share an epoch.
func (l *Ledger) PublishOpenEpoch(ctx context.Context, sealDelay time.Duration) (*ledger.View, error) {
	view, err := l.ReadView(ctx)
	if err != nil {
		return nil, err
	}
	epoch := view.GetOpenEpoch()
	if _, err := l.WaitForVersion(ctx, epoch-1); err != nil {
		return nil, err
	}
	delayContext, cancel := context.WithTimeout(ctx, max(sealDelay, l.CountSealDelay()))
	defer cancel()
	if _, err := l.WaitForView(delayContext, func(view *ledger.View) bool { return view.GetOpenEpoch() > epoch }); err != nil {
		_, err := l.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Seal{Seal: &ledgerpb.Seal{Epoch: epoch}}})
		if err != nil && !errors.Is(err, ledger.ErrRejected) {
			return nil, err
		}
	}
	return l.WaitForVersion(ctx, epoch)
}

// Flush is PublishOpenEpoch without a delay. It also adds elapsed to the task time, which needs a seal of its own.
func (l *Ledger) Flush(ctx context.Context, elapsed time.Duration) (*ledger.View, error) {
	if elapsed == 0 {
		return l.PublishOpenEpoch(ctx, 0)
	}
	return l.AdvanceTime(ctx, elapsed, nil)
}

// AdvanceTime publishes an epoch that adds elapsed to the task time. Unless checkView is nil, it gets
// the view whose open epoch would be sealed. If it returns an error, AdvanceTime returns that and has no effect.
func (l *Ledger) AdvanceTime(ctx context.Context, elapsed time.Duration, checkView func(*ledger.View) error) (*ledger.View, error) {
	epoch, snapshot, err := l.SealEpoch(ctx, elapsed, checkView)
	if err != nil {
		return nil, err
	}
	closeErr := snapshot.Close()
	view, err := l.WaitForVersion(ctx, epoch)
	return view, errors.Join(closeErr, err)
}
