package engine

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runStatisticsRounds runs rounds of five clients that measure variance. Rounds with equal numbers have the same clients.
func (c *testTask) runStatisticsRounds(first, last int, variance float32) {
	for round := first; round <= last; round++ {
		// A client whose value is the served one sends none.
		updates := c.newVarianceUpdates(5, 1, variance+1e-4*float32(c.Version%2))
		for index := range updates {
			updates[index].Client = grouping.ClientKey{byte(1 + index), byte(round)}
		}
		c.runEpoch(updates)
	}
}

func (c *testTask) expectPublicVariance(isPublishable bool, expected float32) {
	c.t.Helper()
	actual, head := require.Value(c.ReadPublicModel(c.t.Context(), 1))[1], c.DescribeHead(1)
	require.True(c.t, (head.ContributionVersion > 0) == isPublishable && math.Abs(float64(actual-expected)) < 1e-3,
		"the head is %+v with the variance %v, expected %v, and a contribution version: %t", head, actual, expected, isPublishable)
}

func TestPublishableStatisticsHoldAllPublicationClients(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.runStatisticsRounds(1, 18, 0.4)
	c.runStatisticsRounds(1, 18, 0.9)
	c.runStatisticsRounds(19, 19, 0.5)
	c.expectPublicVariance(false, 1)
	c.runStatisticsRounds(20, 20, 0.5)
	c.expectPublicVariance(true, 0.9*0.4+0.1*0.5)
	// The statistics change only with 100 further clients.
	c.runStatisticsRounds(21, 39, 0.7)
	c.expectPublicVariance(true, 0.9*0.4+0.1*0.5)
	c.runStatisticsRounds(40, 40, 0.7)
	c.expectPublicVariance(true, 0.7)

	c.setPublicationClients(150)
	c.runStatisticsRounds(41, 69, 0.2)
	c.expectPublicVariance(false, 1)
	c.runStatisticsRounds(70, 70, 0.2)
	c.expectPublicVariance(true, 0.2)
}

func TestRestoredGroupStartsANewMeanOfItsStatistics(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.runStatisticsRounds(1, 19, 0.4)
	c.Groups[1].Check.Contributors.RestartCount()
	c.runStatisticsRounds(20, 39, 0.45)
	c.expectPublicVariance(true, 0.45)
}

func TestPublicStatisticsEndWithTheModelsThatTheyDescribe(t *testing.T) {
	for _, eventType := range []api.EventType{api.EventMerge, api.EventRollback} {
		c := newVarianceTask(t, 1)
		c.runStatisticsRounds(1, 30, 0.4)
		operation := api.Operation{Type: eventType, Group: 2, Successor: 1}
		if eventType == api.EventRollback {
			operation = api.Operation{Type: eventType, Group: 1, Version: c.Groups[1].Checkpoints[0].Version}
		}
		c.applyOperation(operation)
		c.expectPublicVariance(false, 1)
		c.runStatisticsRounds(31, 55, 0.6)
		c.expectPublicVariance(true, 0.6)
	}
}

func TestPublishableStatisticsMatchTheWeightsOfTheHead(t *testing.T) {
	c := newVarianceTask(t, 1)
	// The early weights give another variance than the head's.
	c.runStatisticsRounds(1, 15, 9)
	c.runStatisticsRounds(16, 20, 0.5)
	served, public := c.getVariance(1), require.Value(c.ReadPublicModel(t.Context(), 1))[1]
	require.True(t, math.Abs(float64(served-0.5)) < 1e-3, "the served variance is %v, expected 0.5", served)
	require.True(t, !c.isPublicHeadPublishable() || public < 2*served,
		"the head is publishable with the variance %v, and is served with %v", public, served)
}

func (c *testTask) isPublicHeadPublishable() bool {
	c.t.Helper()
	require.True(c.t, c.DescribeHead(1).ContributionVersion > 0, "the head has too few clients")
	return require.Value(c.DescribePublicHead(c.t.Context(), 1)).ContributionVersion > 0
}

