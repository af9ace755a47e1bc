package verify

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"

	"github.com/acfl/acfl/api"
)

// Erasure is one request to erase a client. Unless it is acknowledged, it may take effect at any later time.
type Erasure struct {
	Client int
	// AcknowledgedSequence is the client's last acknowledged sequence before the request.
	AcknowledgedSequence uint64
	// LaterReceipt is the client's last receipt after the acknowledgment of the erasure, if both succeeded.
	LaterReceipt *api.Receipt
}

// eraseRecentClient erases the client of one of the last updates, which may be in flight, unpublished or held.
func (r *Run) eraseRecentClient(ctx context.Context) error {
	const recentUpdateCount = 20
	var erasure *Erasure
	r.recordHistory(func(history *History) {
		if count := len(history.Updates); count > 0 {
			index := history.Updates[count-1-rand.N(min(count, recentUpdateCount))].Client
			erasure = &Erasure{Client: index, AcknowledgedSequence: r.workload.clients[index].acknowledgedSequence.Load()}
			history.Erasures = append(history.Erasures, erasure)
		}
	})
	if erasure == nil {
		return errors.New("no client has sent an update")
	}
	path := "/v1/clients/" + r.workload.clients[erasure.Client].id
	q := request{kind: RequestAdmin, method: http.MethodDelete, path: path}
	if _, err := r.sendRequest(ctx, r.chooseReadyEndpoint(), q); err != nil {
		return err
	}
	var status api.ClientStatus
	if _, err := r.sendJSON(ctx, r.chooseReadyEndpoint(), path, nil, &status); err != nil {
		return err
	}
	r.recordHistory(func(*History) { erasure.LaterReceipt = cmp.Or(status.Receipt, &api.Receipt{}) })
	return nil
}

// isErasedReceipt reports whether receipt has only what deduplication needs.
func isErasedReceipt(receipt api.Receipt) bool {
	return receipt == api.Receipt{Sequence: receipt.Sequence, Duplicate: receipt.Duplicate}
}

// checkErasures verifies that an erasure removes the client's receipt but not its sequence number, and no other client's.
func checkErasures(history *History, result *CheckResult) {
	isErased := map[int]bool{}
	for _, erasure := range history.Erasures {
		isErased[erasure.Client] = true
		if erasure.LaterReceipt == nil || erasure.AcknowledgedSequence == 0 {
			continue
		}
		result.ObservationCount++
		receipt, sequence := *erasure.LaterReceipt, erasure.AcknowledgedSequence
		if receipt.Sequence < sequence || receipt.Sequence == sequence && !isErasedReceipt(receipt) {
			result.addViolation("client %d was erased after update %d, and then has the receipt %+v", erasure.Client, sequence, receipt)
		}
	}
	for _, update := range history.Updates {
		if update.HasErasedReceipt && !isErased[update.Client] {
			result.addViolation("%v has lost its receipt without an erasure", update)
		}
	}
}
