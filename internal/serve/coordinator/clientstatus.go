package coordinator

import (
	"context"
	"errors"
	"math"

	"github.com/acfl/acfl/api"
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
	if group := state.View.ResolveGroup(record.Group); group != nil {
		status.Group, status.ReceiptAgeSeconds = new(state.View.GetLabel(group.Id)), uint64(client.SecondsSinceUpdate)
		task.Group = state.Router.GetPacingGroup(group.Id)
	}
	// An unused Pacer has no backlog and a Draw of 0 adds no delay, so this is the earliest invitation.
	client.Stage, client.IsEligible = pacing.StageAsk, true
	deferral := new(pacing.Pacer).DecideCheckIn(task, client, 0)
	status.Deferral, status.NextUploadSeconds = deferral.Reason, uint64(math.Ceil(deferral.Seconds))
	return status, nil
}
