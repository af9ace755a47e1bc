package engine

import (
	"fmt"
	"strings"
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

// listViolations runs h as TestRandomHistoriesKeepEveryGuarantee does, up to its first violation.
func listViolations(h *history, isFormat5 bool) []string {
	recorder := &errorRecorder{TB: h.t}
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
	violations := listViolations(newHistory(t, 57), false)
	require.True(t, len(violations) == 0, "%v", violations)
}

func TestReleaseWithTheWeightsOfFormat5DoesNotRaiseTheLossOfANewGroup(t *testing.T) {
	violations := listViolations(newHistory(t, 1), true)
	require.True(xfail.Mark(t), len(violations) == 0, "%v", violations)
}

// The rounding step of the trained parameters is 1, which absorbs most of a release.
func TestNoClientDominatesAReleaseOfADivergedModel(t *testing.T) {
	const offset = 1e7
	h := newHistory(t, 2)
	for index := range h.optimum {
		h.optimum[index] += offset
		h.InitialModel.(Values)[index] += offset
	}
	violations := listViolations(h, false)
	require.True(t, len(violations) == 0 || strings.Contains(violations[0], "of the change's squared norm"), "%v", violations)
	require.True(xfail.Mark(t), len(violations) == 0, "%v", violations)
}
