package ledger

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestErasureIsPendingUntilItsEpochIsPublished(t *testing.T) {
	h := newHarness(t)
	h.expectApplied(wrapClientChange("1", "a", ledgerpb.ChangeClient_ACTION_ERASE))
	h.expectApplied(h.buildSeal())
	h.expectApplied(wrapClientChange("2", "b", ledgerpb.ChangeClient_ACTION_ERASE))
	for _, expected := range []string{"a", "b", ""} {
		require.NoError(t, h.Load(h.store))
		var clients string
		for _, erasure := range h.GetView().ListSealedErasures() {
			clients += string(erasure.Client)
		}
		if clients != expected {
			t.Errorf("epoch %d erases %q, expected %q", h.GetView().Control.Sealed.Epoch, clients, expected)
		}
		h.expectApplied(wrapPublish(h.buildPublish()))
		h.expectApplied(h.buildSeal())
	}
	if client := h.expectDecision(h.buildAccept("b", 1, "body", 1), Accepted); client.ErasedEpoch != 2 {
		t.Errorf("a later update left the record %v, expected erased epoch 2", client)
	}
	h.expectApplied(wrapPublish(h.buildPublish()))
	if h.expectApplied(h.buildSeal()); !h.GetView().SealedUpdates[0].WasErased {
		t.Error("that update does not record the erasure")
	}
}

func TestPendingErasuresAreBounded(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	for index := range maxPendingErasures {
		h.expectApplied(wrapClientChange(fmt.Sprint(index), "b", ledgerpb.ChangeClient_ACTION_ERASE))
	}
	h.expectRejected(wrapClientChange("last", "a", ledgerpb.ChangeClient_ACTION_ERASE))
	h.runEpoch()
	h.expectApplied(wrapClientChange("last", "a", ledgerpb.ChangeClient_ACTION_ERASE))
}
