package inprocess

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// countGroupsOfOneCommunity returns the group count of a community in which each client has personalFeatureCount of featureCount features.
// Each feature has a direction in signature space.
func countGroupsOfOneCommunity(t *testing.T, featureCount, personalFeatureCount int) int {
	const signatureSize = 256
	p := newPopulation(t, grouping.DefaultConfig(), signatureSize)
	directions := tensor.DrawNormal(p.random, featureCount*signatureSize, math.Sqrt(1.0/signatureSize))
	p.addPersonalShift = func(client int, signature []float32) {
		for _, feature := range rand.New(rand.NewPCG(uint64(client), 0)).Perm(featureCount)[:personalFeatureCount] {
			tensor.Axpy(1, directions[feature*signatureSize:][:signatureSize], signature)
		}
	}
	p.uploadRounds(p.addCommunity(nil, 1, 1000), 3)
	groupCount := len(p.backend.state.Groups)
	require.True(t, groupCount < grouping.DefaultConfig().InitialSeeds, "the reviewer has removed no initial group")
	return groupCount
}

// Each client overuses a few of the community's tokens.
func TestFewStrongPersonalTokensWithoutLossReportsDoNotFragmentCommunity(t *testing.T) {
	const tokenCount, personalTokenCount = 64, 3
	groupCount := countGroupsOfOneCommunity(t, tokenCount, personalTokenCount)
	require.True(xfail.Mark(t), groupCount == 1, "one community has %d groups", groupCount)
}

func TestFaintDialectIsSplitFromClientsWithManySparseFeatures(t *testing.T) {
	const squaredTokenShift, shiftMultiple = 0.06, 1.4
	p := newPersonalVocabularies(t, 1, squaredTokenShift)
	language := p.addCommunity(nil, 1, 700)
	clients := append(language, p.addCommunity(language, shiftMultiple*squaredTokenShift, 24)...)
	p.uploadUpdates(clients, len(clients), 300)
	p.uploadRounds(clients, 3)
	pool := p.backend.state.Pool
	groupCount, isSeparate := len(pool.ListGroups()), pool.Compete(p.means[0]).Group != pool.Compete(p.means[1]).Group
	require.True(xfail.Mark(t), groupCount == 2 && isSeparate,
		"there are %d groups, expected one for the language and one for its dialect", groupCount)
}
