package ledger

import (
	"bytes"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// Only the leader proposes Seal. A flush, an operation or a backup leaves a request in the ledger, which outlasts a leader change.

// GetRequestedMilliseconds returns how long the open epoch should last at most, if anything waits for its seal.
func (v *View) GetRequestedMilliseconds() (_ uint64, isRequested bool) {
	control := v.Control
	if len(control.PendingOperations)+len(control.PendingAdvances) > 0 ||
		slices.ContainsFunc(control.Retentions, isAwaitingSeal) || v.isFlushOverdue() {
		return 0, true
	}
	return control.SealRequest.GetDurationMilliseconds(), control.SealRequest != nil
}

func (l *Ledger) requestSeal(store kv.Store, request *ledgerpb.SealRequest) {
	earlier := l.view.Control.SealRequest
	if request.Epoch == l.view.GetOpenEpoch() && (earlier == nil || request.DurationMilliseconds < earlier.DurationMilliseconds) {
		l.updateControl(store, func(control *ledgerpb.Control) { control.SealRequest = request })
	}
	if !request.AllowsHolding && request.Epoch > l.view.Control.FlushedEpoch {
		l.updateControl(store, func(control *ledgerpb.Control) { control.FlushedEpoch = request.Epoch })
	}
}

func (l *Ledger) submitAdvance(store kv.Store, advance *ledgerpb.Advance) error {
	if isKnown, err := isOperationKnown(store, advance.Id); isKnown || err != nil {
		return err
	}
	if pendingCount := len(l.view.Control.PendingAdvances); pendingCount >= maxPendingOperations {
		return newRejection("%d advances of the task time are already pending", pendingCount)
	}
	recordOperation(store, advance.Id)
	l.updateControl(store, func(control *ledgerpb.Control) { control.PendingAdvances = append(control.PendingAdvances, advance) })
	return nil
}

func (l *Ledger) sealEpoch(store kv.Store, seal *ledgerpb.Seal) error {
	if !l.view.HasTask() || l.view.Control.Sealed != nil || seal.Epoch != l.view.GetOpenEpoch() {
		return newRejection("epoch %d cannot be sealed at version %d", seal.Epoch, l.view.Catalog.Version)
	}
	if seal.Advance != nil {
		writeRecord(store, buildOutcomeKey(seal.Advance.OperationId), seal.Advance)
	}
	seal.HeldGroups, seal.Backup = l.view.selectHeldGroups(seal), l.view.IsPrivate() && l.view.hasPendingBackup()
	l.updateControl(store, func(control *ledgerpb.Control) {
		if seal.Advance != nil {
			control.FlushedEpoch = seal.Epoch
		}
		if control.Sealed, control.SealRequest = seal, nil; seal.CountedUnixMilliseconds != 0 {
			control.Task.Windows.CountedUnixMilliseconds = seal.CountedUnixMilliseconds
		}
		control.PendingAdvances = slices.DeleteFunc(control.PendingAdvances, func(advance *ledgerpb.Advance) bool {
			return bytes.Equal(advance.Id, seal.Advance.GetOperationId())
		})
		for _, retention := range control.Retentions {
			if isAwaitingSeal(retention) {
				retention.Epoch, control.FlushedEpoch = seal.Epoch, seal.Epoch
			}
		}
	})
	l.sealBatches(store)
	if err := l.postponeErasures(store); err != nil {
		return err
	}
	return l.loadSealedReports(store)
}
