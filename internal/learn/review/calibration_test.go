package review

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// makeResults returns count results of distinct groups of 30 clients.
func makeResults(count int, predictedGain, measuredGain, standardError float64) (results []*grouping.SplitResult) {
	for index := range count {
		results = append(results, &grouping.SplitResult{
			Group: uint64(1000*predictedGain)*1000 + uint64(index), ClientCount: 30,
			PredictedGain: predictedGain, MeasuredGain: measuredGain, StandardError: standardError,
		})
	}
	return results
}

func TestResultsRefuteOnlySimilarPredictions(t *testing.T) {
	refuting := makeResults(6, 0.12, 0.002, 0.01)
	for name, test := range map[string]struct {
		results     []*grouping.SplitResult
		lossGain    float64
		clientCount int
		expected    bool
	}{
		"similar":                 {refuting, 0.15, 40, true},
		"fainter":                 {refuting, 0.05, 40, true},
		"far more distinct":       {refuting, 0.3, 40, false},
		"far more clients":        {refuting, 0.12, 200, false},
		"too few results":         {refuting[:3], 0.12, 40, false},
		"noisy results":           {makeResults(6, 0.12, 0.002, 0.03), 0.12, 40, false},
		"young dialects":          {makeResults(30, 0.12, 0.025, 0.015), 0.12, 40, false},
		"slow learning":           {makeResults(6, 0.12, 0.004, 0.001), 0.12, 40, false},
		"beside communities":      {slices.Concat(refuting, makeResults(20, 0.6, 0.5, 0.03)), 0.12, 40, true},
		"a community beside them": {slices.Concat(refuting, makeResults(20, 0.6, 0.5, 0.03)), 0.5, 40, false},
		"one lagging head":        {slices.Concat(makeResults(1, 0.1, -0.4, 0.01), refuting), 0.12, 40, true},
		"later confirmations":     {slices.Concat(refuting, makeResults(3, 0.11, 0.08, 0.01)), 0.12, 40, false},
	} {
		pool := newSingleGroupPool(testSignatureSize)
		pool.GetSeed(1).GetState().SplitResults = test.results
		if actual := New(1).newRound(pool, 0).isRefutedByResults(pool.GetSeed(1), test.lossGain, test.clientCount); actual != test.expected {
			t.Errorf("%s: the prediction is refuted: %t; expected %t", name, actual, test.expected)
		}
	}
}

func TestGroupGivesOneResultOnceItHasTrainedAndReplacesItByAProvenGain(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(30, 0.3))
	age := r.config.SupportHalfLifeSeconds
	for _, test := range []struct {
		age, mass, gain, standardError float64
		expectedGains                  []float64
	}{
		{age / 8, 30, 1, 0.01, nil}, {age, 10, 1, 0.01, nil}, {age, 30, 0, 0, nil}, {age + 1, 30, 0.03, 0.01, []float64{0.03}},
		{2 * age, 300, 0.06, 0.01, []float64{0.03}}, {3 * age, 300, 0.08, 0.01, []float64{0.08}}, {4 * age, 300, 1, 0.01, []float64{0.08}},
	} {
		r.pool.GetSeed(2).GetState().NeighborComparison = newCurrentMeasurement(test.gain, test.standardError, test.age, test.mass)
		r.runDueTests(new(float64), r.measurePairUrgency, r.testGroup)
		r = r.applyIntents(t)
		results := r.listResults(r.pool.GetSeed(1))
		isExpected := slices.EqualFunc(results, test.expectedGains, func(result *grouping.SplitResult, gain float64) bool { return result.MeasuredGain == gain })
		require.True(t, isExpected, "the results are %v after %+v", results, test)
	}
	r.intents = []grouping.Intent{{Type: api.EventMerge, Group: 1, Successor: 2}}
	r = r.applyIntents(t)
	results := r.listResults(r.pool.GetSeed(2))
	require.True(t, len(results) == 1 && results[0].MeasuredGain == 0.08 && results[0].PredictedGain > r.config.GroupCost,
		"the results are %v after the merge; expected the one from before it", results)
}

func TestRefutedPredictionKeepsOnlyGroupWithMeasuredGain(t *testing.T) {
	g := newGenerator()
	parent, dialect := g.drawSamples(90, nil), g.drawCommunity(30, 0.3)
	r := newTestRound(t, parent, dialect)
	r.testGroup(r.pool.GetSeed(2))
	r.pool.GetSeed(1).GetState().SplitResults = makeResults(6, r.getSample(2).mergeOption.PredictedLossGain, 0, 0.01)
	for _, test := range []struct {
		gain     float64
		expected api.EventType
	}{{0.06, grouping.IntentRefit}, {0.01, api.EventMerge}} {
		r = r.applyIntents(t)
		r.pool.GetSeed(2).GetState().NeighborComparison = newCurrentMeasurement(test.gain, 0.01, 0, 0)
		r.testGroup(r.pool.GetSeed(2))
		requireIntents(t, r, test.expected)
	}
	pool := r.applyIntents(t).pool
	// The results are in the pool, so a new leader has them too.
	isSplit := func(now float64) bool {
		reviewer := New(1)
		reviewer.Observe(slices.Repeat(slices.Concat(parent, dialect), 3), now)
		return slices.ContainsFunc(reviewer.Review(pool, now), func(intent grouping.Intent) bool { return intent.Type == api.EventSplit })
	}
	require.True(t, !isSplit(1), "the refuted split is repeated")
	require.True(t, isSplit(resultExpiryMultiple*r.config.RetireAfterSeconds+1), "the split is not tried again after the results have expired")
}

func TestResultsAgainstAnotherCommunityRefuteNothing(t *testing.T) {
	g := newGenerator()
	r := newTestRound(t, g.drawSamples(90, nil), g.drawCommunity(30, 0.3), g.drawCommunity(90, 3))
	r.testGroup(r.pool.GetSeed(2))
	r.pool.GetSeed(3).GetState().SplitResults = makeResults(6, r.getSample(2).mergeOption.PredictedLossGain, 0, 0.01)
	r = r.applyIntents(t)
	r.testGroup(r.pool.GetSeed(2))
	requireIntents(t, r, grouping.IntentRefit)
}

func TestOnlyDuplicateIsMergedIntoPinnedGroup(t *testing.T) {
	for _, isPinnedApart := range []bool{false, true} {
		g := newGenerator()
		r := newTestRound(t, g.drawSamples(90, nil), g.drawSamples(60, nil))
		if isPinnedApart {
			r.intents = []grouping.Intent{{Type: grouping.IntentRefit, Group: 1, Fits: makeFits([]comparison{{neighbor: r.pool.GetSeed(2)}}, 0)}}
		}
		r.intents = append(r.intents, grouping.Intent{Type: api.EventPin, Group: 1})
		r = r.applyIntents(t)
		r.testGroup(r.pool.GetSeed(2))
		isMerged := slices.ContainsFunc(r.intents, func(intent grouping.Intent) bool { return intent.Group == 2 && intent.Successor == 1 })
		require.True(t, isMerged != isPinnedApart, "group 2 is merged: %t; the pinned group has a boundary against it: %t", isMerged, isPinnedApart)
	}
}
