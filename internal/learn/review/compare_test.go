package review

import (
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newTestRound returns a round in which group i + 1 has the sample, the centroid and the support of groups[i].
func newTestRound(t *testing.T, groups ...[]Sample) *round {
	config := grouping.DefaultConfig()
	config.InitialSeeds, config.SpareSeeds = len(groups), 1
	r, pool := New(1), grouping.NewPool(config, grouping.NewInitialSeeds(config, testSignatureSize, 1))
	for index, samples := range groups {
		id := uint64(index + 1)
		for _, sample := range samples {
			sample.Group, sample.Winner = id, id
			r.Observe([]Sample{sample}, 0)
		}
		var err error
		pool, _, err = pool.ApplyIntent(grouping.Intent{Type: grouping.IntentRefit, Group: id, Estimate: estimateMembers(r.getSample(id).members)}, 0, 0)
		require.NoError(t, err)
		pool.GetSeed(id).GetState().Support, r.getSample(id).revision = float64(len(samples)), 1
	}
	r.isWarm, r.reviewCount = true, 1
	return r.newRound(pool, 0)
}

func (r *round) listMembers(samples []Sample) (members []*member) {
	for _, sample := range samples {
		members = append(members, r.members[sample.Client])
	}
	return members
}

func requireIntents(t *testing.T, r *round, expected ...api.EventType) {
	t.Helper()
	var actual []api.EventType
	for _, intent := range r.intents {
		actual = append(actual, intent.Type)
		t.Logf("%s of group %d: %s", intent.Type, intent.Group, intent.Evidence)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the intents are %v; expected %v", actual, expected)
	}
}

func TestTestedGroupNeedsOnlyAShareOfTheCost(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(200, nil), g.drawCommunity(20, 0.3))
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r, grouping.IntentRefit)
	tested, _, err := r.pool.ApplyIntent(r.intents[0], 0, 0)
	require.NoError(t, err)
	lossGain := r.getSample(2).mergeOption.PredictedLossGain
	for pool, expected := range map[*grouping.Pool]api.EventType{r.pool: api.EventMerge, tested: grouping.IntentRefit} {
		r = r.newRound(pool, 0)
		r.config.GroupCost = 1.4 * lossGain
		r.testGroup(pool.GetSeed(2))
		requireIntents(t, r, expected)
	}
}

func TestGroupIsNotMergedIntoNeighborThatHoldsSomeOfItsCommunity(t *testing.T) {
	g := newGenerator()
	community := g.drawCommunity(200, 2)
	r := newTestRound(t, slices.Concat(community[60:], g.drawCommunity(120, 2), g.drawCommunity(75, 2)), community[:60])
	if result := r.measurePair(r.getSample(2).members, r.getSample(1).members, true, getMergeRequirement(r.config)); !result.meetsRequirement() || result.ClientCount != len(community) {
		t.Errorf("the evidence is %+v; expected a loss gain for all %d clients of the community", result.evidence, len(community))
	}
}

func TestGroupIsNotMergedIntoNeighborWithOutdatedSample(t *testing.T) {
	g := newGenerator()
	community := g.drawCommunity(200, 2)
	r := newTestRound(t, g.drawCommunity(100, 2), community[:50])
	r.Observe(community[50:], 0) // Group 1 served them before an event.
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r, grouping.IntentRefit)
}

func TestHalvesOfOneCommunityAreMerged(t *testing.T) {
	g := newGenerator()
	axis := g.drawVector(0.03)
	drawHalf := func(sign float64) []Sample {
		return g.drawSamples(300, func() []float32 {
			offset := slices.Clone(axis)
			tensor.Scale(float32(sign*(0.1+g.Float64())), offset)
			return offset
		})
	}
	r := newTestRound(t, drawHalf(1), drawHalf(-1))
	if result := r.compareWithGroup(r.getSample(2).members, r.pool.GetSeed(1), getMergeRequirement(r.config)); result.meetsRequirement() {
		t.Errorf("the evidence is %+v; expected no loss gain", result.evidence)
	}
}

