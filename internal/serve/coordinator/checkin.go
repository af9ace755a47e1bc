package coordinator

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/pacing"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/serve/ticket"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	// baseCost keeps differences of sync time that delay no request from unbalancing the load.
	baseCost = time.Millisecond
	// The leader answers sooner than a follower and would attract requests, although all others wait for its link.
	// Its work for each update grows with the voter count, and so does the factor on its cost.
	minLeaderCostFactor       = 2
	votersPerLeaderCostFactor = 6
)

// CheckIn returns the client's group and the model to deploy, and invites or defers the client. It writes nothing.
func (c *Coordinator) CheckIn(ctx context.Context, request api.CheckInRequest) (reply api.CheckInReply, err error) {
	stage := c.getStage(request)
	if stage == pacing.StageUninvited {
		if err := c.checkTrainingCapacity(request.ClientID); err != nil {
			return api.CheckInReply{}, err
		}
	}
	if err := c.checkCheckInQuota(func(limiter *rate.Limiter) bool { return c.chargeCheckIn(limiter, request, stage) }); err != nil {
		return api.CheckInReply{}, err
	}
	if stage == pacing.StageUninvited || stage == pacing.StageInvited {
		// The charge precedes the wait for the state, since any number of simultaneous check-ins would pass otherwise.
		c.Capacity.ChargeRound()
		defer func() {
			if err != nil || reply.Deferral != "" {
				c.Capacity.RefundRound()
			}
		}()
	}
	ctx, end := c.beginRequest(ctx, request.Body)
	defer end()
	state, err := c.readState(ctx)
	if err != nil {
		return api.CheckInReply{}, err
	}
	return c.answerCheckIn(ctx, state, request, stage)
}

// chargeCheckIn takes one token for each round. A blocked client takes none, and is refused later.
func (c *Coordinator) chargeCheckIn(limiter *rate.Limiter, request api.CheckInRequest, stage pacing.Stage) (isAllowed bool) {
	if stage == pacing.StageInvited && c.pacer.RedeemInvitation(request.Invitation) ||
		stage == pacing.StageRefresh && c.pacer.RedeemRefresh(request.ClientID) || c.checkLocalBlock(request.ClientID) != nil {
		return true
	}
	if isAllowed = limiter.Allow(); isAllowed && stage == pacing.StageAsk {
		c.pacer.PrepayRefresh(request.ClientID)
	}
	return isAllowed
}

func (c *Coordinator) answerCheckIn(
	ctx context.Context, state *catalog.State, request api.CheckInRequest, stage pacing.Stage,
) (api.CheckInReply, error) {
	if err := c.checkNotEnded(state); err != nil {
		return api.CheckInReply{}, err
	}
	if request.TaskID != state.Task.ID {
		return api.CheckInReply{}, api.NewProblem(api.CodeTaskMismatch,
			"%s is %q, but the cluster trains task %q", api.HeaderTask, request.TaskID, state.Task.ID)
	}
	client, err := state.View.ReadClient(c.Ledger.Replica, computeClientKey(request.ClientID))
	if err != nil {
		return api.CheckInReply{}, err
	}
	if err := c.checkBlock(request.ClientID, client); err != nil {
		return api.CheckInReply{}, err
	}
	reply := api.CheckInReply{LastSequence: client.Sequence, SettingsVersion: state.View.Catalog.SettingsVersion, Cost: c.computeCost()}
	locale := normalizeLocale(request.Locale)
	deployment, err := selectDeployment(state, client, request, locale)
	if err != nil {
		return api.CheckInReply{}, err
	}
	if reply.Group = deployment.Group; !request.IsAsk {
		if reply.Model, err = c.Catalog.GetDeployedModel(ctx, state, deployment, request.Encoding); err != nil {
			return api.CheckInReply{}, err
		}
	}
	if err := c.paceClient(&reply, state, request, client, deployment.Group, stage); err != nil {
		return api.CheckInReply{}, err
	}
	// A packed model is relative to the base that the client holds for the offer.
	formatURL := func(model engine.Vector) string {
		return api.FormatModelURL(state.FormatModelName(model, request.Encoding), reply.BaseName)
	}
	isEligible := reply.Deferral != api.DeferralIneligible
	var assignment engine.Assignment
	if isEligible {
		assignment = c.assignModels(state, request, client, deployment)
	}
	reply.ModelGroup, reply.Offer = deployment.GetModelGroup(), deployment.DescribeOffer(assignment, formatURL)
	reply.Evaluation, err = c.buildEvaluationRequest(state, assignment, request.ClientID, formatURL)
	if err != nil || len(request.Body) == 0 || !isEligible {
		return reply, err
	}
	c.deployments.WithLabelValues(formatSource(deployment)).Inc()
	reply.Ticket, err = c.issueTicket(state, assignment.Base, request.ClientID)
	if locale != "" {
		reply.Ticket += ticketLocaleSeparator + locale
	}
	return reply, err
}

