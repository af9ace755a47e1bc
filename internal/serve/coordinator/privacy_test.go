package coordinator

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBudgetCountsTheWindowsOfARestoreBeforeItsCatalogIsDecoded(t *testing.T) {
	mechanism := privacy.NewMechanism(api.PrivacyOptions{Epsilon: 8, WindowSeconds: 10})
	view := &ledger.View{
		Control: &ledgerpb.Control{
			Task: &ledgerpb.Task{Windows: &ledgerpb.Windows{DurationMilliseconds: 10_000, OffsetMilliseconds: 25_000}},
		},
		Catalog: &ledgerpb.Catalog{TaskTimeMilliseconds: 6_000},
	}
	budget := describeBudget(*mechanism, view)
	require.True(t, budget.Window == 4 && budget.WindowRemainingSeconds == 9, "the budget is %+v, expected 9 s of window 4", budget)
}
