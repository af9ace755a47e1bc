package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Operate queues an operation for the next publication, and returns the first event that it caused.
func (c *Coordinator) Operate(ctx context.Context, request api.Operation) (event api.Event, err error) {
	err = c.runWhilePublishing(ctx, func(ctx context.Context) (err error) {
		if event, err = c.runOperation(ctx, request); err == nil && request.Type == api.EventDiscard {
			err = markOutcomeUnknown(c.discardLostHeldUpdates(ctx))
		}
		return err
	})
	return event, err
}

func (c *Coordinator) runOperation(ctx context.Context, request api.Operation) (api.Event, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.Event{}, err
	}
	// The catalog is not decoded: after the loss of a centroid, that needs a discard.
	settings, err := catalog.ReadSettings(view)
	if err != nil {
		return api.Event{}, err
	}
	if err := validateOperation(request, settings); err != nil {
		return api.Event{}, err
	}
	// An update from a model that a rollback discards would use a window of its client's privacy budget, and have no weight.
	operation := &ledgerpb.Operation{Id: generateID(), Exclusive: request.Type == api.EventRollback && view.IsPrivate()}
	if operation.Request, err = json.Marshal(request); err != nil {
		return api.Event{}, err
	}
	if request.Type == api.EventDiscard {
		operation.DiscardEpoch = request.Version
		if operation.LostBlobs, err = c.findDiscardedBlobs(ctx, view, request.Version); err != nil {
			return api.Event{}, err
		}
	}
	if _, err := c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_SubmitOperation{SubmitOperation: operation}}); err != nil {
		return api.Event{}, err
	}
	view, err = c.Ledger.WaitForView(ctx, func(view *ledger.View) bool {
		return !slices.ContainsFunc(view.ListQueuedOperations(), func(pending *ledgerpb.Operation) bool {
			return bytes.Equal(pending.Id, operation.Id)
		})
	})
	if err != nil {
		return api.Event{}, err
	}
	outcome, err := ledger.ReadOutcome(c.Ledger.Replica, operation.Id)
	if err != nil {
		return api.Event{}, err
	}
	if outcome.Rejection != "" {
		return api.Event{}, api.NewProblem(api.CodeOperationRejected, "%s", outcome.Rejection)
	}
	return c.readEvent(view, outcome.EventSequence)
}

func validateOperation(request api.Operation, settings catalog.Settings) error {
	if request.Type != api.EventSettings && request.Settings != nil {
		return api.NewProblem(api.CodeInvalidRequest, "an operation of type %q takes no settings", request.Type)
	}
	if request.Type != api.EventRename && request.Name != "" {
		return api.NewProblem(api.CodeInvalidRequest, "an operation of type %q takes no name", request.Type)
	}
	if err := api.ValidateGroupName(request.Name); err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "%v", err)
	}
	if request.Type != api.EventApprove && request.IsForced {
		return api.NewProblem(api.CodeInvalidRequest, "an operation of type %q takes no force", request.Type)
	}
	switch request.Type {
	case api.EventPause, api.EventResume, api.EventApprove:
	case api.EventSettings:
		if _, err := settings.Patch(request.Settings); err != nil {
			return api.NewProblem(api.CodeInvalidSettings, "%v", err)
		}
	case api.EventDiscard:
		if request.Version == 0 {
			return api.NewProblem(api.CodeInvalidRequest, "a discard needs version, the stalled epoch")
		}
	case api.EventMerge:
		if request.Group == 0 || request.Successor == 0 {
			return api.NewProblem(api.CodeInvalidRequest, "a merge needs group and successor")
		}
	case api.EventSplit, api.EventRetire, api.EventPin, api.EventUnpin, api.EventRollback, api.EventRename:
		if request.Group == 0 {
			return api.NewProblem(api.CodeInvalidRequest, "an operation of type %q needs group", request.Type)
		}
	default:
		return api.NewProblem(api.CodeInvalidRequest, "operation type %q is unknown", request.Type)
	}
	return nil
}

// generateID returns a random 128-bit ID for an operation.
func generateID() []byte {
	id := make([]byte, 16)
	rand.Read(id)
	return id
}
