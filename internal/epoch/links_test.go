package epoch

import (
	"log/slog"
	"slices"
	"testing"
)

func TestCheckExcludesFurtherNodesOnlyForAnOverdueEpoch(t *testing.T) {
	m := &linkMonitor{Runner: &Runner{Options: Options{Logger: slog.New(slog.DiscardHandler)}}}
	for _, step := range []struct {
		isOverdue                bool
		slowNodes, expectedNodes []uint64
	}{
		{true, []uint64{1, 2}, []uint64{1, 2}},
		{false, []uint64{2, 3}, []uint64{2}},
		{true, []uint64{3}, []uint64{3}},
		{false, []uint64{4}, nil},
	} {
		if m.endEpoch(); step.isOverdue {
			m.beginEpoch(-maxLinkCheckDelay)
		}
		isDue, mayExclude := m.isCheckDue()
		if m.setExcludedNodes(step.slowNodes, mayExclude); !isDue || !slices.Equal(m.excludedNodes, step.expectedNodes) {
			t.Errorf("%+v: isDue is %v, and the excluded nodes are %v", step, isDue, m.excludedNodes)
		}
	}
}
