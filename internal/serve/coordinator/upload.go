package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Upload makes an update durable, has the ledger accept it, and returns the receipt.
func (c *Coordinator) Upload(ctx context.Context, request api.UploadRequest) (api.Receipt, error) {
	ctx, end := c.beginRequest(ctx, request.Body)
	defer end()
	state, err := c.getLocalState(ctx, 0)
	if err != nil {
		return api.Receipt{}, err
	}
	update := &ledgerpb.Update{
		Client:     computeClientKey(request.ClientID),
		BodyDigest: epoch.ComputeBodyDigest(request.Body),
		Ingress:    c.NodeID,
	}
	observation, err := c.Ledger.ObserveClient(update.Client)
	if err != nil {
		return api.Receipt{}, err
	}
	verdict := classifyUpload(c.Ledger.GetView(), observation.Client, update, request.Sequence)
	// A client's sequence number never falls, so a verdict on it is final even if this node lags.
	if request.Sequence <= verdict.Client.Sequence {
		return c.buildReply(verdict, request)
	}
	properties, refusal := c.evaluateUpload(ctx, state, observation.Client, request, update)
	if refusal != nil || verdict.Decision != ledger.Accepted {
		// Another node may have accepted the update, and a receipt precedes any refusal. A block may be lifted, and a window may have ended.
		if verdict, err = c.reclassifyUpload(ctx, update, request.Sequence); err != nil {
			return api.Receipt{}, err
		}
		if verdict.Decision != ledger.Accepted {
			return c.buildReply(verdict, request)
		}
		if refusal != nil {
			return api.Receipt{}, refusal
		}
	}
	// Any number of uploads can have been admitted while this one's body was arriving.
	if c.Capacity.GetQuotaPressure() > 1 {
		if err := c.checkUpdateQuota(request.ClientID); err != nil {
			return api.Receipt{}, err
		}
	}
	// A packed body shrinks by a quarter. The other encodings would shrink too little for the CPU time.
	payload := request.Body
	if properties.isPacked && c.Ledger.GetView().IsFormatActive(ledger.Format3) {
		payload = c.Epochs.CompressBody(payload)
	}
	if verdict, err = c.commitUpload(ctx, request.Sequence, payload, update, observation); err != nil {
		return api.Receipt{}, err
	}
	receipt, err := c.buildReply(verdict, request)
	receipt.IsEvaluationRequested = properties.needsEvaluation
	return receipt, err
}

func classifyUpload(view *ledger.View, client *ledgerpb.Client, update *ledgerpb.Update, sequence uint64) ledger.Verdict {
	decision := ledger.ClassifyUpload(client, sequence, update.BodyDigest)
	if decision == ledger.Accepted && view.IsWindowExhausted(client) {
		decision = ledger.WindowExhausted
	}
	return ledger.Verdict{Decision: decision, Client: client}
}

// reclassifyUpload is classifyUpload on linearizable state.
func (c *Coordinator) reclassifyUpload(ctx context.Context, update *ledgerpb.Update, sequence uint64) (ledger.Verdict, error) {
	view, err := c.readView(ctx)
	if err != nil {
		return ledger.Verdict{}, err
	}
	client, err := view.ReadClient(c.Ledger.Replica, update.Client)
	return classifyUpload(view, client, update, sequence), err
}

// uploadProperties is what evaluateUpload finds apart from the ledger's record.
type uploadProperties struct{ needsEvaluation, isPacked bool }

// evaluateUpload validates the request, lets the seeds compete for it, and stores the outcome in update.
func (c *Coordinator) evaluateUpload(ctx context.Context, state *catalog.State, client *ledgerpb.Client, request api.UploadRequest, update *ledgerpb.Update) (uploadProperties, error) {
	signedTicket, locale, _ := strings.Cut(request.Ticket, ticketLocaleSeparator)
	base, err := c.TicketKeys.Verify(signedTicket, state.Task.ID, request.ClientID)
	if err == nil {
		update.Locale, err = normalizeLocale(locale)
	}
	if err != nil {
		return uploadProperties{}, api.NewProblem(api.CodeInvalidTicket, "%s: %v", api.HeaderTicket, err)
	}
	if err := c.checkTicketAge(base.IssueTimeUnixSeconds); err != nil {
		return uploadProperties{}, err
	}
	if request.ExampleCount == 0 {
		return uploadProperties{}, api.NewProblem(api.CodeInvalidExampleCount, "%s must be an integer from 1 to 4294967295", api.HeaderExampleCount)
	}
	parsed, err := state.Task.ParseUpdate(request.Body)
	if err != nil {
		return uploadProperties{}, err
	}
	defer bufferpool.PutFloats(parsed.Signature)
	if err := c.requireFormat(ledger.Format2, "an update"); err != nil {
		return uploadProperties{}, err
	}
	if state, err = c.getLocalState(ctx, base.Version); err != nil {
		return uploadProperties{}, err
	}
	if err := c.checkNotEnded(state); err != nil {
		return uploadProperties{}, err
	}
	if err := checkPrivateBase(state, base); err != nil {
		return uploadProperties{}, err
	}
	update.CohortMember = state.Privacy != nil && request.IsCohortMember
	sketch := state.Task.SketchUpdate(parsed)
	defer bufferpool.PutFloats(sketch)
	evaluated := state.EvaluateUpdate(engine.Upload{
		Base:             base.Base,
		StalenessSeconds: state.TaskTime - catalog.ConvertToSeconds(base.TaskTimeMilliseconds),
		Signature:        parsed.Signature,
		DeltaSketch:      sketch,
		DeltaNorm:        parsed.DeltaNorm,
		ExampleCount:     request.ExampleCount,
		ServedLoss:       parsed.ServedLoss,
		LocalLoss:        parsed.LocalLoss,
	}, assignClient(state, client, parsed.Signature))
	update.Group, update.Statistics = evaluated.Group, evaluated.MarshalStatistics(state.View.IsFormatActive(ledger.Format3))
	update.Alignment, update.BaseVersion = evaluated.Alignment, evaluated.BaseVersion
	update.BaseLagging, update.Evaluator = evaluated.IsBaseLagging, evaluated.IsEvaluator
	return uploadProperties{state.NeedsEvaluation(&evaluated), parsed.IsPacked}, nil
}

