package epoch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
)

// applyOperation carries out an operator's request, and adds its outcome to the Publish command.
func (e *editor) applyOperation(ctx context.Context, operation *ledgerpb.Operation) error {
	outcome := &ledgerpb.Outcome{OperationId: operation.Id}
	nextEventSequence := e.sealed.view.Catalog.EventCount + uint64(len(e.publish.Events)) + 1
	switch err := e.executeRequest(ctx, operation.Request); {
	case err == nil:
		outcome.EventSequence = nextEventSequence
	case errors.As(err, &engine.RejectionError{}):
		outcome.Rejection = err.Error()
	default:
		return err
	}
	e.publish.Outcomes = append(e.publish.Outcomes, outcome)
	return nil
}

// executeRequest adds at least one event, unless it fails.
func (e *editor) executeRequest(ctx context.Context, encoded []byte) error {
	var request api.Operation
	if err := json.Unmarshal(encoded, &request); err != nil {
		return engine.RejectionError{Reason: err}
	}
	switch request.Type {
	case api.EventSettings:
		return e.changeSettings(request.Settings)
	case api.EventDiscard:
		return e.reportDiscard(request.Version)
	default:
		events, err := e.engine.ApplyOperation(ctx, request, e.findSplit)
		if err == nil && request.Type == api.EventRename {
			return e.renameGroup(request.Group, request.Name)
		}
		e.addEvents(events...)
		return err
	}
}

func (e *editor) renameGroup(group uint64, name string) error {
	event, err := e.names.renameGroup(group, name)
	if err == nil {
		e.publish.Events = append(e.publish.Events, event)
	}
	return err
}

func (e *editor) changeSettings(partial json.RawMessage) error {
	settings, err := e.settings.Patch(partial)
	if err != nil {
		return engine.RejectionError{Reason: err}
	}
	e.settings = settings
	e.addEvents(engine.Event{Type: api.EventSettings, ByOperator: true, Evidence: partial})
	e.publish.Settings, err = settings.Encode()
	return err
}

func (e *editor) reportDiscard(epoch uint64) error {
	var discardedCount uint64
	for _, tally := range e.publish.Tallies {
		discardedCount += tally.DiscardedCount
	}
	if epoch != e.sealed.number || discardedCount == 0 {
		return engine.RejectionError{Reason: fmt.Errorf("epoch %d is not stalled by unrecoverable updates", epoch)}
	}
	e.addEvents(engine.Event{Type: api.EventDiscard, ByOperator: true, Evidence: fmt.Appendf(nil, `{"discarded_update_count":%d}`, discardedCount)})
	return nil
}
