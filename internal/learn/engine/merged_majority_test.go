package engine

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// mergeDistantMajority merges a trained community of mergedClientCount clients into a distant one of 6, which it returns.
// It requires a release within 8 epochs, in which the successor's clients get no worse model than the initial one.
func mergeDistantMajority(t *testing.T, mergedClientCount int) (c *routedTraining, own *community) {
	c = newRoutedTraining(t, []float32{10, 0}, []float32{0, 10})
	own = c.addCommunity(1, 6, nil, 10, 0)
	merged := c.addCommunity(2, mergedClientCount, nil, 0, 10)
	c.runRoutedEpochs(20)
	mergeVersion := c.mergeGroups(2, 1).Version
	for range 8 {
		own.lowestError = math.Inf(1)
		c.runRoutedEpochs(1)
		actualError, initialError := own.measureError(c.checkIn(own).GetModel()), own.measureError(c.InitialModel)
		require.True(t, actualError <= initialError, "the successor's clients have the error %.2f, expected at most %.2f", actualError, initialError)
	}
	require.True(t, c.Groups[1].ReleasedVersion > mergeVersion, "no trial has passed since the merge")
	c.expectModelOf(merged, 2)
	return c, own
}

func TestSuccessorClientsKeepServedModelThatHarmsMergedMajority(t *testing.T) {
	c, own := mergeDistantMajority(t, 10)
	c.requireTrainedModel(xfail.Mark(t), own)
}

func TestCoverageFollowsServedModelThatHelpsMergedMajority(t *testing.T) {
	c, own := mergeDistantMajority(t, 30)
	similarity := coverage(c.readVector(1, servedCoverage)).measureSimilarity(own.signature)
	require.True(t, similarity < check.DefaultThreshold, "the successor's clients have the similarity %.2f, expected less than %v", similarity, check.DefaultThreshold)
}

func TestSuccessorClientsKeepTrainedModelAfterMergeOfLargeMajority(t *testing.T) {
	c, own := mergeDistantMajority(t, 30)
	c.requireTrainedModel(xfail.Mark(t), own)
}

func TestMergeRetainsModelOfGroupWhoseClientsASpareWins(t *testing.T) {
	c := newRoutedTraining(t, []float32{0, 10}, []float32{-1e-6, 0})
	c.Pool.GetSeed(2).GetState().CentroidMass = 0
	c.addCommunity(1, 6, nil, 0, 10)
	merged := c.addCommunity(2, 6, nil, 10, 0)
	c.runRoutedEpochs(20)
	c.expectModelOf(merged, 2)
	c.mergeGroups(2, 1)
	c.requireTrainedModel(xfail.Mark(t), merged)
}
