//go:build !race

package baseline

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

func newExperiment(t *testing.T, m workload.Mixture) Experiment {
	population := require.Value(simulate.NewPopulation(t.Context(), require.Value(workload.Generate(m, 1))))
	return Experiment{Population: population, Config: grouping.DefaultConfig(), EpochSeconds: 1800, Seed: 1, OnStart: func(string) {}}
}

// Release 0.3.1 has the mean loss 2.7261 in `acfl simulate --in-process --communities 6 --clients 400 --vocabulary 96
// --checkins 3000 --hours 36 --night-hours 4 --epoch-seconds 1800`.
func TestNightlyMixtureIsNoWorseThanInAnEarlierRelease(t *testing.T) {
	t.Parallel()
	const earlierLoss, tolerance = 2.7261, 0.005
	m := workload.ResizeMixture(6)
	m.ClientCount, m.VocabularySize, m.CheckInCount, m.DurationHours, m.NightHours = 400, 96, 3000, 36, 4
	e := newExperiment(t, m)
	run := require.Value(simulate.Replay(t.Context(), e.Population, e.NewBackend(), simulate.ReplayOptions{EpochSeconds: e.EpochSeconds, IsPaced: true}))
	loss := simulate.NewReport(e.Population.Workload, run, nil).MeanLoss
	require.True(t, loss < earlierLoss+tolerance, "the mean loss is %.4f, expected at most %v above %v", loss, tolerance, earlierLoss)
}

func TestSmallCommunitiesAmongManyEndNearTheirTrueGroups(t *testing.T) {
	t.Parallel()
	m := workload.ResizeMixture(30)
	m.ClientCount, m.MinCommunitySize, m.VocabularySize, m.CheckInCount, m.DurationHours = 700, 16, 48, 5000, 48
	e := newExperiment(t, m)
	run := require.Value(e.replayTrace(t.Context(), "product", e.NewBackend(), false))
	oracle := require.Value(e.runOracle(t.Context())).Scores
	baselines := &simulate.Baselines{Local: oracle, Global: oracle, Oracle: oracle}
	for _, community := range simulate.NewReport(e.Population.Workload, run, baselines).Communities {
		require.True(t, community.Loss < community.OracleLoss+0.1,
			"%s has the loss %.3f, and %.3f with the true groups", community.Name, community.Loss, community.OracleLoss)
	}
}
