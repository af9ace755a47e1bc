package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/metric"
	"github.com/acfl/acfl/internal/serve/ticket"
	"github.com/acfl/acfl/internal/storage/catalog"
)

func (c *Coordinator) newApplicant(state *catalog.State, request api.CheckInRequest, client *ledgerpb.Client) check.Applicant {
	return check.Applicant{
		Client:      grouping.ComputeClientKey(request.ClientID).GetContributorID(),
		Draw:        c.TicketKeys.ComputeDraw(client.Sequence, state.Task.ID, request.ClientID),
		Balance:     float64(c.Ledger.GetView().ComputeBalance(client)) / grouping.BalanceOne,
		HasReported: client.HasReported,
		OnlyTrains:  !request.IsEvaluator,
	}
}

// buildEvaluationRequest names the models of assignment.
func (c *Coordinator) buildEvaluationRequest(
	state *catalog.State, assignment engine.Assignment, clientID string, formatURL func(engine.Vector) string,
) (request api.EvaluationRequest, err error) {
	if assignment.TrainingModel != nil {
		request.TrainingURL = formatURL(assignment.TrainingModel)
	}
	for _, model := range assignment.Models {
		request.URLs = append(request.URLs, formatURL(model))
	}
	if assignment.Request != nil {
		request.Ticket, err = c.TicketKeys.SignEvaluation(
			ticket.Evaluation{Request: *assignment.Request, IssueTimeUnixSeconds: c.Now().Unix()}, state.Task.ID, clientID)
	}
	return request, err
}

// ReportEvaluation returns once the ledger holds a client's losses. The next epoch decides whether they still count.
func (c *Coordinator) ReportEvaluation(ctx context.Context, clientID string, report api.EvaluationReport) error {
	ctx, end := c.beginRequest(ctx, nil)
	defer end()
	state, err := c.getLocalState(ctx, 0)
	if err != nil {
		return err
	}
	evaluation, err := c.TicketKeys.VerifyEvaluation(report.Ticket, state.Task.ID, clientID)
	if err != nil {
		return api.NewProblem(api.CodeInvalidTicket, "ticket must be the value of %s: %v", api.HeaderEvaluationTicket, err)
	}
	if err := c.checkTicketAge(evaluation.IssueTimeUnixSeconds); err != nil {
		return err
	}
	if report.ServedLoss == nil {
		return api.NewProblem(api.CodeInvalidRequest, "served_loss must be a number")
	}
	if len(report.Losses) != evaluation.CountModels() {
		return api.NewProblem(api.CodeInvalidRequest, "losses has %d elements, expected one for each of the %d models of %s",
			len(report.Losses), evaluation.CountModels(), api.HeaderEvaluationURLs)
	}
	record := &ledgerpb.Report{
		Group: evaluation.Group, Trial: evaluation.Trial, RunnerUp: evaluation.RunnerUp,
		IncludesHead: evaluation.IncludesHead, Foreign: evaluation.IsForeign,
		TaskTime: evaluation.TaskTime, ServedLoss: convertLoss(report.ServedLoss),
	}
	for _, loss := range report.Losses {
		record.Losses = append(record.Losses, convertLoss(loss))
	}
	return c.proposeReport(ctx, clientID, record)
}

// ReportMetrics returns once the ledger holds a client's metrics, or the reason for which its round failed.
func (c *Coordinator) ReportMetrics(ctx context.Context, clientID string, report api.MetricsReport) error {
	ctx, end := c.beginRequest(ctx, nil)
	defer end()
	state, err := c.getLocalState(ctx, 0)
	if err != nil {
		return err
	}
	request, err := c.TicketKeys.VerifyMetrics(report.Ticket, state.Task.ID, clientID)
	if err != nil {
		return api.NewProblem(api.CodeInvalidTicket, "ticket must be the value of %s: %v", api.HeaderMetricsTicket, err)
	}
	if err := c.checkTicketAge(request.IssueTimeUnixSeconds); err != nil {
		return err
	}
	// The check-in's node can have had newer settings.
	if state, err = c.getLocalState(ctx, request.SettingsVersion); err != nil {
		return err
	}
	parsed, err := metric.ParseReport(report, state.Settings.Metrics)
	if err != nil {
		return err
	}
	parsed.SettingsVersion = request.SettingsVersion
	encoded, err := json.Marshal(parsed)
	if err != nil {
		return err
	}
	return c.proposeReport(ctx, clientID, &ledgerpb.Report{Group: state.View.ResolveGroup(request.Group).GetId(), Metrics: encoded})
}

func (c *Coordinator) proposeReport(ctx context.Context, clientID string, record *ledgerpb.Report) error {
	// The ledger knows only this task's blocks. One that this node finds may have been lifted.
	if c.checkLocalBlock(clientID) != nil {
		_, err := c.readView(ctx)
		if err := cmp.Or(err, c.checkLocalBlock(clientID)); err != nil {
			return err
		}
	}
	record.Client = computeClientKey(clientID)
	err := c.Ledger.ProposeReport(ctx, record)
	if errors.Is(err, ledger.ErrRejected) {
		return newBlockedProblem()
	}
	return err
}

// convertLoss maps a loss that is nil or beyond the range of float32 to the largest value.
func convertLoss(loss *float64) float32 {
	if loss == nil || math.Abs(*loss) > math.MaxFloat32 {
		return math.MaxFloat32
	}
	return float32(*loss)
}
