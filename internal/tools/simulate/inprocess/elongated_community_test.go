package inprocess

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The community varies along an axis that partly points toward a dialect. It is neither among the dialect's nearest groups nor the largest.
func TestTailOfElongatedCommunityStaysOutOfAnUnrelatedDialect(t *testing.T) {
	const signatureSize = 512
	p := newPopulation(t, grouping.DefaultConfig(), signatureSize)
	largest, elongated, language := p.addCommunity(nil, 1, 700), p.addCommunity(nil, 1, 600), p.addCommunity(nil, 1, 110)
	sibling, dialect := p.addCommunity(language, 0.4, 110), p.addCommunity(language, 0.4, 24)
	axis := slices.Clone(p.means[4])
	tensor.Axpy(-1, p.means[1], axis)
	tensor.Axpy(1, tensor.DrawNormal(p.random, signatureSize, math.Sqrt(2.4/signatureSize)), axis)
	p.addPersonalShift = func(client int, signature []float32) {
		if p.clients[client].community == 1 {
			tensor.Axpy(float32(0.25*rand.New(rand.NewPCG(uint64(client), 0)).NormFloat64()), axis, signature)
		}
	}
	countClients := func(clients []int, group uint64) (count int) {
		for _, client := range clients {
			if p.backend.state.Pool.Compete(p.newCheckIn(client).Signature).Group == group {
				count++
			}
		}
		return count
	}
	p.uploadRounds(slices.Concat(largest, elongated, language, sibling, dialect), 4)
	group := p.backend.state.Pool.Compete(p.means[4]).Group
	ownCount, foreignCount := countClients(dialect, group), countClients(slices.Concat(elongated, language), group)
	require.True(t, 5*ownCount >= 4*len(dialect) && 4*foreignCount <= ownCount,
		"the dialect's group has %d of its %d clients, and %d others", ownCount, len(dialect), foreignCount)
}
