package inprocess

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newPersonalVocabularies returns a population in which every client overuses several tokens, and reports no losses.
func newPersonalVocabularies(t *testing.T, initialSeedCount int, squaredTokenShift float64) *population {
	const signatureSize, tokenCount, personalTokenCount = 2048, 512, 12
	config := grouping.DefaultConfig()
	config.InitialSeeds = initialSeedCount
	p := newPopulation(t, config, signatureSize)
	directions := tensor.DrawNormal(p.random, tokenCount*signatureSize, math.Sqrt(squaredTokenShift/signatureSize))
	p.addPersonalShift = func(client int, signature []float32) {
		for _, token := range rand.New(rand.NewPCG(uint64(client), 0)).Perm(tokenCount)[:personalTokenCount] {
			tensor.Axpy(1, directions[token*signatureSize:][:signatureSize], signature)
		}
	}
	return p
}

// The clients that overuse one token are just worth a group. A dialect with less than twice their shift can rank below one of the tokens.
func TestOnlyTheDialectIsSplitFromClientsWithManySparseFeatures(t *testing.T) {
	const squaredTokenShift = 0.06
	for _, shiftMultiple := range []float64{2, 3} {
		p := newPersonalVocabularies(t, 1, squaredTokenShift)
		language := p.addCommunity(nil, 1, 700)
		clients := append(language, p.addCommunity(language, shiftMultiple*squaredTokenShift, 24)...)
		p.uploadUpdates(clients, len(clients), 300)
		p.uploadRounds(clients, 3)
		pool := p.backend.state.Pool
		require.True(t, len(pool.ListGroups()) == 2,
			"a language and its dialect at %v tokens have %d groups", shiftMultiple, len(pool.ListGroups()))
		require.True(t, pool.Compete(p.means[0]).Group != pool.Compete(p.means[1]).Group,
			"the dialect at %v tokens has no group", shiftMultiple)
	}
}

// The first clients are too few to show that the tokens overlap, so some tokens get groups.
func TestPersonalVocabulariesWithoutLossReportsDoNotFragmentCommunity(t *testing.T) {
	t.Parallel()
	p := newPersonalVocabularies(t, grouping.DefaultConfig().InitialSeeds, 0.12)
	clients := p.addCommunity(nil, 1, 900)
	p.uploadRounds(clients[:400], 4)
	earlyCount := len(p.backend.state.Groups)
	p.uploadRounds(clients, 3)
	splitCount := p.countEvents(api.EventSplit)
	p.uploadRounds(clients, 2)
	require.True(t, earlyCount > 2, "400 clients have %d groups, expected more than 2 to merge", earlyCount)
	require.True(t, len(p.backend.state.Groups) == 1, "one community has %d groups", len(p.backend.state.Groups))
	require.True(t, p.countEvents(api.EventSplit) == splitCount, "the splits continue after %d", splitCount)
}
