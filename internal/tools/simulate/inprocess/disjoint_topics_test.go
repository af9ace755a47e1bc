package inprocess

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Disjoint topics that each save group_cost are dialects by every measure.
func TestOneTopicForEachClientSettlesWithAtMostOneGroupForEachTopic(t *testing.T) {
	const signatureSize, topicCount = 256, 30
	p := newPopulation(t, grouping.DefaultConfig(), signatureSize)
	directions := tensor.DrawNormal(p.random, topicCount*signatureSize, math.Sqrt(1.0/signatureSize))
	p.addPersonalShift = func(client int, signature []float32) {
		tensor.Axpy(1, directions[client%topicCount*signatureSize:][:signatureSize], signature)
	}
	clients := p.addCommunity(nil, 1, 1000)
	p.uploadRounds(clients, 3)
	eventCount := len(p.backend.events)
	p.uploadRounds(clients, 1)
	groupCount := len(p.backend.state.Pool.ListGroups())
	require.True(t, groupCount <= topicCount, "one community with %d topics has %d groups", topicCount, groupCount)
	require.True(t, len(p.backend.events) == eventCount, "the last round has the events %v", p.backend.events[eventCount:])
}
