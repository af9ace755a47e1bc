package coordinator

import (
	"errors"
	"math"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/pacing"
	"github.com/acfl/acfl/internal/serve/ticket"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// getStage treats an invalid or expired invitation as absent.
func (c *Coordinator) getStage(request api.CheckInRequest) pacing.Stage {
	switch {
	case request.IsAsk:
		return pacing.StageAsk
	case len(request.Body) == 0:
		return pacing.StageRefresh
	}
	issueTime, err := c.TicketKeys.VerifyInvitation(request.Invitation, request.TaskID, request.ClientID)
	if err != nil || c.Now().Sub(time.Unix(issueTime, 0)).Seconds() > pacing.InvitationLifetimeSeconds {
		return pacing.StageUninvited
	}
	return pacing.StageInvited
}

// computePriority returns the pressure up to which the client's requests are admitted. In a private task it depends on no other client.
func (c *Coordinator) computePriority(view *ledger.View, record *ledgerpb.Client) float64 {
	client := pacing.Client{Balance: float64(view.ComputeBalance(record)) / grouping.BalanceOne}
	if state := c.Catalog.GetLoaded(); state != nil && state.Privacy == nil {
		if group := state.View.ResolveGroup(record.Group); group != nil {
			return client.ComputePriority(state.Router.GetPacingGroup(group.Id))
		}
	}
	return client.Balance
}

// newPacingClient sets the fields that follow from the ledger.
func newPacingClient(view *ledger.View, clientID string, record *ledgerpb.Client) pacing.Client {
	client := pacing.Client{
		Round: pacing.Round{Client: grouping.ComputeClientKey(clientID).GetContributorID(), LastIndex: record.Index},
		IsNew: record.Index == 0,
		SecondsSinceUpdate: max(
			catalog.ConvertToSeconds(view.GetSealedTaskTime())-catalog.ConvertToSeconds(record.TaskTimeMilliseconds), 0),
		Balance: float64(view.ComputeBalance(record)) / grouping.BalanceOne,
	}
	if view.IsWindowExhausted(record) {
		client.WindowSeconds = float64(computeNextUploadSeconds(view, clientID))
	}
	return client
}

// paceClient adds the invitation or the deferral of a client of group to reply, and what its round is sampled for.
func (c *Coordinator) paceClient(
	reply *api.CheckInReply, state *catalog.State, request api.CheckInRequest, record *ledgerpb.Client, group uint64, stage pacing.Stage,
) (err error) {
	view, taskID, now := c.Ledger.GetView(), state.Task.ID, c.Now().Unix()
	client := newPacingClient(view, request.ClientID, record)
	client.Stage, client.IsEligible, client.Draw = stage, state.Settings.IsEligible(request.ClientID, request.Attributes), rand.Float64()
	deferral := c.pacer.DecideCheckIn(pacing.Task{
		Pacing: state.Settings.Pacing, IsPrivate: state.Privacy != nil, Group: state.Router.GetPacingGroup(group),
		Capacity: c.getCapacity(state), NodeCount: c.countReachable(view.Control.Voters),
	}, client, time.Since(c.startTime).Seconds())
	if deferral.Reason == api.DeferralQuota {
		c.quotaRefusals.Inc()
	}
	if deferral.Reason != "" {
		c.deferrals.WithLabelValues(string(deferral.Reason)).Inc()
		reply.Deferral, reply.NextUploadSeconds = deferral.Reason, uint64(math.Ceil(deferral.Seconds))
	} else if len(request.Body) == 0 {
		reply.Invitation, err = c.TicketKeys.SignInvitation(now, taskID, request.ClientID)
	}
	// A private task takes no report, and its sample would depend on exact counts.
	if err != nil || state.Privacy != nil || !client.IsEligible {
		return err
	}
	// Neither repeated check-ins nor frequent updates give a client another draw within a day.
	day := uint64(state.TaskTime / api.RefreshIntervalSeconds)
	if reply.SkipsLocal = !state.Router.IsMeasured(group, c.TicketKeys.ComputeDraw(^day, taskID, request.ClientID)); !reply.SkipsLocal {
		metrics := ticket.Metrics{Group: group, SettingsVersion: state.View.Catalog.SettingsVersion, IssueTimeUnixSeconds: now}
		reply.MetricsTicket, err = c.TicketKeys.SignMetrics(metrics, taskID, request.ClientID)
	}
	return err
}

// getCapacity combines the limits by which checkUploadCapacity refuses an upload.
func (c *Coordinator) getCapacity(state *catalog.State) pacing.Capacity {
	limit, load := c.Capacity.GetLimit(), float64(c.requestLoad.Load())
	congestionRate := c.congestion.AddSample(time.Now(), c.Ledger.GetView().Counters.Accepted, load/congestedLoad)
	limit.UpdatesPerSecond = min(limit.UpdatesPerSecond, congestionRate)
	limit.Pressure = max(limit.Pressure, computePressure(load, congestedLoad, checkInHardLimit))
	combined := pacing.Capacity{UpdatesPerSecond: limit.UpdatesPerSecond, Pressure: limit.Pressure, Reason: api.DeferralCapacity}
	if limit.IsStalled {
		combined.Pressure = 1
	} else if quota := state.Settings.Quota.MaxUpdatesPerSecond; quota > 0 && quota < limit.UpdatesPerSecond {
		combined = pacing.Capacity{
			UpdatesPerSecond: quota, Pressure: max(limit.Pressure, c.Capacity.GetQuotaPressure()), Reason: api.DeferralQuota,
		}
	}
	combined.NodeShare = limit.IngressShare
	return combined
}

// DescribeClientTask reads this node's ledger, and no model, so a task that has lost a blob does not fail the list of all.
func (c *Coordinator) DescribeClientTask(clientID string, attributes url.Values) (_ api.ClientTask, isEligible bool, _ error) {
	view := c.Ledger.GetView()
	if !view.HasTask() {
		return api.ClientTask{}, false, nil
	}
	settings, err := catalog.ReadSettings(view)
	if err != nil || settings.Ended || !settings.IsEligible(clientID, attributes) {
		return api.ClientTask{}, false, err
	}
	err = c.checkLocalBlock(clientID)
	if _, isBlocked := errors.AsType[*api.Problem](err); isBlocked {
		return api.ClientTask{}, false, nil
	}
	return api.ClientTask{Name: c.TaskName, TaskID: view.Control.Task.Id, ModelID: catalog.GetDefinitionID(view.Control.Task)}, true, err
}
