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

// Each client overuses a few of the community's tokens, and each token has a direction in signature space.
func TestPersonalVocabulariesDoNotFragmentCommunity(t *testing.T) {
	const signatureSize, tokenCount, personalTokenCount = 256, 64, 3
	p := newPopulation(t, grouping.DefaultConfig(), signatureSize)
	directions := tensor.DrawNormal(p.random, tokenCount*signatureSize, math.Sqrt(1.0/signatureSize))
	p.addPersonalShift = func(client int, signature []float32) {
		for _, token := range rand.New(rand.NewPCG(uint64(client), 0)).Perm(tokenCount)[:personalTokenCount] {
			tensor.Axpy(1, directions[token*signatureSize:][:signatureSize], signature)
		}
	}
	p.uploadRounds(p.addCommunity(nil, 1, 1000), 3)
	groupCount := len(p.backend.state.Groups)
	require.True(t, groupCount < grouping.DefaultConfig().InitialSeeds, "the reviewer has removed no initial group")
	require.True(xfail.Mark(t), groupCount == 1, "one community has %d groups", groupCount)
}