func TestMeanOfEarlierWeightsIsNotPublishable(t *testing.T) {
	c := newVarianceTask(t, 1)
	c.runStatisticsRounds(1, 15, 0.1)
	c.runStatisticsRounds(16, 19, 0.9)
	for round := 20; round <= 45; round++ {
		c.runStatisticsRounds(round, round, 0.9)
		isPublishable := c.isPublicHeadPublishable()
		require.True(t, isPublishable == (round >= 40), "round %d is publishable: %t, expected that from round 40", round, isPublishable)
	}
	c.expectPublicVariance(true, 0.9)
}

func TestSamplingErrorOfRoundsDoesNotWithholdPublicModel(t *testing.T) {
	c := newVarianceTask(t, 1)
	for round := 1; round <= 30; round++ {
		c.runStatisticsRounds(round, round, []float32{0.1, 0.9}[round%2])
	}
	require.True(t, c.isPublicHeadPublishable(), "the head is not publishable, although both means are 0.5")
}

func TestStatisticsErrorIsThatOfTheWorstLayerInStandardDeviations(t *testing.T) {
	layout := Layout{Statistics: []task.StatisticRange{
		{Begin: 1, End: 2}, {Begin: 2, End: 3, IsVariance: true}, {Begin: 5, End: 6}, {Begin: 6, End: 7, IsVariance: true},
	}, Normalizations: []task.Normalization{{Mean: 0, Variance: 1}, {Mean: 2, Variance: 3}}}
	actual := layout.computeStatisticsError([]float32{10, 10000, 1, 4}, []float32{0, 10000, 0, 4})
	require.True(t, math.Abs(actual-0.5) < 1e-4, "the error is %v, expected 0.5", actual)
}

func TestMeanOfEarlierWeightsIsNotPublishableWithoutDeclaredVariance(t *testing.T) {
	c := newVarianceTask(t, 1)
	// Of the task's possible mean and variance, the rounds change only the latter.
	var builder tensor.Builder
	builder.AddFloats("0", []int{1}, []float32{0}, tensor.F32)
	builder.AddFloats("1", []int{1}, []float32{1}, tensor.F32)
	definition, _, err := task.ParseNew(builder.Encode())
	require.NoError(t, err)
	require.True(t, len(definition.ListNormalizations()) == 1 && !definition.Statistics[1].IsVariance, "the statistics are %v", definition.Statistics)
	c.Layout.Statistics, c.Layout.Normalizations = definition.Statistics[1:], []task.Normalization{{Mean: -1}}
	c.runStatisticsRounds(1, 15, 0.1)
	c.runStatisticsRounds(16, 25, 0.9)
	isPublishable := c.isPublicHeadPublishable()
	require.True(t, !isPublishable, "the mean 0.3 is publishable with a head that has 0.9")
}

func TestStatisticsErrorPairsTheTensorsThatAreNamedByIndex(t *testing.T) {
	// These are a bias, and BatchNorm's weight, bias, mean and variance. The name "10" sorts first.
	var builder tensor.Builder
	for index, value := range []float32{-1, 1, 0, 0, 1} {
		builder.AddFloats(fmt.Sprint(6+index), []int{1}, []float32{value}, tensor.F32)
	}
	definition, _, err := task.ParseNew(builder.Encode())
	require.NoError(t, err)
	statistics := []float32{4, -1, 1, 0}
	for index, test := range []struct{ change, expected float32 }{{12, 0.5}, {0.25, 0.25}, {3, 0.5}, {1, 0.5}} {
		changed := slices.Clone(statistics)
		changed[index] += test.change
		actual := GetLayout(definition).computeStatisticsError(statistics, changed)
		require.True(t, math.Abs(actual-float64(test.expected)) < 1e-4, "statistic %d: the error is %v, expected %v", index, actual, test.expected)
	}
}

func TestBiasAndSmallScaleThatAreNamedByIndexHaveNoStatisticsError(t *testing.T) {
	var builder tensor.Builder
	builder.AddFloats("0", []int{1}, []float32{0}, tensor.F32)
	builder.AddFloats("1", []int{1}, []float32{1e-5}, tensor.F32)
	definition, _, err := task.ParseNew(builder.Encode())
	require.NoError(t, err)
	actual := GetLayout(definition).computeStatisticsError([]float32{0, 1e-5}, []float32{0.01, 0.001})
	require.True(t, len(definition.Statistics) == 2 && actual == 0, "the error of %v is %v, expected 0", definition.Statistics, actual)
}
