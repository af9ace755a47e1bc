package baseline

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// With so little text, signatures cannot tell these dialects from their language.
func TestDialectWithoutAGroupStillBeatsLocalTraining(t *testing.T) {
	t.Parallel()
	m := workload.ResizeMixture(4)
	m.ClientCount, m.MinCommunitySize, m.VocabularySize, m.CheckInCount, m.DurationHours = 400, 20, 256, 2500, 36
	m.DialectCount, m.DialectDivergence, m.MedianTokenCount = 3, 0.1, 200
	w := require.Value(workload.Generate(m, 1))
	e := Experiment{Population: require.Value(simulate.NewPopulation(t.Context(), w)), Config: grouping.DefaultConfig(), Seed: 1}
	e.Config.InitialSeeds = 4
	run := require.Value(simulate.Replay(t.Context(), e.Population, e.NewBackend(), simulate.ReplayOptions{EpochSeconds: 1800}))
	local := require.Value(simulate.EvaluateLocal(t.Context(), w))
	missedCount := 0
	for _, community := range simulate.NewReport(w, run, &simulate.Baselines{Local: local, Global: run.Scores, Oracle: run.Scores}).Communities {
		if !community.IsRecovered {
			missedCount++
		}
		require.True(t, community.Loss < community.LocalLoss,
			"%s has the loss %.3f; expected less than the %.3f of local training", community.Name, community.Loss, community.LocalLoss)
	}
	require.True(t, missedCount > 0, "every dialect has a group; expected one without")
}
