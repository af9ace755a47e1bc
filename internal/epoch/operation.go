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
	switch err := e.executeOperation(ctx, operation); {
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

// executeOperation is executeRequest that turns a persistent failure into a rejection.
func (e *editor) executeOperation(ctx context.Context, operation *ledgerpb.Operation) error {
	cause := e.failures.causes[string(operation.Id)]
	if cause == nil {
		previous := e.state
		if cause = e.executeRequest(ctx, operation.Request); e.state != previous {
			e.groupOperations = append(e.groupOperations, operation)
		}
		if cause == nil || ctx.Err() != nil || errors.As(cause, &engine.RejectionError{}) {
			return cause
		}
		if e.failures.recordCause(cause, operation); !e.failures.isPersistent {
			return cause
		}
	}
	return engine.RejectionError{
		Reason: fmt.Errorf("the operation could not be carried out within %v: %w", persistentFailureDuration, cause),
	}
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
	default:
		edited, events, err := e.computeEdit(func(draft *engine.Editor) ([]engine.Event, error) {
			return draft.ApplyOperation(ctx, request, e.findSplit)
		})
		if err != nil {
			return err
		}
		if request.Type == api.EventRename {
			return e.renameGroup(request.Group, request.Name)
		}
		e.state = edited
		e.addEvents(events...)
		return nil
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
	if e.settings.Audit && !settings.Audit {
		draft := engine.NewEditor(e.state)
		draft.EndAudit()
		e.state = draft.GetState()
	}
	e.settings = settings
	e.addEvents(engine.Event{Type: api.EventSettings, ByOperator: true, Evidence: partial})
	e.publish.Settings, err = settings.Encode()
	return err
}
