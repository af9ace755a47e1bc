package ledger

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// After a leader change, the log can hold an Accept twice. Its client is told the first verdict.
func TestSecondCopyOfBlockedAcceptIsFencedAfterUnblock(t *testing.T) {
	h := newHarness(t)
	changeClient := func(action ledgerpb.ChangeClient_Action) {
		change := &ledgerpb.ChangeClient{OperationId: []byte{byte(action)}, Client: []byte("a"), Action: action}
		h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}})
	}
	refused := h.buildAccept("a", 1, "body", 1)
	changeClient(ledgerpb.ChangeClient_ACTION_BLOCK)
	h.expectDecision(refused, Blocked)
	changeClient(ledgerpb.ChangeClient_ACTION_UNBLOCK)
	changeClient(ledgerpb.ChangeClient_ACTION_ERASE)
	h.expectDecision(refused, Fenced)

	for sequence := range uint64(2) {
		h.expectDecision(h.buildAccept("a", 1+sequence, "body", 1), Accepted)
	}
	h.expectDecision(refused, Superseded)
	if client := require.Value(h.GetView().ReadClient(h.store, []byte("a"))); client.UnblockCount != 1 {
		t.Errorf("the unblock count is %d, expected 1", client.UnblockCount)
	}
}
