package ledger

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestScanEventsFailsOnStoreThatIsOlderThanView(t *testing.T) {
	older, current := newHarness(t), newHarness(t)
	for h, eventCount := range map[*harness]uint64{older: 1, current: 2} {
		for index := range eventCount {
			h.expectApplied(h.buildSeal())
			h.expectApplied(wrapPublish(h.buildPublish(buildMerge(1+index, 3))))
		}
	}
	visit := func(*ledgerpb.Event) bool { return true }
	require.NoError(t, older.GetView().ScanEvents(current.store, 0, visit))
	require.ErrorContains(t, current.GetView().ScanEvents(older.store, 0, visit), "lacks event 2")
}
