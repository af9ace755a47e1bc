package simulate

import (
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
	"github.com/acfl/acfl/internal/tools/simulate/model"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

func TestReplayOnClusterSurvivesKilledNodes(t *testing.T) {
	m := workload.ResizeMixture(3)
	// The reviewer's sample is soft state: a new leader observes up to 3 updates for each client before its
	// first merge. Every fault may hit the leader, so the trace has about twice that many after the last one.
	m.ClientCount, m.MinCommunitySize, m.VocabularySize, m.CheckInCount, m.DurationHours = 240, 60, 64, 2625, 28
	m.MaxStaleHours, m.CommunityDivergence = 1, 0.8
	w, err := workload.Generate(m, 1)
	require.NoError(t, err)
	population, err := NewPopulation(t.Context(), w)
	require.NoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true})
	backend, err := ConnectCluster(t.Context(), w, ClusterOptions{Endpoints: cluster.GetEndpoints(), Credentials: cluster.Credentials})
	require.NoError(t, err)
	defer backend.Close()
	requireClientLibrarySignature(t, backend.cluster, population)

	// Every node is restarted in turn, so one of the faults hits the leader.
	faultHours := []float64{4, 8, 12}
	run, err := Replay(t.Context(), population, backend, ReplayOptions{EpochSeconds: 900, OnEpoch: func(p Progress) error {
		if index := slices.Index(faultHours, p.AtSeconds/secondsPerHour); index >= 0 {
			return cluster.Restart(uint64(index + 1))
		}
		return nil
	}})
	require.NoError(t, err)
	expectedCount := len(slices.DeleteFunc(slices.Clone(w.Trace), func(row workload.CheckIn) bool { return row.IsDropOut }))
	if run.AcknowledgedCount != uint64(expectedCount) || run.AppliedCount != run.AcknowledgedCount {
		t.Errorf("%d updates are acknowledged and %d applied, expected %d", run.AcknowledgedCount, run.AppliedCount, expectedCount)
	}
	local, err := EvaluateLocal(t.Context(), w)
	require.NoError(t, err)
	report := NewReport(w, run, &Baselines{Local: local, Global: local, Oracle: local})
	if report.GroupCount != 3 || report.RecoveredCount != 3 || !report.HasNoHarm {
		t.Errorf("partition is %+v with verdicts %+v, expected 3 recovered communities that beat local training",
			report.Partition, report.Verdicts)
	}
	for _, event := range report.Events {
		if event.AtSeconds <= 0 || event.AtSeconds > w.ComputeDuration()+1 {
			t.Errorf("event %d is at %g s, outside the trace", event.Sequence, event.AtSeconds)
		}
	}
}

func TestClusterDiscountsNegatedDeltas(t *testing.T) {
	const historyCount, batchSize = 200, 5
	m := workload.ResizeMixture(1)
	m.ClientCount = historyCount + 2*batchSize
	w := require.Value(workload.Generate(m, 1))
	for index := historyCount + batchSize; index < m.ClientCount; index++ {
		w.Clients[index].Behavior = workload.SignFlip
	}
	population := require.Value(NewPopulation(t.Context(), w))
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1, Configure: func(c *config.Config) {
		// This damping makes the step proportional to the weight, and keeps the model near the initial one.
		c.Grouping.StepDamping, c.Grouping.InitialSeeds, c.Grouping.MinReleaseClients = 1000, 1, 1
		// Each release adapts the step, so only the flushes may end an epoch.
		c.EpochInterval.Duration = time.Hour
	}})
	backend := require.Value(ConnectCluster(t.Context(), w, ClusterOptions{Endpoints: cluster.GetEndpoints(), Encoding: api.EncodingF32}))
	defer backend.Close()
	measureSquaredStep := func(firstClient, clientCount int) float32 {
		before := require.Value(backend.CheckIn(t.Context(), population.NewCheckIn(0, 0)))
		for index := range clientCount {
			upload := Upload{CheckIn: population.NewCheckIn(firstClient+index, 0), Delta: make([]float32, len(w.InitialParameters))}
			upload.Assignment = require.Value(backend.CheckIn(t.Context(), upload.CheckIn))
			population.trainUpdate(&upload)
			require.NoError(t, backend.Upload(t.Context(), upload))
		}
		require.NoError(t, backend.Flush(t.Context(), 0))
		return tensor.SquaredDistance(before.Parameters,
			require.Value(backend.CheckIn(t.Context(), population.NewCheckIn(0, 0))).Parameters)
	}
	measureSquaredStep(0, historyCount)
	honestStep := measureSquaredStep(historyCount, batchSize)
	if negatedStep := measureSquaredStep(historyCount+batchSize, batchSize); !(negatedStep > 0 && negatedStep < honestStep/1000) {
		t.Errorf("the squared step is %g for negated deltas and %g for honest ones, expected a ratio near 0.0001", negatedStep, honestStep)
	}
}

func requireClientLibrarySignature(t *testing.T, cluster *client.Cluster, population *Population) {
	t.Helper()
	w := population.Workload
	gradient := model.ComputeGradient(w.InitialParameters, w.Clients[0].Phases[0].Train)
	expected, err := cluster.ComputeSignature(nameParameters(w.Tensors, gradient))
	require.NoError(t, err)
	if distance := tensor.SquaredDistance(population.NewCheckIn(0, 0).Signature,
		expected); !(distance < 1e-9*tensor.Dot(expected, expected)) {
		t.Fatalf("the simulated signature is at squared distance %g from the client library's", distance)
	}
}
