package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { checksInvariants = true }

func TestViolatedInvariantPanics(t *testing.T) {
	editControl := func(modify func(*ledgerpb.Control)) func(*harness) {
		return func(h *harness) { h.updateControl(h.store, modify) }
	}
	for expected, corrupt := range map[string]func(*harness){
		"leads to no live group":   func(h *harness) { h.view.lineage = h.view.addEvents([]*ledgerpb.Event{buildMerge(9, 9)}) },
		"and the successor 2":      func(h *harness) { h.view.lineage = h.view.addEvents([]*ledgerpb.Event{buildMerge(1, 2)}) },
		"but the counters are":     func(h *harness) { h.view.Counters.Accepted++ },
		"without a sealed epoch":   editControl(func(control *ledgerpb.Control) { control.Sealed = nil }),
		"the first held epoch is":  editControl(func(control *ledgerpb.Control) { control.FirstHeldEpoch = 0 }),
		"is unknown or held":       editControl(func(control *ledgerpb.Control) { control.Sealed.HeldGroups = []uint64{1, 2} }),
		"the generation fell":      editControl(func(control *ledgerpb.Control) { control.Generation-- }),
		"follow the open epoch":    editControl(func(control *ledgerpb.Control) { control.PendingErasures = buildErasures("a", 4) }),
		"of epoch 1 is held":       editControl(func(control *ledgerpb.Control) { control.PendingErasures = buildErasures("a", 2) }),
		"differ in the batch keys": func(h *harness) { h.openKeys = nil; editControl(func(*ledgerpb.Control) {})(h) },
	} {
		t.Run(expected, func(t *testing.T) {
			h := newHarness(t)
			sealHoldingFirstGroup := func() {
				seal := h.buildSeal()
				seal.GetSeal().HeldGroups = []uint64{1}
				h.expectApplied(seal)
			}
			h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
			sealHoldingFirstGroup()
			h.expectApplied(wrapPublish(h.buildPublish()))
			h.expectDecision(h.buildAccept("b", 1, "body", 2), Accepted)
			sealHoldingFirstGroup()
			defer func() {
				message := fmt.Sprint(recover())
				require.True(t, strings.Contains(message, expected), "the panic is %q, expected %q", message, expected)
			}()
			require.NoError(t, h.set.runChecked(h.store, func() error {
				corrupt(h)
				return nil
			}))
		})
	}
}

func buildErasures(client string, epoch uint64) []*ledgerpb.Erasure {
	return []*ledgerpb.Erasure{{Client: []byte(client), Epoch: epoch}}
}
