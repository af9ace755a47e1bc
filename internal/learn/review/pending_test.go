package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// newPendingRound returns a round in a fleet that exceeds the sample, whose search has found the clients of candidate.
func newPendingRound(t *testing.T, g *generator, candidate []Sample) *round {
	r := newTestRound(t, slices.Concat(candidate, g.drawSamples(400, nil)))
	r.evictionRate = 1e6 // The later reports of a test cannot make the sample complete.
	r.searchGroup(r.pool.GetSeed(1))
	if requireIntents(t, r); len(r.pendingSplits) != 1 {
		t.Fatalf("there are %d pending splits; expected 1", len(r.pendingSplits))
	}
	return r
}

func TestPendingDialectIsSplitWithItsShareOfLaterReports(t *testing.T) {
	g := newGenerator()
	dialect := g.drawCommunity(32, 0.3)
	r := newPendingRound(t, g, dialect[:16])
	r.Observe(slices.Concat(dialect[16:24], g.drawSamples(2*maxCohortClients, nil)), 1)
	r.now = 10 * pendingIdleSeconds
	r.reviewPendingSplits()
	requireIntents(t, r)

	r.Observe(dialect[24:], r.now)
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
	if actual, expected := r.intents[0].ChildShare, 32.0/(432+2*maxCohortClients); actual < 0.8*expected || actual > 1.2*expected {
		t.Errorf("the child's share is %v; expected about %v", actual, expected)
	}
	if count := len(slices.DeleteFunc(r.listMembers(dialect), func(m *member) bool { return m == nil })); count < 30 {
		t.Errorf("the sample has %d of the dialect's 32 clients; expected the evicted ones to return", count)
	}
}

// The search sees only the clients that have most of the topic, as it does among the outliers of a large group.
func TestPendingTailOfTopicIsDropped(t *testing.T) {
	g := newGenerator()
	topic := g.drawVector(0.3)
	extremes := g.drawSamples(16, func() []float32 { return topic })
	r := newPendingRound(t, g, extremes)
	for epoch := 0; epoch < 30 && len(r.pendingSplits) > 0; epoch++ {
		r.Observe(g.drawTail(100, topic), 1)
		r.work = 0
		r.reviewPendingSplits()
	}
	if requireIntents(t, r); len(r.pendingSplits) > 0 {
		t.Errorf("the split is still pending with %d clients", len(r.pendingSplits[0].members))
	}
	if slices.ContainsFunc(r.listMembers(extremes), func(m *member) bool { return m != nil }) {
		t.Error("the sample retains the outliers of a dropped split")
	}
}

func TestUndecidedSplitHappensOnlyIfTheSampleIsComplete(t *testing.T) {
	waitForTimeout := func(r *round, _ []Sample) { r.now = pendingIdleSeconds + 1 }
	repeatReports := func(r *round, dialect []Sample) { r.Observe(slices.Repeat(dialect, 2), 0) }
	for name, test := range map[string]struct {
		end          func(*round, []Sample)
		evictionRate float64
		// errorCount is the distance from the cost to the predicted loss gain, in standard errors.
		errorCount float64
		expected   []api.EventType
	}{
		"complete and idle":          {waitForTimeout, 0, 0, []api.EventType{api.EventSplit}},
		"complete and repeated":      {repeatReports, 0, 0, []api.EventType{api.EventSplit}},
		"incomplete, at the cost":    {repeatReports, 1e6, 0, nil},
		"incomplete, above the cost": {repeatReports, 1e6, 3, []api.EventType{api.EventSplit}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			dialect := g.drawCommunity(20, 0.3)
			r := newPendingRound(t, g, dialect)
			r.config.GroupCost = r.searchMembers(r.getSample(1).members)[0].boundLossGain(-test.errorCount)
			r.evictionRate = test.evictionRate
			r.searchGroup(r.pool.GetSeed(1))
			r.reviewPendingSplits()
			requireIntents(t, r)
			test.end(r, dialect)
			r.reviewPendingSplits()
			if requireIntents(t, r, test.expected...); len(r.pendingSplits) > 0 {
				t.Error("the split is still pending")
			}
		})
	}
}

func TestPendingSplitEndsWithItsClientsOrAPinOfItsParent(t *testing.T) {
	for name, change := range map[string]func(*round){
		"erasure": func(r *round) { r.Forget(r.pendingSplits[0].members[0].client) },
		"expiry":  func(r *round) { r.lastSeenAt = 2 * r.config.RetireAfterSeconds },
		"pin":     func(r *round) { r.pool.GetSeed(1).Pinned = true },
	} {
		g := newGenerator()
		r := newPendingRound(t, g, g.drawCommunity(16, 0.3))
		change(r)
		if r.reviewPendingSplits(); len(r.pendingSplits) > 0 {
			t.Errorf("the split is still pending after the %s", name)
		}
	}
}

