package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	maxFlushAdvance = 365 * 24 * time.Hour
	// erasureEpochDuration keeps a batch of erasures from shortening the epochs: an upload fails if it outlasts two of them.
	erasureEpochDuration = requestTimeout / 2
)

// Operate queues an operation for the next publication, and returns the first event that it caused.
func (c *Coordinator) Operate(ctx context.Context, request api.Operation) (api.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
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

// Flush returns once every update accepted before the call is published.
func (c *Coordinator) Flush(ctx context.Context, request api.FlushRequest) (api.FlushReply, error) {
	if request.AdvanceSeconds < 0 || request.AdvanceSeconds > maxFlushAdvance.Seconds() {
		return api.FlushReply{}, api.NewProblem(api.CodeInvalidRequest, "advance_s is %g, expected 0 to %.0f", request.AdvanceSeconds, maxFlushAdvance.Seconds())
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	if _, err := c.readTaskView(ctx); err != nil {
		return api.FlushReply{}, err
	}
	view, err := c.flushEpoch(ctx, time.Duration(request.AdvanceSeconds*float64(time.Second)))
	if err != nil {
		return api.FlushReply{}, err
	}
	return api.FlushReply{Version: view.Catalog.Version}, nil
}

// SetClientBlocked makes the task refuse, or again serve, a client's check-ins and uploads.
func (c *Coordinator) SetClientBlocked(ctx context.Context, clientID string, blocked bool) error {
	action := ledgerpb.ChangeClient_ACTION_UNBLOCK
	if blocked {
		action = ledgerpb.ChangeClient_ACTION_BLOCK
	}
	return c.changeClient(ctx, computeClientKey(clientID), action)
}

// EraseClient removes all that the task holds of a client, except what deduplication needs.
func (c *Coordinator) EraseClient(ctx context.Context, clientID string) error {
	if view, err := c.readView(ctx); err != nil || !view.HasTask() {
		return err
	}
	if err := c.changeClient(ctx, computeClientKey(clientID), ledgerpb.ChangeClient_ACTION_ERASE); err != nil {
		return err
	}
	c.Spool.DiscardClient(ctx, clientID)
	// The first epoch removes the client from the groups and the reviewer. After the second, its payloads are garbage.
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for range 1 + ledger.StampWindow {
		if _, err := c.Ledger.PublishOpenEpoch(ctx, erasureEpochDuration); err != nil {
			return err
		}
	}
	return nil
}

func (c *Coordinator) changeClient(ctx context.Context, clientKey []byte, action ledgerpb.ChangeClient_Action) error {
	ctx, cancel := context.WithTimeout(ctx, c.Transport.ScaleTimeout(requestTimeout))
	defer cancel()
	if _, err := c.readView(ctx); err != nil {
		return err
	}
	change := &ledgerpb.ChangeClient{OperationId: generateID(), Client: clientKey, Action: action}
	if action != ledgerpb.ChangeClient_ACTION_ERASE {
		change.UnixMilliseconds = c.Now().UnixMilli()
	}
	_, err := c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}})
	return err
}

// AddMember adds a node, which becomes a voter once it has caught up.
func (c *Coordinator) AddMember(ctx context.Context, member api.Member) error {
	return c.changeMembers(ctx, func(ctx context.Context) error {
		return c.Ledger.Replica.AddMember(ctx, member.NodeID, member.PeerAddress)
	})
}

// ReplaceMember moves a member to a new machine with an empty disk.
func (c *Coordinator) ReplaceMember(ctx context.Context, member api.Member) error {
	return c.changeMembers(ctx, func(ctx context.Context) error {
		return c.Ledger.Replica.ReplaceMember(ctx, member.NodeID, member.PeerAddress)
	})
}

// RemoveMember removes another node permanently, and returns once no data depends on its disk.
// A removed node cannot learn when that is, so it refers the caller to another node.
// A nodeID that is not a member is rejected only after the same wait, because an interrupted call may have removed it.
func (c *Coordinator) RemoveMember(ctx context.Context, nodeID uint64) error {
	if nodeID == c.NodeID && len(c.Ledger.GetView().Control.Voters) > 1 {
		return api.NewProblem(api.CodeUnavailable, "node %d cannot remove itself; send the request to another node", nodeID)
	}
	return c.changeMembers(ctx, func(ctx context.Context) error {
		err := c.Ledger.Replica.RemoveMember(ctx, nodeID)
		isMember := slices.ContainsFunc(c.Ledger.Replica.GetStatus().Members, func(member consensus.Member) bool { return member.NodeID == nodeID })
		if errors.Is(err, consensus.ErrRejected) && !isMember {
			return cmp.Or(c.CompleteRemoval(ctx), err)
		}
		return err
	})
}

func (c *Coordinator) changeMembers(ctx context.Context, change func(context.Context) error) error {
	if err := c.checkQuorum(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	err := change(ctx)
	if errors.Is(err, consensus.ErrRejected) {
		return api.NewProblem(api.CodeOperationRejected, "%v", err)
	}
	return err
}
