package review

import (
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testChildID = 100

// applyIntents returns the next round, whose pool has r's intents applied.
func (r *round) applyIntents(t *testing.T) *round {
	pool := r.pool
	for _, intent := range r.intents {
		var err error
		pool, _, err = pool.ApplyIntent(intent, testChildID, r.now)
		require.NoError(t, err)
	}
	return r.newRound(pool, r.now)
}

// failGroupTest decides on the group id as if its predicted loss gain over group 1 were below the cost.
func (r *round) failGroupTest(id uint64) {
	r.decideGroup(r.pool.GetSeed(id), r.compareWithGroups(r.getSample(id).members, []*grouping.Seed{r.pool.GetSeed(1)}, requirement{Cost: 1e6}))
}

func TestGroupCostDecidesWithHysteresis(t *testing.T) {
	g := newGenerator()
	parent, dialect := g.drawSamples(90, nil), g.drawCommunity(80, 0.3)
	r := newTestRound(t, parent, dialect)
	r.testGroup(r.pool.GetSeed(2))
	lossGain := r.getSample(2).mergeOption.PredictedLossGain
	tested := r.applyIntents(t)
	for _, test := range []struct {
		costMultiple float64
		isSplit      bool
		expected     api.EventType
	}{{0.7, true, grouping.IntentRefit}, {1.4, false, grouping.IntentRefit}, {2.8, false, api.EventMerge}} {
		r = tested.newRound(tested.pool, 0)
		r.config.GroupCost = test.costMultiple * lossGain
		if isSplit := len(buildTestCohort(parent, dialect).searchCandidates(getSplitRequirement(r.config), r.config.MinGroupClients)) > 0; isSplit != test.isSplit {
			t.Errorf("the search has a candidate: %t; expected %+v", isSplit, test)
		}
		r.testGroup(r.pool.GetSeed(2))
		requireIntents(t, r, test.expected)
	}
}

func TestMergeWaitsForAMeasuredLossGainBelowTheCost(t *testing.T) {
	for name, test := range map[string]struct {
		measurement *grouping.NeighborComparison
		servedLoss  float64
		clientCount int
		expected    api.EventType
	}{
		"no reports":       {nil, 4, 30, api.EventMerge},
		"below the cost":   {&grouping.NeighborComparison{Neighbor: 1, MeanGain: 0.02, StandardError: 0.01}, 4, 30, api.EventMerge},
		"uncertain":        {&grouping.NeighborComparison{Neighbor: 1, MeanGain: 0.02, StandardError: 0.02}, 4, 30, grouping.IntentRefit},
		"above the cost":   {&grouping.NeighborComparison{Neighbor: 1, MeanGain: 0.06}, 4, 30, grouping.IntentRefit},
		"small loss":       {&grouping.NeighborComparison{Neighbor: 1, MeanGain: 0.02}, 0.01, 30, grouping.IntentRefit},
		"another neighbor": {&grouping.NeighborComparison{Neighbor: 7}, 4, 30, grouping.IntentRefit},
		"expired":          {&grouping.NeighborComparison{Neighbor: 1, MeanGain: 1, StartedAt: -1e6}, 4, 30, api.EventMerge},
		"arbitrary part":   {&grouping.NeighborComparison{Neighbor: 1, MeanGain: 1}, 4, 60, api.EventMerge},
		"too few clients":  {&grouping.NeighborComparison{Neighbor: 7, MeanGain: 1}, 4, 3, api.EventRetire},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(test.clientCount, 1))
			state := r.pool.GetSeed(2).GetState()
			state.NeighborComparison, state.ServedLoss = test.measurement, &grouping.RunningMean{Value: test.servedLoss, Mass: 1}
			r.failGroupTest(2)
			requireIntents(t, r, test.expected)
		})
	}
}

func TestMergeEventOmitsTheMeasuredGainOfTooFewClients(t *testing.T) {
	for clientCount, isShown := range map[uint32]bool{1: false, 4: false, 5: true} {
		g := newGenerator()
		r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(30, 1))
		r.pool.GetSeed(2).GetState().NeighborComparison = &grouping.NeighborComparison{Neighbor: 1, MeanGain: 0.02, ClientCount: clientCount}
		r.failGroupTest(2)
		requireIntents(t, r, api.EventMerge)
		if evidence := string(r.intents[0].Evidence); strings.Contains(evidence, "measured_loss_gain") != isShown {
			t.Errorf("a measurement of %d clients has the evidence %s", clientCount, evidence)
		}
	}
}

func TestSmallPartOfOneCommunityMergesDespiteAMeasuredGain(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(30, nil), g.drawSamples(12, nil))
	r.pool.GetSeed(2).GetState().NeighborComparison = &grouping.NeighborComparison{Neighbor: 1, MeanGain: 1}
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r, api.EventMerge)
}

