package check

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestFalseFifthAmongTiesPassesNoTrial(t *testing.T) {
	result := runTrial(&State{}, func(client int) Report {
		if client%5 != 0 {
			return newReport(client, 0, 0, 0)
		}
		return newReport(client, 0, 0, -0.5)
	})
	require.True(xfail.Mark(t), result.Verdict != Result_VERDICT_PASSED, "a fifth of the reports passed the trial: %v", result)
}