func TestFaintDialectIsComparedWithMoreClients(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(500, nil), g.drawCommunity(30, 0.035))
	if result := r.compareWithGroup(r.getSample(2).members, r.pool.GetSeed(1), getMergeRequirement(r.config)); result.OtherClientCount < 3*quickTestClients {
		t.Errorf("the evidence is %+v; expected at least %d other clients", result.evidence, 3*quickTestClients)
	}
}

func TestRefitEstimatesSmallGroupAndClearsBoundariesOfLargest(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(20, nil), g.drawCommunity(20, 0.5))
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r, grouping.IntentRefit)
	if estimate := r.intents[0].Estimate; estimate == nil || estimate.Mass != 20 {
		t.Error("the refit has no centroid of the 20 distinct clients")
	}
	pool, _, err := r.pool.ApplyIntent(r.intents[0], 0, 0)
	require.NoError(t, err)
	pool.GetSeed(2).GetState().Support = 100
	r = r.newRound(pool, 0)
	r.testGroup(pool.GetSeed(2))
	requireIntents(t, r, grouping.IntentRefit)
	if pool, _, err = pool.ApplyIntent(r.intents[0], 0, 0); err != nil || len(pool.GetSeed(2).GetState().Boundaries) > 0 {
		t.Errorf("the largest group keeps its boundary, with the error %v", err)
	}
}

func TestMisassignedClientsGetNoGroup(t *testing.T) {
	g := newGenerator()
	community := g.drawCommunity(120, 0.5)
	r := newTestRound(t, slices.Concat(community[:20], g.drawCommunity(200, 0.5)), community[20:])
	r.proposeSplit(r.pool.GetSeed(1), r.searchSample(r.getSample(1), maxCohortClients)[0], 0.1)
	requireIntents(t, r)
}

func TestTailOfADistantGroupGetsNoGroup(t *testing.T) {
	g := newGenerator()
	axis := g.drawVector(1)
	elongated := g.drawSamples(140, nil)
	for index, sample := range elongated {
		tensor.Axpy(float32(3+1.5*distuv.UnitNormal.Quantile((float64(index)+0.5)/140)), axis, sample.Signature)
	}
	parent := slices.Concat(elongated[:12], g.drawCommunity(200, 1))
	r := newTestRound(t, parent, g.shuffleSamples(elongated[12:]), g.drawCommunity(300, 1), g.drawCommunity(100, 1))
	members := r.getSample(1).members
	r.proposeSplit(r.pool.GetSeed(1), r.measurePair(members[:12], members[12:], false, getSplitRequirement(r.config)), 0.1)
	requireIntents(t, r)
}

func TestChildHasBoundariesWithNearestAndLargestGroups(t *testing.T) {
	g := newGenerator()
	parent := slices.Concat(g.drawSamples(100, nil), g.drawCommunity(20, 0.5))
	r := newTestRound(t, parent, g.drawCommunity(100, 0.5), g.drawCommunity(100, 1), g.drawCommunity(300, 2))
	r.searchGroup(r.pool.GetSeed(1))
	requireIntents(t, r, api.EventSplit)
	var neighbors []uint64
	for _, fit := range r.intents[0].Fits {
		neighbors = append(neighbors, fit.Boundary.Neighbor)
	}
	if expected := []uint64{1, 4, 2}; !slices.Equal(neighbors, expected) {
		t.Errorf("the child has boundaries with the groups %v; expected %v", neighbors, expected)
	}
}

func TestDialectIsFoundWhileItsParentIsSilent(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(600, nil))
	r.searchGroup(r.pool.GetSeed(1))
	r.Observe(g.drawCommunity(20, 0.3), 1)
	r.runDueTests(new(float64), r.measureSearchUrgency, r.searchGroup)
	requireIntents(t, r, api.EventSplit)
}

