package ledger

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

func TestEndGenerationFencesEarlierAccept(t *testing.T) {
	h := newHarness(t)
	earlier := h.buildAccept("a", 1, "body", 1)
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_EndGeneration{EndGeneration: &ledgerpb.EndGeneration{}}})
	h.expectDecision(earlier, Fenced)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
}