// assignModels returns what an eligible client trains from and evaluates. Reported losses have no noise, so a private task requests none.
func (c *Coordinator) assignModels(
	state *catalog.State, request api.CheckInRequest, client *ledgerpb.Client, deployment engine.Deployment,
) engine.Assignment {
	switch hasSignature, isPrivate := len(request.Body) > 0, state.Privacy != nil; {
	case hasSignature && (request.IsEvaluator || request.Decides) && !isPrivate:
		return state.Router.AssignApplicant(deployment, c.newApplicant(state, request, client))
	case hasSignature:
		return deployment.Assignment
	case request.IsEvaluator && client.Group != 0 && !isPrivate:
		return state.Router.AssignReporter(deployment, c.newApplicant(state, request, client))
	}
	return engine.Assignment{}
}

// selectDeployment returns the group and the models of the client whose check-in has that locale.
func selectDeployment(state *catalog.State, client *ledgerpb.Client, request api.CheckInRequest, locale string) (engine.Deployment, error) {
	var device registry.Client
	if request.Decides {
		device = registry.NewDecidingClient(request.Incumbent, request.Received)
	} else {
		device.Received = registry.ParseReceived(request.Received)
	}
	if len(request.Body) == 0 {
		if group := state.View.ResolveClientGroup(client); group != 0 {
			return state.Router.SelectModel(group, device), nil
		}
		return state.Router.SelectModel(state.Pool.FindLocaleGroup(locale), device), nil
	}
	signature, err := state.Task.ParseSignature(request.Body)
	if err != nil {
		return engine.Deployment{}, err
	}
	defer bufferpool.PutFloats(signature)
	device.Signature = signature
	return state.Router.SelectModel(assignClient(state, client, signature).Group, device), nil
}

func formatSource(deployment engine.Deployment) string {
	switch deployment.GetModelGroup() {
	case deployment.Group:
		return "own"
	case 0:
		return "initial"
	}
	return "substitute"
}

// computeCost returns the value of api.HeaderCost. Every upload waits for the slowest storage nodes, so a client
// sees the same latency on every node, and could not otherwise tell which one to relieve. See journal/tail-latency.md.
func (c *Coordinator) computeCost() uint64 {
	cost := baseCost + c.Payloads.GetSyncDuration()
	if c.Ledger.Replica.GetHealth().LeaderID == c.NodeID {
		cost *= time.Duration(max(minLeaderCostFactor, len(c.Ledger.GetView().Control.Voters)/votersPerLeaderCostFactor))
	}
	return uint64(cost.Microseconds())
}

func (c *Coordinator) issueTicket(state *catalog.State, base engine.Base, clientID string) (string, error) {
	var modelAge uint64
	// A private task refuses every ticket of a version that a restore discarded.
	if state.Privacy == nil {
		modelAge = base.Version - state.GetFirstVersion(base)
	}
	return c.TicketKeys.Sign(ticket.Ticket{
		Base:                 base,
		TaskTimeMilliseconds: state.View.Catalog.TaskTimeMilliseconds,
		IssueTimeUnixSeconds: c.Now().Unix(),
		ModelAge:             modelAge,
	}, state.Task.ID, clientID)
}