func TestSpareIsPromotedOnlyForANewCommunity(t *testing.T) {
	for _, isNew := range []bool{true, false} {
		g := newGenerator()
		var groups [][]Sample
		var won []Sample
		newShift := g.drawVector(0.3)
		for range 8 {
			center := g.drawVector(0.3)
			shift := slices.Clone(center)
			if tensor.Scale(0.5, shift); isNew {
				shift = newShift
			}
			outliers := g.drawSamples(2, func() []float32 { return shift })
			groups, won = append(groups, append(g.drawSamples(100, func() []float32 { return center }), outliers...)), append(won, outliers...)
		}
		r := newTestRound(t, groups...)
		for _, m := range r.listMembers(won) {
			m.spare = uint64(len(groups) + 1)
		}
		if r.reviewSpares(); isNew {
			requireIntents(t, r, api.EventSplit, grouping.IntentRenewSpares)
		} else {
			requireIntents(t, r)
		}
	}
}

func TestFadedOrRedundantSpareIsReplaced(t *testing.T) {
	r := newTestRound(t, newGenerator().drawSamples(200, nil))
	state := r.pool.GetSeed(2).GetState()
	state.CentroidMass, state.Support = 1, 1
	r.reviewSpares()
	requireIntents(t, r)

	state.Support = 1.0 / 8
	r.now = 3 * r.config.SupportHalfLifeSeconds
	r.reviewSpares()
	requireIntents(t, r, grouping.IntentRenewSpares)

	r.intents, state.CentroidMass = nil, r.config.CentroidMemory
	r.reviewSpares()
	requireIntents(t, r, grouping.IntentRenewSpares)

	r.intents, state.CentroidMass = nil, 1
	for _, m := range r.getSample(1).members[:30] {
		m.spare = 2
	}
	r.reviewSpares()
	requireIntents(t, r, grouping.IntentRenewSpares)
}

func TestUntestedGroupsWaitForAWarmSample(t *testing.T) {
	g := newGenerator()
	first := g.drawCommunity(100, 0.5)
	pool, r := newTestRound(t, first, g.drawCommunity(50, 0.5)).pool, New(1)
	r.ClientCount, r.UpdateCount = 150, 1000
	r.Observe(first[:10], 1)
	if intents := r.Review(pool, 1); len(intents) > 0 {
		t.Errorf("a sample of 10 clients caused a %s; expected no intent", intents[0].Type)
	}
}

// newSpareRound returns a round with one group, and a spare that has won community.
func newSpareRound(t *testing.T, g *generator, community []Sample) *round {
	r := newTestRound(t, slices.Concat(community, g.drawSamples(200, nil)))
	for _, m := range r.listMembers(community) {
		m.spare = 2
	}
	return r
}

func TestSpareNeedsAConclusiveLossGain(t *testing.T) {
	for errorCount, expected := range map[float64][]api.EventType{6: {api.EventSplit, grouping.IntentRenewSpares}, 1: nil} {
		g := newGenerator()
		r := newSpareRound(t, g, g.drawCommunity(16, 1))
		r.config.GroupCost = r.compareWithOwnGroups(r.getSample(1).members[:16]).boundLossGain(getProvisionalRequirement(r.config, errorCount))
		r.reviewSpares()
		requireIntents(t, r, expected...)
	}
}

func TestSpareIsNotPromotedAfterSplitOfItsCommunity(t *testing.T) {
	g := newGenerator()
	community := g.drawCommunity(32, 1)
	r := newSpareRound(t, g, community[:16])
	other := newTestRound(t, community[16:]).listMembers(community[16:])
	r.splits = []proposedSplit{{grouping.Intent{Group: 9, ChildEstimate: estimateMembers(other)}, other}}
	r.reviewSpares()
	requireIntents(t, r)
}

func TestMembersOfAReplacedSpareCompeteAgain(t *testing.T) {
	r := newTestRound(t, newGenerator().drawCommunity(20, 1))
	m := r.getSample(1).members[0]
	m.spare = 99
	if r.applyEvents(); m.spare != 0 {
		t.Errorf("the member belongs to the spare %d; expected none", m.spare)
	}
}
