package engine

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/metric"
	"github.com/acfl/acfl/internal/testutil/require"
)

// An owner with release 0.4.0 keeps the fields that it does not know, while it changes those that they describe.

// It limits a mean's count to 2,000 reports, which the stored weights of a larger sample would contradict.
func TestMetricStaysRightIfEarlierReleaseLimitsItsCount(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{10, 0})
	c.HasEarlierReleaseMember = true
	var reports []check.Report
	for client := range uint64(50_000) {
		values := fmt.Appendf(nil, `{"values":{"top_1":%v}}`, 0.1+0.4*float64(client%2))
		reports = append(reports, check.Report{Request: check.Request{Group: 1}, Client: client, Metrics: values})
	}
	c.runEpoch(nil, reports...)
	state := c.Groups[1].Check.Metrics
	mean := state.Means[slices.IndexFunc(state.Means, func(mean *metric.Mean) bool { return mean.Name == "top_1" })]
	mean.Count = min(mean.Count, 2000)
	summaries, _ := state.Summarize(0)
	require.True(t, math.Abs(summaries["top_1"].Mean-0.3) < 0.005, "the summary is %+v, expected a mean of 0.3", summaries["top_1"])
	require.True(t, state.Clients == nil && mean.Next == nil, "the state has a sample or next sums")
}

func TestGainIsBoundedOnlyOnceNoMemberHasEarlierRelease(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0})
	c.HasEarlierReleaseMember = true
	c.addCommunity(1, 12, nil, 10, 0)
	c.runRoutedEpochs(20)
	group := c.applyIntent(newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, []float32{10, 3})).Child
	c.addCommunity(group, 6, nil, 10, 3).lowestError = math.Inf(1)
	for _, c.HasEarlierReleaseMember = range []bool{true, false} {
		c.runRoutedEpochs(20)
		comparison := c.Pool.GetSeed(group).GetState().NeighborComparison
		require.True(t, comparison.GetNeighbor() == 1 && (len(comparison.BoundedGains) == 0) == c.HasEarlierReleaseMember,
			"with an earlier release %t, the comparison is %v", c.HasEarlierReleaseMember, comparison)
	}
}
