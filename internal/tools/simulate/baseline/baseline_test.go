package baseline

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/inprocess"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

func TestCompareRanksTheMethodsOnDistinctCommunities(t *testing.T) {
	m := workload.ResizeMixture(3)
	m.ClientCount, m.MinCommunitySize, m.VocabularySize, m.CheckInCount, m.DurationHours = 150, 40, 64, 900, 12
	m.StaleShare, m.CommunityDivergence = 0, 0.8
	w, err := workload.Generate(m, 1)
	require.NoError(t, err)
	population, err := simulate.NewPopulation(t.Context(), w)
	require.NoError(t, err)
	e := Experiment{Population: population, Config: grouping.DefaultConfig(), Seed: 1, OnStart: func(string) {}}
	e.Config.InitialSeeds = 8
	product, err := e.replayTrace(t.Context(), "product", e.NewBackend(), false)
	require.NoError(t, err)
	baselines, err := e.RunBaselines(t.Context())
	require.NoError(t, err)
	methods, err := e.Compare(t.Context(), product, baselines)
	require.NoError(t, err)
	bestRegrets := map[string]float64{}
	for _, method := range methods {
		if best, found := bestRegrets[method.Method]; !found || method.MeanRegret < best {
			bestRegrets[method.Method] = method.MeanRegret
		}
	}
	gain := bestRegrets["global"]
	if gain < 0.2 || bestRegrets["local"] < 0.1 || bestRegrets["oracle"] != 0 || math.Abs(bestRegrets["FedBuff"]-gain) > gain/3 {
		t.Errorf("mean regrets are %v, expected local and global far from the oracle, and FedBuff near global", bestRegrets)
	}
	if math.Abs(bestRegrets["FedAdam"]-gain) > gain/3 {
		t.Errorf("FedAdam has regret %g, expected about the global model's %g", bestRegrets["FedAdam"], gain)
	}
	for _, name := range []string{"acfl", "IFCA", "RPCL", "AFCL"} {
		if regret, found := bestRegrets[name]; !found || regret > 0.75*gain {
			t.Errorf("%s has regret %g, expected it to gain on the global model's %g", name, regret, gain)
		}
	}
}

// measureNegationRegrets returns the loss that negated deltas add, without and with the alignment check.
func measureNegationRegrets(t *testing.T, seed uint64) (unchecked, checked float64) {
	m := workload.ResizeMixture(1)
	m.ClientCount, m.VocabularySize, m.CheckInCount, m.DurationHours, m.StaleShare = 1000, 128, 1000, 2, 0
	w := require.Value(workload.Generate(m, seed))
	for index := 0; index < len(w.Clients); index += 7 {
		w.Clients[index].Behavior = workload.SignFlip
	}
	e := Experiment{
		Population: require.Value(simulate.NewPopulation(t.Context(), w)), Config: grouping.DefaultConfig(), OnStart: func(string) {},
	}
	measureLoss := func(sketchDelta func([]float32) []float32, excludeFaulty bool) float64 {
		backend := inprocess.New(inprocess.Options{
			Config: e.Config, InitialParameters: w.InitialParameters, Layout: engine.GetLayout(e.Population.Task),
			SketchDelta: sketchDelta, AssignGroup: func(simulate.CheckIn) int { return 0 },
		})
		return simulate.NewReport(w, require.Value(e.replayTrace(t.Context(), "global", backend, excludeFaulty)), nil).MeanLoss
	}
	honestLoss := measureLoss(nil, true)
	return measureLoss(nil, false) - honestLoss, measureLoss(e.Population.Task.SketchDelta, false) - honestLoss
}

// The ratio of a single workload varies from 0 to a half.
func TestAlignmentCheckRemovesMostRegretOfNegatedDeltas(t *testing.T) {
	var uncheckedRegret, checkedRegret float64
	for seed := range uint64(3) {
		unchecked, checked := measureNegationRegrets(t, seed+1)
		if !(unchecked > 0 && checked < 2*unchecked/3) {
			t.Errorf("the regret of workload %d is %g with the alignment check and %g without; expected less than two thirds",
				seed+1, checked, unchecked)
		}
		uncheckedRegret, checkedRegret = uncheckedRegret+unchecked, checkedRegret+checked
	}
	if !(uncheckedRegret > 0 && checkedRegret < uncheckedRegret/3) {
		t.Errorf("the regret is %g with the alignment check and %g without; expected less than a third", checkedRegret, uncheckedRegret)
	}
}

func TestFedBuffDiscountsByBuffersSinceTheBaseModel(t *testing.T) {
	backend := newFedBuff([]float32{0}, 0.5)
	for order := range 2*fedBuffBufferSize + 1 {
		_ = backend.Upload(t.Context(), simulate.Upload{
			Order: order, Delta: []float32{1}, Assignment: simulate.Assignment{Ticket: uint64(0)},
		})
	}
	_ = backend.Flush(t.Context(), 0)
	assignment, _ := backend.CheckIn(t.Context(), simulate.CheckIn{})
	if expected := 0.5 + 0.5/math.Sqrt2; math.Abs(float64(assignment.Parameters[0])-expected) > 1e-5 || assignment.Ticket != uint64(2) {
		t.Fatalf("assignment is %+v, expected %g at version 2", assignment, expected)
	}
}

func TestSeedRulesMoveTheExpectedSeeds(t *testing.T) {
	for name, c := range map[string]struct {
		rule           seedRule
		expectedSeeds  []float32
		expectedGroups []int
	}{
		"RPCL":                   {rpcl{}, []float32{0.05, -0.012020, -5}, []int{0, 1, 2}},
		"RPCL with win weights":  {rpcl{weighsWins: true}, []float32{-0.002, 0.0405, -5}, []int{0, 1, 2}},
		"AFCL cooperative seeds": {cooperation{rate: 0.5}, []float32{0.5, 0.495, -5}, []int{0, 0, 2}},
	} {
		state := &competition{seeds: [][]float32{{0}, {-0.01}, {-5}}, winCounts: []float64{2, 1, 1}, groups: []int{0, 1, 2}}
		c.rule.moveSeeds(state, []float32{1}, state.measureDistances([]float32{1}))
		isClose := func(seed []float32, expected float32) bool { return math.Abs(float64(seed[0]-expected)) < 1e-6 }
		if !slices.EqualFunc(state.seeds, c.expectedSeeds, isClose) || !slices.Equal(state.groups, c.expectedGroups) {
			t.Errorf("%s: seeds are %v in groups %v, expected %v in %v", name, state.seeds, state.groups, c.expectedSeeds, c.expectedGroups)
		}
	}
}
