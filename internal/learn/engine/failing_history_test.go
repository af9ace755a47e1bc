package engine

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// errorRecorder collects the messages of Errorf instead of failing its test.
type errorRecorder struct {
	testing.TB
	messages []string
}

func (r *errorRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

// listViolations runs the history of TestRandomHistoriesKeepEveryGuarantee with randomSeed, up to its first violation.
func listViolations(t *testing.T, randomSeed uint64, isFormat5 bool) []string {
	h, recorder := newHistory(t, randomSeed), &errorRecorder{TB: t}
	h.t = recorder
	for epoch := 0; epoch < historyEpochCount && len(recorder.messages) == 0; epoch++ {
		updates := h.drawUpdates()
		for index := range updates {
			updates[index].IsFormat5 = isFormat5
		}
		if h.runCheckedEpoch(updates); h.random.IntN(6) == 0 {
			h.applyRandomOperation()
		}
	}
	return recorder.messages
}

func TestPredictionDoesNotRaiseTheLossOfATinyGroup(t *testing.T) {
	violations := listViolations(t, 57, false)
	require.True(t, len(violations) == 0, "%v", violations)
}

func TestNoClientDominatesAReleaseOfADivergedModel(t *testing.T) {
	violations := listViolations(t, 20, true)
	require.True(xfail.Mark(t), len(violations) == 0, "%v", violations)
}
