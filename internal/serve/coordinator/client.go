package coordinator

import (
	"context"
	"errors"
	"math"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/pacing"
)

// GetClientStatus describes any client, also one that has no record.
func (c *Coordinator) GetClientStatus(ctx context.Context, clientID string) (status api.ClientStatus, _ error) {
	state, err := c.readState(ctx)
	if err != nil {
		return status, err
	}
	record, err := state.View.ReadClient(c.Ledger.Replica, computeClientKey(clientID))
	if err != nil {
		return status, err
	}
	err = c.checkBlock(clientID, record)
	if _, status.Blocked = errors.AsType[*api.Problem](err); err != nil && !status.Blocked {
		return status, err
	}
	if record.Sequence != 0 {
		status.Receipt = new(buildReceipt(state.View, record))
	}
	client := newPacingClient(c.Ledger.GetView(), clientID, record)
	task := pacing.Task{
		Pacing: state.Settings.Pacing, IsPrivate: state.Privacy != nil, Capacity: pacing.Capacity{UpdatesPerSecond: math.Inf(1)},
	}
	if group := state.View.ResolveClientGroup(record); group != 0 {
		task.Group = state.Router.GetPacingGroup(group)
		// The status names a group only with a receipt.
		if record.Group != 0 {
			status.Group, status.ReceiptAgeSeconds = new(state.View.GetLabel(group)), uint64(client.SecondsSinceUpdate)
		}
	}
	// An unused Pacer has no backlog and a Draw of 0 adds no delay, so this is the earliest invitation.
	client.Stage, client.IsEligible = pacing.StageAsk, state.Settings.IsInTrafficShare(clientID)
	status.Ended, status.DependsOnAttributes = state.Settings.Ended, len(state.Settings.Eligibility) > 0
	deferral := new(pacing.Pacer).DecideCheckIn(task, client, 0)
	status.Deferral, status.NextUploadSeconds = deferral.Reason, uint64(math.Ceil(deferral.Seconds))
	return status, nil
}

// erasureEpochDuration keeps a batch of erasures from shortening the epochs: an upload fails if it outlasts two of them.
const erasureEpochDuration = requestTimeout / 2

// SetClientBlocked makes the task refuse, or again serve, a client's check-ins and uploads.
func (c *Coordinator) SetClientBlocked(ctx context.Context, clientID string, blocked bool) error {
	unixMilliseconds, err := c.ComputeBlockChangeTime(clientID)
	if err != nil {
		return err
	}
	return c.SetClientBlockedAt(ctx, clientID, blocked, unixMilliseconds)
}

// ComputeBlockChangeTime returns the wall time in milliseconds, or a later one than that of the client's last block or unblock
// in this node's ledger. So a clock that is behind cannot reverse their order.
func (c *Coordinator) ComputeBlockChangeTime(clientID string) (int64, error) {
	client, err := c.Ledger.GetView().ReadClient(c.Ledger.Replica, computeClientKey(clientID))
	return max(c.Now().UnixMilli(), client.GetBlockChangeUnixMilliseconds()+1), err
}

// SetClientBlockedAt is SetClientBlocked with the time by which a restore orders the change.
func (c *Coordinator) SetClientBlockedAt(ctx context.Context, clientID string, blocked bool, unixMilliseconds int64) error {
	action := ledgerpb.ChangeClient_ACTION_UNBLOCK
	if blocked {
		action = ledgerpb.ChangeClient_ACTION_BLOCK
	}
	return c.changeClient(ctx,
		&ledgerpb.ChangeClient{Client: computeClientKey(clientID), Action: action, UnixMilliseconds: unixMilliseconds})
}

// EraseClient removes all that the task holds of a client, except what deduplication needs.
func (c *Coordinator) EraseClient(ctx context.Context, clientID string) error {
	if view, err := c.readView(ctx); err != nil || !view.HasTask() {
		return err
	}
	if err := c.proposeErasure(ctx, computeClientKey(clientID)); err != nil {
		return err
	}
	c.Spool.DiscardClient(ctx, clientID)
	// The first epoch removes the client from the groups and the reviewer. After the second, its payloads are garbage.
	return c.runWhilePublishing(ctx, func(ctx context.Context) error {
		for remainingCount := 1 + ledger.StampWindow; remainingCount > 0; {
			view, err := c.Ledger.PublishOpenEpoch(ctx, erasureEpochDuration)
			if err != nil {
				return err
			}
			// An epoch that holds an update of the client postpones the erasure.
			if !view.ListErasedClients()[string(computeClientKey(clientID))] {
				remainingCount--
			}
		}
		return nil
	})
}

func (c *Coordinator) proposeErasure(ctx context.Context, clientKey []byte) error {
	return c.changeClient(ctx, &ledgerpb.ChangeClient{Client: clientKey, Action: ledgerpb.ChangeClient_ACTION_ERASE})
}

func (c *Coordinator) changeClient(ctx context.Context, change *ledgerpb.ChangeClient) error {
	ctx, cancel := context.WithTimeout(ctx, c.getRequestTimeout())
	defer cancel()
	if _, err := c.readView(ctx); err != nil {
		return err
	}
	change.OperationId = generateID()
	_, err := c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}})
	return err
}

// checkLocalBlock is checkBlock for the client's record on this node.
func (c *Coordinator) checkLocalBlock(clientID string) error {
	client, err := c.Ledger.GetView().ReadClient(c.Ledger.Replica, computeClientKey(clientID))
	if err != nil {
		return err
	}
	return c.checkBlock(clientID, client)
}

// checkUploadBlock refuses a new update of a blocked client. It confirms a refusal by a linearizable read.
func (c *Coordinator) checkUploadBlock(ctx context.Context, clientID string, sequence uint64) error {
	if c.checkLocalBlock(clientID) == nil {
		return nil
	}
	view, err := c.readTaskView(ctx)
	if err != nil {
		return err
	}
	client, err := view.ReadClient(c.Ledger.Replica, computeClientKey(clientID))
	if err != nil || sequence <= client.Sequence {
		return err
	}
	return c.checkBlock(clientID, client)
}

// checkBlock refuses a blocked client. Only the default task records a block from before this task was created or restored.
func (c *Coordinator) checkBlock(clientID string, client *ledgerpb.Client) (err error) {
	if !client.Blocked && c.TaskName != api.DefaultTaskName {
		client, err = c.DefaultLedger.GetView().ReadClient(c.DefaultLedger.Replica, computeClientKey(clientID))
	}
	if client.Blocked {
		return newBlockedProblem()
	}
	return err
}

func newBlockedProblem() error {
	return api.NewProblem(api.CodeClientBlocked, "an operator blocked this client")
}
