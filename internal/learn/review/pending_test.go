package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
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
	dialect := g.drawCommunity(20, 0.3)
	r := newPendingRound(t, g, dialect[:16])
	r.Observe(slices.Concat(dialect[16:19], g.drawSamples(2*maxCohortClients, nil)), 1)
	r.now = 10 * pendingIdleSeconds
	r.reviewPendingSplits()
	requireIntents(t, r)

	r.Observe(dialect[19:], r.now)
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
	if actual, expected := r.intents[0].ChildShare, 20.0/(420+2*maxCohortClients); actual < 0.8*expected || actual > 1.2*expected {
		t.Errorf("the child's share is %v; expected about %v", actual, expected)
	}
	if count := len(slices.DeleteFunc(r.listMembers(dialect), func(m *member) bool { return m == nil })); count < 20 {
		t.Errorf("the sample has %d of the dialect's 20 clients; expected the evicted ones to return", count)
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
		"complete and idle":          {waitForTimeout, 0, 1, []api.EventType{api.EventSplit}},
		"complete and repeated":      {repeatReports, 0, 1, []api.EventType{api.EventSplit}},
		"incomplete, near the cost":  {repeatReports, 1e6, 1, nil},
		"incomplete, above the cost": {repeatReports, 1e6, 3, []api.EventType{api.EventSplit}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			dialect := g.drawCommunity(20, 0.3)
			r := newPendingRound(t, g, dialect)
			r.config.GroupCost = r.searchSample(r.getSample(1), maxCohortClients)[0].boundLossGain(getProvisionalRequirement(r.config, test.errorCount))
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
		r.pendingSplits[0].searchSeparation *= 0.8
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
		r.pendingSplits = append(r.pendingSplits, &pendingSplit{parent: 1, members: members, testSize: 2 * len(members), separation: float64(index)})
	}
	r.reviewPendingSplits()
	if count, expected := len(r.pendingSplits), maxPendingCohorts*maxCohortClients/len(members); count != expected || r.pendingSplits[0].separation != 99 {
		t.Errorf("%d splits are pending, the first with the separation %v; expected %d and 99", count, r.pendingSplits[0].separation, expected)
	}
}

func TestSampleIsCompleteWhileItsMembersSendMostReports(t *testing.T) {
	r, samples := New(1), truncateSignatures(newGenerator().drawSamples(maxCohortClients+500, nil), 8)
	if r.Observe(samples, 0); r.isComplete(r.getSample(1)) {
		t.Error("the sample is complete after 500 consecutive evictions")
	}
	if r.Observe(samples[maxCohortClients:], 0); !r.isComplete(r.getSample(1)) {
		t.Error("the sample is incomplete after 500 reports of its members")
	}
}

func TestPendingSplitOmitsClientsThatAnotherGroupHasWon(t *testing.T) {
	g := newGenerator()
	community := g.drawCommunity(40, 1)
	r := newTestRound(t, slices.Concat(community[:30], g.drawSamples(200, nil)), community[30:])
	r.addPendingSplit(r.pool.GetSeed(1), r.searchSample(r.getSample(1), maxCohortClients)[0])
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

func TestIntermediateTestIsSmallAndNeedsNoConfidence(t *testing.T) {
	g := newGenerator()
	dialect := g.drawCommunity(32, 0.3)
	r := newPendingRound(t, g, dialect[:16])
	r.Observe(slices.Concat(dialect[16:], g.drawSamples(1000, nil)), 1)
	r.config.GroupCost, r.work = 0.4, 0
	r.reviewPendingSplits()
	if requireIntents(t, r); len(r.pendingSplits) != 1 || r.pendingSplits[0].testSize <= len(dialect) || r.work > 5e8 {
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
	requireIntents(t, r, api.EventSplit)
	r = r.applyIntents(t)
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
}

func TestPendingSplitIsTestedOnceItCanBeConclusive(t *testing.T) {
	g := newGenerator()
	r := newPendingRound(t, g, g.drawCommunity(40, 0.3))
	found := r.searchSample(r.getSample(1), maxCohortClients)[0]
	for errorCount, expected := range map[float64]int{4.9: 50, 4.3: 60, 1: 80} {
		r.config.GroupCost = found.boundLossGain(getProvisionalRequirement(r.config, errorCount))
		if actual := computeTestSize(found.evidence, r.config); actual != expected {
			t.Errorf("40 clients at %v standard errors above the cost have the test size %d; expected %d", errorCount, actual, expected)
		}
	}
}

func TestFiveOutliersStartAPendingSplitThatNeedsMoreClients(t *testing.T) {
	g := newGenerator()
	dialect := g.drawCommunity(16, 1)
	r := newPendingRound(t, g, dialect[:5])
	r.reviewPendingSplits()
	requireIntents(t, r)
	r.Observe(dialect[5:], 1)
	r.reviewPendingSplits()
	requireIntents(t, r, api.EventSplit)
}

func TestSlowGrowthDoesNotPostponeASplitInACompleteSample(t *testing.T) {
	for newCount, expected := range map[int][]api.EventType{2: {api.EventSplit}, 8: nil} {
		g := newGenerator()
		region := g.drawCommunity(60+newCount, 0.3)
		r := newPendingRound(t, g, region[:60])
		r.evictionRate, r.now = 0, pendingIdleSeconds+1
		r.Observe(region[60:], r.now)
		r.reviewPendingSplits()
		requireIntents(t, r, expected...)
	}
}