func (c *Coordinator) checkTicketAge(issueTimeUnixSeconds int64) error {
	if age := c.Now().Sub(time.Unix(issueTimeUnixSeconds, 0)); age > c.TicketLifetime {
		return api.NewProblem(api.CodeTicketExpired, "the ticket is %s old; the limit is %s", age.Round(time.Second), c.TicketLifetime)
	}
	return nil
}

// commitUpload replicates the payload and proposes Accept, with a new attempt each time that the ledger fences one.
func (c *Coordinator) commitUpload(ctx context.Context, sequence uint64, payload []byte, update *ledgerpb.Update, observation *ledgerpb.Observation) (ledger.Verdict, error) {
	for {
		view := c.Ledger.GetView()
		update.Attempt, update.Stamp = c.attempts.generateAttemptID(), view.GetOpenEpoch()
		if err := c.Payloads.Replicate(ctx, catalog.GetPayloadKey(update), payload, view.Control.Voters); err != nil {
			c.Capacity.ChargeFailedUpload()
			return ledger.Verdict{}, fmt.Errorf("replicate the payload: %w", err)
		}
		verdict, err := c.proposeAccept(ctx, &ledgerpb.Accept{
			Update: update, Sequence: sequence, Generation: view.Control.Generation, Observation: observation, Window: view.GetOpenWindow(),
		})
		if err != nil || verdict.Decision != ledger.Fenced {
			return verdict, err
		}
	}
}

// generateID returns a random 128-bit ID for an operation.
func generateID() []byte {
	id := make([]byte, 16)
	rand.Read(id)
	return id
}

func (c *Coordinator) buildReply(verdict ledger.Verdict, request api.UploadRequest) (api.Receipt, error) {
	switch view, sequence := c.Ledger.GetView(), request.Sequence; verdict.Decision {
	case ledger.Accepted, ledger.Duplicate:
		receipt := buildReceipt(view, verdict.Client)
		receipt.Duplicate = verdict.Decision == ledger.Duplicate
		return receipt, nil
	case ledger.Conflict:
		return api.Receipt{}, api.NewProblem(api.CodeSequenceConflict, "sequence %d was accepted with another body", sequence)
	case ledger.Superseded:
		return api.Receipt{}, api.NewProblem(api.CodeSequenceSuperseded, "sequence %d is below the last accepted sequence, %d", sequence, verdict.Client.Sequence)
	case ledger.Blocked:
		return api.Receipt{}, newBlockedProblem()
	case ledger.WindowExhausted:
		return api.Receipt{}, newWindowProblem(view, request.ClientID)
	case ledger.EpochFull:
		// After a leader change the log can hold a second copy of the Accept, which the next epoch may admit.
		return api.Receipt{}, api.NewProblem(api.CodeOutcomeUnknown, "the open epoch holds its limit of %d updates", ledger.MaxEpochUpdates)
	default:
		return api.Receipt{}, errors.New("the attempt was fenced")
	}
}

func newBlockedProblem() error {
	return api.NewProblem(api.CodeClientBlocked, "an operator blocked this client")
}

func buildReceipt(view *ledger.View, client *ledgerpb.Client) api.Receipt {
	receipt := api.Receipt{
		Sequence: client.Sequence,
		Group:    client.Group,
		Epoch:    client.Epoch,
		Index:    client.Index,
		Balance:  float64(client.Balance) / grouping.BalanceOne,
	}
	if view.IsPrivate() {
		receipt.Index = 0 // It counts the updates of other clients.
	}
	return receipt
}

// GetLatestReceipt returns the receipt of the client's last accepted update.
func (c *Coordinator) GetLatestReceipt(ctx context.Context, clientID string) (api.Receipt, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.Receipt{}, err
	}
	client, err := view.ReadClient(c.Ledger.Replica, computeClientKey(clientID))
	if err == nil && client.Sequence == 0 {
		err = api.NewProblem(api.CodeReceiptNotFound, "this client has no accepted update")
	}
	return buildReceipt(view, client), err
}
