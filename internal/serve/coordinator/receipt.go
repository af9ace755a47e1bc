package coordinator

import (
	"context"
	"errors"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func (c *Coordinator) buildReply(verdict ledger.Verdict, request api.UploadRequest) (api.Receipt, error) {
	switch view, sequence := c.Ledger.GetView(), request.Sequence; verdict.Decision {
	case ledger.Accepted, ledger.Duplicate:
		receipt := buildReceipt(view, verdict.Client)
		receipt.Duplicate = verdict.Decision == ledger.Duplicate
		return receipt, nil
	case ledger.Conflict:
		return api.Receipt{}, api.NewProblem(api.CodeSequenceConflict, "sequence %d was accepted with another body", sequence)
	case ledger.Superseded:
		return api.Receipt{}, api.NewProblem(api.CodeSequenceSuperseded,
			"sequence %d is below the last accepted sequence, %d", sequence, verdict.Client.Sequence)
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

// FindReceipt returns the receipt of the accepted upload that has the sequence number and the declared digest of request,
// which needs no body. It returns nil for any other upload.
func (c *Coordinator) FindReceipt(ctx context.Context, request api.UploadRequest) (*api.Receipt, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return nil, err
	}
	client, err := view.ReadClient(c.Ledger.Replica, computeClientKey(request.ClientID))
	if err != nil || client.Sequence != request.Sequence || client.DeclaredDigest != request.DeclaredDigest || client.DeclaredDigest == 0 {
		return nil, err
	}
	receipt := buildReceipt(view, client)
	receipt.Duplicate = true
	return &receipt, nil
}
