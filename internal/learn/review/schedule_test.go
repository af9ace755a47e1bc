package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestPairTestIsDueAfterAChangeOfNeighborOrALongInterval(t *testing.T) {
	for name, change := range map[string]func(*round){
		"neighbor's revision": func(r *round) { r.pool.GetSeed(1).GetState().Revision++ },
		"interval":            func(r *round) { r.reviewCount += maxReviewInterval },
	} {
		g := newGenerator()
		r := newTestRound(t, g.drawSamples(60, nil), g.drawCommunity(40, 1))
		group := r.pool.GetSeed(2)
		r.testGroup(group)
		r.getSample(2).arrivalCount++
		before := r.measurePairUrgency(group)
		if change(r); before >= 1 || r.measurePairUrgency(group) < 1 {
			t.Errorf("the %s changes the urgency from %v to %v; expected it to cross 1", name, before, r.measurePairUrgency(group))
		}
	}
}

func TestFullSampleIsSearchedOncePerTurnover(t *testing.T) {
	r := newTestRound(t, newGenerator().drawSamples(maxCohortClients, nil))
	group, sample := r.pool.GetSeed(1), r.getSample(1)
	sample.search = r.newTestRecord(group, nil)
	sample.arrivalCount += maxCohortClients / 2
	if urgency := r.measureFullSearchUrgency(group); urgency != 0.5 {
		t.Errorf("the urgency is %v after half a turnover; expected 0.5", urgency)
	}
}

func TestWorkBeyondTheBudgetPostponesLaterTests(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(10, nil), g.drawCommunity(10, 1))
	testCount, excessWork := 0, 0.0
	for range 9 {
		r.runDueTests(&excessWork, func(*grouping.Seed) float64 { return 1 }, func(*grouping.Seed) {
			testCount++
			r.work += 3 * r.workLimit
		})
	}
	if testCount != 3 {
		t.Errorf("9 reviews ran %d tests of 3 budgets each; expected 3", testCount)
	}
}

func TestConfirmedGroupWaitsForItsClientsAfterALossOfTheSample(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(60, nil), g.drawCommunity(3, 1))
	r.pool.GetSeed(2).GetState().ConfirmedClients = 30
	r.runDueTests(new(float64), r.measurePairUrgency, r.testGroup)
	requireIntents(t, r)
}

func TestSmallGroupIsNotRetiredWhileLostSampleRefills(t *testing.T) {
	for confirmedCount := minSideClients; confirmedCount <= 2*minSideClients; confirmedCount++ {
		for sampledCount := 1; sampledCount <= confirmedCount; sampledCount++ {
			g := newGenerator()
			r := newTestRound(t, g.drawSamples(60, nil), g.drawCommunity(sampledCount, 4))
			r.pool.GetSeed(2).GetState().ConfirmedClients = uint32(confirmedCount)
			r.runDueTests(new(float64), r.measurePairUrgency, r.testGroup)
			if r.isRemoved[2] {
				t.Errorf("a group with %d of %d confirmed clients in the sample is removed; expected it to stay", sampledCount, confirmedCount)
			}
			if sampledCount == confirmedCount {
				requireIntents(t, r, grouping.IntentRefit)
			}
		}
	}
}

func TestSplitMovesMembersToTheChild(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, slices.Concat(g.drawSamples(60, nil), g.drawCommunity(30, 1)))
	r.searchGroup(r.pool.GetSeed(1))
	if count := len(r.applyIntents(t).getSample(testChildID).members); count != 30 {
		t.Errorf("the child's sample has %d clients; expected 30", count)
	}
}

func TestAbsenceLimitFollowsTheUsualGapAndAnOutage(t *testing.T) {
	const idleSeconds = 8 * 24 * 3600
	for name, test := range map[string]struct {
		usualGap, outage float64
		expected         []api.EventType
	}{
		"departed":  {3600, 3600, []api.EventType{api.EventRetire}},
		"usual gap": {idleSeconds / 8, 3600, nil},
		"outage":    {3600, idleSeconds / 3, nil},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGenerator()
			r := newTestRound(t, g.drawSamples(20, nil), g.drawCommunity(10, 1))
			largest := r.largestGroup.GetState()
			r.lastSeenAt, largest.ActiveAt, largest.LongestGap = idleSeconds, idleSeconds, test.outage
			r.pool.GetSeed(2).GetState().UsualGap = &grouping.RunningMean{Value: test.usualGap, Mass: 1}
			r.retireAbsentGroups()
			if requireIntents(t, r, test.expected...); len(r.members) != 30-10*len(test.expected) {
				t.Errorf("%d of 30 members remain; expected a retirement to remove its 10", len(r.members))
			}
			r.lastSeenAt *= 3
			if r.retireAbsentGroups(); len(r.members) > 0 {
				t.Errorf("%d members have not expired", len(r.members))
			}
		})
	}
}
