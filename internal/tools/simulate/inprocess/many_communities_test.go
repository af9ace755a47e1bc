package inprocess

import (
	"flag"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

var (
	zipfCommunityCount = flag.Int("zipf-communities", 150, "communities in TestManyCommunitiesAreDiscovered")
	zipfClientCount    = flag.Int("zipf-clients", 200_000, "its clients")
	zipfSignatureSize  = flag.Int("zipf-signature-size", 256, "its signature size")
	zipfSquaredShift   = flag.Float64("zipf-shift", 1.2, "its communities' squared shift, relative to the median squared noise")
	zipfEpochSeconds   = flag.Int("zipf-epoch-seconds", 2, "its epoch interval")
	zipfLimitSeconds   = flag.Int("zipf-limit-seconds", 300, "the task time in which it must recover 95% of the communities")
	zipfMinSeconds     = flag.Int("zipf-min-seconds", 0, "the task time for which it runs at least")
)

// countRecoveredCommunities applies the simulator's definition to a few clients of each community, which stand for all.
func (p *population) countRecoveredCommunities(communities [][]int) (count int) {
	const probeCount = 10
	shares, groupSizes := make([]map[uint64]float64, len(communities)), map[uint64]float64{}
	for index, clients := range communities {
		shares[index] = map[uint64]float64{}
		for _, client := range clients[:probeCount] {
			group := p.backend.computeOutcome(p.newCheckIn(client)).Group
			shares[index][group] += 1.0 / probeCount
			groupSizes[group] += float64(len(clients)) / probeCount
		}
	}
	for index, clients := range communities {
		for group, share := range shares[index] {
			if share > 0.79 && share*float64(len(clients)) >= 0.7*groupSizes[group] {
				count++
			}
		}
	}
	return count
}

// Communities have Zipf sizes, and a fifth of the clients send 70% of 667 updates a second.
func TestManyCommunitiesAreDiscovered(t *testing.T) {
	const rate, censusSeconds = 667, 10
	t.Parallel()
	config := grouping.DefaultConfig()
	config.MaxGroups = max(config.MaxGroups, 2**zipfCommunityCount)
	p, totalWeight := newPopulation(t, config, *zipfSignatureSize), 0.0
	for rank := range *zipfCommunityCount {
		totalWeight += 1 / float64(rank+1)
	}
	var communities [][]int
	for rank := range *zipfCommunityCount {
		communities = append(communities, p.addCommunity(nil, *zipfSquaredShift, int(float64(*zipfClientCount)/totalWeight)/(rank+1)))
	}
	clients, isRecovered := slices.Concat(communities...), false
	p.random.Shuffle(len(clients), func(i, j int) { clients[i], clients[j] = clients[j], clients[i] })
	for seconds := *zipfEpochSeconds; seconds <= *zipfLimitSeconds &&
		(!isRecovered || seconds <= *zipfMinSeconds); seconds += *zipfEpochSeconds {
		senders := make([]int, rate**zipfEpochSeconds)
		for index := range senders {
			if senders[index] = clients[p.random.IntN(len(clients)/5)]; p.random.Float64() >= 0.7 {
				senders[index] = clients[len(clients)/5+p.random.IntN(len(clients)*4/5)]
			}
		}
		p.uploadUpdates(senders, len(senders), float64(*zipfEpochSeconds))
		if seconds%censusSeconds < *zipfEpochSeconds {
			count := p.countRecoveredCommunities(communities)
			isRecovered = 100*count >= 95*len(communities)
			t.Logf("%d s: %d recovered, %d groups, %d splits, %d merges, %d retirements", seconds, count, len(p.backend.state.Groups),
				p.countEvents(api.EventSplit), p.countEvents(api.EventMerge), p.countEvents(api.EventRetire))
		}
	}
	if !isRecovered {
		t.Errorf("under 95%% of %d communities are recovered after %d s", len(communities), *zipfLimitSeconds)
	}
}
