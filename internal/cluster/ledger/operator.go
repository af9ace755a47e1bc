package ledger

import (
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// maxPendingOperations bounds the queue of operations. The last slot is reserved for a discard,
// which is the only operation that can end a stalled epoch.
const maxPendingOperations = 64

// ListQueuedOperations returns the operations that have no outcome yet.
func (v *View) ListQueuedOperations() []*ledgerpb.Operation {
	return slices.Concat(v.Control.PendingOperations, v.Control.DeferredOperations)
}

func isOperationKnown(store kv.Store, operationID []byte) (bool, error) {
	outcome, err := ReadOutcome(store, operationID)
	return len(outcome.OperationId) > 0, err
}

func recordOperation(store kv.Store, operationID []byte) {
	writeRecord(store, buildOutcomeKey(operationID), &ledgerpb.Outcome{OperationId: operationID})
}

func (l *Ledger) submitOperation(store kv.Store, operation *ledgerpb.Operation) error {
	if isKnown, err := isOperationKnown(store, operation.Id); isKnown || err != nil {
		return err
	}
	limit := maxPendingOperations - 1
	if operation.DiscardEpoch == l.view.Catalog.Version+1 {
		limit = maxPendingOperations
	}
	if pendingCount := len(l.view.ListQueuedOperations()); pendingCount >= limit {
		return newRejection("%d operations are already pending", pendingCount)
	}
	recordOperation(store, operation.Id)
	l.updateControl(store, func(control *ledgerpb.Control) {
		// The open epoch may already hold updates, which must not follow an exclusive operation.
		if operation.Exclusive && control.Sealed != nil {
			control.DeferredOperations = append(control.DeferredOperations, operation)
		} else {
			control.PendingOperations = append(control.PendingOperations, operation)
		}
	})
	return nil
}

func (l *Ledger) changeClient(store kv.Store, change *ledgerpb.ChangeClient) error {
	if isKnown, err := isOperationKnown(store, change.OperationId); isKnown || err != nil {
		return err
	}
	client, err := l.view.ReadClient(store, change.Client)
	if err != nil {
		return err
	}
	if change.Action == ledgerpb.ChangeClient_ACTION_ERASE {
		if client, err = l.eraseClient(store, change.Client, client); err != nil {
			return err
		}
	} else {
		isBlocked := change.Action == ledgerpb.ChangeClient_ACTION_BLOCK
		client.BlockChangeUnixMilliseconds = change.UnixMilliseconds
		if client.Blocked && !isBlocked {
			client.UnblockCount++
		}
		client.Blocked = isBlocked
	}
	recordOperation(store, change.OperationId)
	writeClient(store, l.view.getNamespace(), change.Client, client)
	l.clientWrites.recordWrite(change.Client, l.view.Counters.Accepted+1)
	return nil
}