func TestRefusedMergeRequestsAMeasurementAgainstTheSuccessor(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(60, nil), g.drawCommunity(50, 1), g.drawCommunity(20, 1))
	group := r.pool.GetSeed(3)
	group.GetState().NeighborComparison = &grouping.NeighborComparison{Neighbor: 2, MeanGain: 1}
	comparisons := r.compareWithGroups(r.getSample(3).members, []*grouping.Seed{r.pool.GetSeed(2), r.pool.GetSeed(1)}, getMergeRequirement(r.config))
	comparisons[1].Cost = 1e6
	r.decideGroup(group, comparisons)
	requireIntents(t, r, grouping.IntentRefit)
	r = r.applyIntents(t)
	state := r.pool.GetSeed(3).GetState()
	if boundary := state.Boundaries[0]; boundary.Neighbor != 1 || boundary.Offset != 0 || boundary.LogPrior != 0 {
		t.Fatalf("the first boundary is %v; expected one with group 1 that decides nothing", boundary)
	}
	r.runDueTests(new(float64), r.measurePairUrgency, r.testGroup)
	r.intents, state.NeighborComparison = nil, &grouping.NeighborComparison{Neighbor: 1, StartedAt: 1}
	r.config.GroupCost = 1e3
	r.runDueTests(new(float64), r.measurePairUrgency, r.testGroup)
	requireIntents(t, r, api.EventMerge)
}

func TestRefusedMergeDoesNotWeakenTheRequirement(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(30, 1))
	for _, test := range []struct {
		meanGain float64
		expected api.EventType
	}{{100, grouping.IntentRefit}, {0, api.EventMerge}} {
		r.config.GroupCost = 1.4 * r.measurePair(r.getSample(2).members, r.getSample(1).members, true, requirement{}).PredictedLossGain
		r.pool.GetSeed(2).GetState().NeighborComparison = &grouping.NeighborComparison{Neighbor: 1, MeanGain: test.meanGain}
		r.testGroup(r.pool.GetSeed(2))
		requireIntents(t, r, test.expected)
		r = r.applyIntents(t)
	}
}

func TestTrainedGroupWithoutMeasuredGainIsMergedAndNotSplitAgain(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(60, 0.3))
	state, halfLife, memory := r.pool.GetSeed(2).GetState(), r.config.SupportHalfLifeSeconds, r.config.CentroidMemory
	for _, test := range []struct {
		age, mass, gain float64
		expected        api.EventType
	}{
		{halfLife / 2, memory, 0, grouping.IntentRefit}, {halfLife, memory / 2, 0, grouping.IntentRefit},
		{halfLife, memory, 0.015, grouping.IntentRefit}, {halfLife, memory, 0.005, api.EventMerge},
	} {
		r.intents, state.CentroidMass = nil, test.mass
		state.NeighborComparison = newCurrentMeasurement(test.gain, 0.004, test.age, test.mass)
		r.testGroup(r.pool.GetSeed(2))
		requireIntents(t, r, test.expected)
	}
	r = r.applyIntents(t)
	countSplitClients := func(now float64) int {
		r.getSample(1).search = testRecord{}
		for _, intent := range r.Review(r.pool, now) {
			if intent.Type == api.EventSplit {
				return intent.Fits[0].ClientCount
			}
		}
		return 0
	}
	if count := countSplitClients(1); count != 0 {
		t.Errorf("%d clients are split off after the merge; expected none", count)
	}
	other := g.drawCommunity(25, 0.3)
	if r.Observe(other, 1); countSplitClients(1) != len(other) {
		t.Error("another dialect of the successor is not split off")
	}
	if count := countSplitClients(r.config.RetireAfterSeconds + 1); count < 60 {
		t.Errorf("%d clients are split off after retire_after_s; expected the 60 of the merged group", count)
	}
}

func TestDistinctCommunityReplacesWeakGroupAtMaxGroups(t *testing.T) {
	for name, test := range map[string]struct {
		squaredShift float64
		measurement  *grouping.NeighborComparison
		expected     []api.EventType
	}{
		"distinct":      {2, nil, []api.EventType{api.EventMerge, api.EventSplit}},
		"equally weak":  {0.2, nil, nil},
		"measured gain": {2, &grouping.NeighborComparison{Neighbor: 1, MeanGain: 100}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			r := newTestRound(t, slices.Concat(g.drawCommunity(60, test.squaredShift), g.drawSamples(100, nil)), g.drawCommunity(60, 0.2))
			r.config.MaxGroups = 2
			r.pool = grouping.NewPool(r.config, r.pool.ListSeeds())
			r.testGroup(r.pool.GetSeed(2))
			r.intents, r.pool.GetSeed(2).GetState().NeighborComparison = nil, test.measurement
			r.searchGroup(r.pool.GetSeed(1))
			requireIntents(t, r, test.expected...)
			r.applyIntents(t)
		})
	}
}

func TestOneReviewDoesNotSplitBeyondMaxGroups(t *testing.T) {
	g := newGenerator()
	first, second := g.drawCommunity(60, 4), g.drawCommunity(60, 4)
	shift := g.drawVector(1)
	for _, sample := range slices.Concat(first[:20], second[:20]) {
		tensor.Axpy(1, shift, sample.Signature)
	}
	r := newTestRound(t, first, second)
	r.config.MaxGroups = 3
	r.runDueTests(new(float64), r.measureSearchUrgency, r.searchGroup)
	requireIntents(t, r, api.EventSplit)
}

func TestGroupIsNotTestedAgainstASmallerSample(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawCommunity(3, 1), g.drawCommunity(30, 1))
	r.pool.GetSeed(1).GetState().Support = 1000
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r)
}

func TestOnlyTheNearestNeighborMayHaveASmallSample(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawCommunity(100, 4), g.drawCommunity(20, 1), g.drawCommunity(20, 2), g.drawSamples(10, nil))
	if neighbors := r.listLargerNeighbors(r.pool.GetSeed(4)); len(neighbors) != 2 || neighbors[0].ID != 2 || neighbors[1].ID != 1 {
		t.Errorf("there are %d neighbors; expected the groups 2 and 1", len(neighbors))
	}
}
