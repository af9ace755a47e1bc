package baseline

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// Each client overuses a few of the community's tokens. Signatures predict a gain for the clients that share one,
// and their losses refute it.
func TestPersonalVocabulariesDoNotFragmentCommunity(t *testing.T) {
	t.Parallel()
	m := workload.ResizeMixture(1)
	m.ClientCount, m.CheckInCount, m.DurationHours, m.MedianTokenCount, m.QuirkShare = 600, 9500, 100, 1000, 0.2
	w := require.Value(workload.Generate(m, 1))
	e := Experiment{Population: require.Value(simulate.NewPopulation(t.Context(), w)), Config: grouping.DefaultConfig(), Seed: 1}
	e.Population.OmitsLocalLoss, e.Config.InitialSeeds = true, 1
	run := require.Value(simulate.Replay(t.Context(), e.Population, e.NewBackend(), simulate.ReplayOptions{EpochSeconds: 1800}))
	splitCount := 0
	for _, event := range run.Events {
		if event.Type == api.EventSplit {
			splitCount++
		}
	}
	report := simulate.NewReport(w, run, nil)
	t.Logf("%d splits, %d groups, %d events in the last day", splitCount, report.LiveGroupCount, report.RecentEventCount)
	require.True(t, splitCount > 5, "signatures caused %d splits; expected more than 5 to refute", splitCount)
	require.True(t, report.LiveGroupCount <= 2 && report.IsSettled, "expected at most 2 groups that have settled")
}
