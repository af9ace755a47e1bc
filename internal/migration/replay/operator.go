package replay

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// maxPendingOperations bounds the queue of operations. The last slot is reserved for a discard,
// which is the only operation that can end a stalled epoch.
const maxPendingOperations = 64

// listQueuedOperations returns the operations that have no outcome yet.
func (v *View) listQueuedOperations() []*format4pb.Operation {
	return slices.Concat(v.Control.PendingOperations, v.Control.DeferredOperations)
}

func isOperationKnown(store kv.Store, operationID []byte) (bool, error) {
	outcome, err := readOutcome(store, operationID)
	return len(outcome.OperationId) > 0, err
}

func recordOperation(store kv.Store, operationID []byte) {
	writeRecord(store, buildOutcomeKey(operationID), &format4pb.Outcome{OperationId: operationID})
}

func (l *Ledger) submitOperation(store kv.Store, operation *format4pb.Operation) error {
	if isKnown, err := isOperationKnown(store, operation.Id); isKnown || err != nil {
		return err
	}
	limit := maxPendingOperations - 1
	if operation.DiscardEpoch == l.view.Catalog.Version+1 {
		limit = maxPendingOperations
	}
	if pendingCount := len(l.view.listQueuedOperations()); pendingCount >= limit {
		return newRejection("%d operations are already pending", pendingCount)
	}
	recordOperation(store, operation.Id)
	l.updateControl(store, func(control *format4pb.Control) {
		// The open epoch may already hold updates, which must not follow an exclusive operation.
		if operation.Exclusive && control.Sealed != nil {
			control.DeferredOperations = append(control.DeferredOperations, operation)
		} else {
			control.PendingOperations = append(control.PendingOperations, operation)
		}
	})
	return nil
}

func (l *Ledger) changeClient(store kv.Store, change *format4pb.ChangeClient, formatVersion uint32) error {
	if isKnown, err := isOperationKnown(store, change.OperationId); isKnown || err != nil {
		return err
	}
	client, err := l.view.readClient(store, change.Client)
	if err != nil {
		return err
	}
	if change.Action == format4pb.ChangeClient_ACTION_ERASE {
		if client, err = l.eraseClient(store, change.Client, client); err != nil {
			return err
		}
	} else {
		isBlocked := change.Action == format4pb.ChangeClient_ACTION_BLOCK
		if l.view.isFormatActive(format4) || formatVersion >= format4 {
			client.BlockChangeUnixMilliseconds = change.UnixMilliseconds
			if client.Blocked && !isBlocked {
				client.UnblockCount++
			}
		}
		client.Blocked = isBlocked
	}
	recordOperation(store, change.OperationId)
	writeClient(store, l.view.getNamespace(), change.Client, client)
	return nil
}
