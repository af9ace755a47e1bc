package ledger

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestErasureRemovesLossOfOnlyClientFromLegacyHistory(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	// Release 0.3.0 samples a group's loss even if it is that of one client.
	h.runSampledEpoch(10)
	hasLoss := func() bool {
		samples, _ := h.readHistory(1)
		return slices.ContainsFunc(samples, func(sample *ledgerpb.GroupSample) bool { return sample.ServedLoss != nil })
	}
	require.True(t, hasLoss(), "the history of group 1 has no loss before the erasure")
	h.expectApplied(wrapClientChange("1", "a", ledgerpb.ChangeClient_ACTION_ERASE))
	h.runEpoch()
	h.runEpoch()
	require.True(xfail.Mark(t), !hasLoss(), "the history of group 1 has the loss of its erased client")
}