func TestCandidateIsPendingOnceUnlessItsGainDoubles(t *testing.T) {
	g := newGenerator()
	r := newPendingRound(t, g, g.drawCommunity(16, 0.3))
	for _, expected := range []int{1, 2} {
		r.pendingSplits[0].gain *= 0.6
		r.getSample(1).search = testRecord{}
		if r.searchGroup(r.pool.GetSeed(1)); len(r.pendingSplits) != expected {
			t.Errorf("there are %d pending splits; expected %d", len(r.pendingSplits), expected)
		}
	}
}

func TestPendingSplitsWithLeastGainAreDroppedAtTheMemoryLimit(t *testing.T) {
	r := newTestRound(t, newGenerator().drawSamples(300, nil))
	members := r.getSample(1).members
	for index := range 100 {
		r.pendingSplits = append(r.pendingSplits, &pendingSplit{parent: 1, members: members, testedCount: len(members), gain: float64(index)})
	}
	r.reviewPendingSplits()
	if count, expected := len(r.pendingSplits), maxPendingCohorts*maxCohortClients/len(members); count != expected || r.pendingSplits[0].gain != 99 {
		t.Errorf("%d splits are pending, the first with the gain %v; expected %d and 99", count, r.pendingSplits[0].gain, expected)
	}
}

func TestFullSampleAccumulatesRareDialect(t *testing.T) {
	g, r := newGenerator(), New(1)
	dialect := g.drawCommunity(20, 0.3)
	samples := g.shuffleSamples(dialect, g.drawSamples(6*maxCohortClients, nil))
	for index := range samples {
		samples[index].SquaredDistance = tensor.Dot(samples[index].Signature, samples[index].Signature)
	}
	r.Observe(samples, 0)
	if count := len(slices.DeleteFunc(dialect, func(sample Sample) bool { return r.members[sample.Client] == nil })); count < 2*grouping.DefaultConfig().MinGroupClients {
		t.Errorf("a sample of a sixth of the clients has %d of the dialect's 20; expected at least 16", count)
	}
}

func TestResidualIsRelativeToClientsWithAsManyExamples(t *testing.T) {
	r, samples := New(1), newGenerator().drawSamples(100, nil)
	for index := range samples {
		samples[index].ExampleCount, samples[index].SquaredDistance = uint32(100+900*(index%2)), float32(10-8*(index%2))
	}
	samples[99].SquaredDistance = 3
	r.Observe(samples, 0)
	if typical, shifted := r.members[samples[98].Client].residual, r.members[samples[99].Client].residual; typical != 1 || shifted < 1.4 {
		t.Errorf("the residuals are %v and %v; expected 1 and about 1.5", typical, shifted)
	}
}

func TestSampleIsCompleteWhileItsMembersSendMostReports(t *testing.T) {
	r, samples := New(1), truncateSignatures(newGenerator().drawSamples(maxCohortClients+500, nil), 8)
	if r.Observe(samples, 0); r.isComplete() {
		t.Error("the sample is complete after 500 consecutive evictions")
	}
	if r.Observe(samples[maxCohortClients:], 0); !r.isComplete() {
		t.Error("the sample is incomplete after 500 reports of its members")
	}
}

func TestPendingSplitOmitsClientsThatAnotherGroupHasWon(t *testing.T) {
	g := newGenerator()
	community := g.drawCommunity(40, 1)
	r := newTestRound(t, slices.Concat(community[:30], g.drawSamples(200, nil)), community[30:])
	r.addPendingSplit(r.pool.GetSeed(1), r.searchMembers(r.getSample(1).members)[0])
	r.now = pendingIdleSeconds + 1
	r.reviewPendingSplits()
	requireIntents(t, r)
}

func TestPendingSplitIsDecidedAtItsSizeLimit(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, slices.Concat(g.drawCommunity(maxCohortClients/4, 1), g.drawSamples(600, nil)))
	r.evictionRate = 1
	r.searchGroup(r.pool.GetSeed(1))
	r.work = 0
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
}

func TestIntermediateTestIsSmallAndNeedsOnlyMergeBenefit(t *testing.T) {
	g := newGenerator()
	dialect := g.drawCommunity(32, 0.3)
	r := newPendingRound(t, g, dialect[:16])
	r.Observe(slices.Concat(dialect[16:], g.drawSamples(1000, nil)), 1)
	r.config.SplitBenefit, r.work = 1e6, 0
	r.reviewPendingSplits()
	if requireIntents(t, r); len(r.pendingSplits) != 1 || r.pendingSplits[0].testedCount != len(dialect) || r.work > 5e8 {
		t.Errorf("%d splits are pending after %v multiply-adds; expected a tested one, after at most 5e8", len(r.pendingSplits), r.work)
	}
}

func TestPendingSplitOutlastsAnotherSplitOfItsParent(t *testing.T) {
	g := newGenerator()
	dialect := g.drawCommunity(32, 0.3)
	r := newPendingRound(t, g, dialect[:16])
	r.Observe(slices.Concat(dialect[16:], g.drawCommunity(60, 2)), 0)
	r.evictionRate = 0
	r.searchGroup(r.pool.GetSeed(1))
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
	r = r.applyIntents(t)
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
}
