package replicated

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// deletionTimeout outlasts an election. After it, the leader finds that the record is abandoned.
const deletionTimeout = 5 * time.Second

// ErrSealMissed is returned by WaitForBackup if this node has not applied the seal as a log entry,
// the record was deleted, the task was replaced, or another backup has the same catalog of a private task.
var ErrSealMissed = errors.New("the node missed the seal of the backup's epoch")

// Retention is a retention record that this process holds, for a backup or for the creation of a task.
type Retention struct {
	// ID is also the namespace of a creation's imports, and Stamp is that of its blobs.
	ID    uint32
	Stamp uint64
	// PreviousView precedes the record.
	PreviousView *ledger.View

	ledger *Ledger
	// mutex guards the remaining fields.
	mutex sync.Mutex
	// atSeal is the state exactly after the seal of sealedEpoch, or nil.
	atSeal      consensus.Snapshot
	sealedEpoch uint64
	isClosed    bool
}

// AddRetention commits a record in the name of nodeID, which is this node. The caller closes the result.
func (l *Ledger) AddRetention(ctx context.Context, nodeID uint64, isBackup bool) (*Retention, error) {
	return l.addRetention(ctx, &ledgerpb.Retention{Node: nodeID, Backup: isBackup})
}

// AddReplacement is AddRetention for a ReplaceTask command.
func (l *Ledger) AddReplacement(ctx context.Context, nodeID uint64) (*Retention, error) {
	return l.addRetention(ctx, &ledgerpb.Retention{Node: nodeID, Replacement: true})
}

func (l *Ledger) addRetention(ctx context.Context, record *ledgerpb.Retention) (*Retention, error) {
	// Namespace 0 belongs to a task without imported records.
	r := &Retention{ID: 1 + rand.Uint32N(math.MaxUint32), PreviousView: l.GetView(), ledger: l}
	l.machine.retentions.Store(r.ID, r)
	record.Id = r.ID
	_, err := l.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_AddRetention{AddRetention: record}})
	if record = l.GetView().FindRetention(r.ID); err == nil && record == nil {
		err = errors.Join(ledger.ErrRejected, errors.New("the retention record was deleted at once"))
	}
	if err != nil {
		r.Close(ctx)
		return nil, err
	}
	r.Stamp = record.Stamp
	return r, nil
}

// IsRetentionOpen reports whether this process holds the record with id.
func (l *Ledger) IsRetentionOpen(id uint32) bool {
	_, isOpen := l.machine.retentions.Load(id)
	return isOpen
}

// DeleteRetention deletes the record with id, if there is one.
func (l *Ledger) DeleteRetention(ctx context.Context, id uint32) error {
	_, err := l.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_DeleteRetention{DeleteRetention: &ledgerpb.Retention{Id: id}}})
	return err
}

// Close deletes the record, even if ctx has ended. That aborts a creation, unless its last step took effect.
func (r *Retention) Close(ctx context.Context) {
	r.ledger.machine.retentions.Delete(r.ID)
	r.mutex.Lock()
	r.isClosed = true
	r.closeSnapshot()
	r.mutex.Unlock()
	if r.ledger.GetView().FindRetention(r.ID) != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deletionTimeout)
		defer cancel()
		_ = r.ledger.DeleteRetention(ctx, r.ID)
	}
}

// WaitForBackup returns a view in which the record has its catalog, and the stored state at the seal of that catalog's epoch.
// The caller closes the snapshot.
func (r *Retention) WaitForBackup(ctx context.Context) (consensus.Snapshot, *ledger.View, error) {
	view, err := r.ledger.WaitForView(ctx, func(view *ledger.View) bool { return !ledger.IsAwaitingCatalog(view.FindRetention(r.ID)) })
	if err != nil {
		return nil, nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record, atSeal := view.FindRetention(r.ID), r.atSeal
	if record == nil || atSeal == nil || r.sealedEpoch != record.Version || view.Control.Task.ReplacedVersion > record.Version {
		return nil, nil, ErrSealMissed
	}
	r.atSeal = nil
	return atSeal, view, nil
}

// captureSeals replaces the snapshot of each backup of this process that awaits its catalog, if the last command has sealed an epoch.
// No command is applied meanwhile.
func (m *stateMachine) captureSeals(previous, next *committedState) {
	m.retentions.Range(func(_, value any) bool {
		r := value.(*Retention)
		before, after := previous.findTask(r.ledger.taskNumber).view, next.findTask(r.ledger.taskNumber).view
		epoch := after.Control.Sealed.GetEpoch()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if before.GetOpenEpoch() == epoch && after.MayBackUpSealedEpoch(r.ID) && !r.isClosed {
			r.closeSnapshot()
			// After a failure, WaitForBackup finds no snapshot.
			r.atSeal, _ = r.ledger.Replica.NewSnapshot()
			r.sealedEpoch = epoch
		}
		return true
	})
}

// closeSnapshot requires r.mutex.
func (r *Retention) closeSnapshot() {
	if r.atSeal != nil {
		_ = r.atSeal.Close()
		r.atSeal = nil
	}
}
