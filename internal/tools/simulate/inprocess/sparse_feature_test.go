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

// groupDialectAmongSparseFeatures trains a language and a dialect, whose squared shift is shiftMultiple times that of a token.
// The clients that overuse one token are just worth a group, but every client overuses several.
func groupDialectAmongSparseFeatures(t *testing.T, shiftMultiple float64) (groupCount int, isDialectSeparate bool) {
	const signatureSize, tokenCount, personalTokenCount, squaredTokenShift = 2048, 512, 12, 0.06
	config := grouping.DefaultConfig()
	config.InitialSeeds = 1
	p := newPopulation(t, config, signatureSize)
	directions := tensor.DrawNormal(p.random, tokenCount*signatureSize, math.Sqrt(squaredTokenShift/signatureSize))
	p.addPersonalShift = func(client int, signature []float32) {
		for _, token := range rand.New(rand.NewPCG(uint64(client), 0)).Perm(tokenCount)[:personalTokenCount] {
			tensor.Axpy(1, directions[token*signatureSize:][:signatureSize], signature)
		}
	}
	language := p.addCommunity(nil, 1, 700)
	dialect := p.addCommunity(language, shiftMultiple*squaredTokenShift, 24)
	// A smaller sample shows too few of the features.
	clients := append(language, dialect...)
	p.uploadUpdates(clients, len(clients), 300)
	p.uploadRounds(clients, 3)
	pool := p.backend.state.Pool
	return len(pool.ListGroups()), pool.Compete(p.means[0]).Group != pool.Compete(p.means[1]).Group
}

func TestOnlyTheDialectIsSplitFromClientsWithManySparseFeatures(t *testing.T) {
	groupCount, isDialectSeparate := groupDialectAmongSparseFeatures(t, 3)
	require.True(t, groupCount == 2, "a language and its dialect have %d groups", groupCount)
	require.True(t, isDialectSeparate, "the dialect is in its language's group")
}

func TestFaintDialectIsSplitFromClientsWithManySparseFeatures(t *testing.T) {
	groupCount, isDialectSeparate := groupDialectAmongSparseFeatures(t, 1.4)
	require.True(xfail.Mark(t), groupCount == 2 && isDialectSeparate, "there are %d groups, expected one for the language and one for its dialect", groupCount)
}
