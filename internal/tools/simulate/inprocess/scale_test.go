package inprocess

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

var (
	topicalClientCount  = flag.Int("topical-clients", 10_000, "clients in TestTopicsAndSparseFeaturesAddFewGroups")
	scaleCommunityCount = flag.Int("scale-communities", 10, "communities in the scale tests, at least 3")
	scaleSignatureSize  = flag.Int("scale-signature-size", 1024, "signature size in the scale tests")
	scaleDialectShift   = flag.Float64("scale-dialect-shift", 0.15, "squared shift of the dialect, relative to the median squared noise")
)

// Every client reports once, in epochs of 20,000 updates, of which the reviewer sees about 5%.
// The dialect appears only after the initial seeds have been merged, so none of them can catch it.
func TestRareDialectAmongMillionClients(t *testing.T) {
	const clientCount, epochSize, maxHeapBytes = 1_000_000, 20_000, 500 << 20
	p := newPopulation(t, grouping.DefaultConfig(), *scaleSignatureSize)
	large := p.addCommunity(nil, 0.15, clientCount*30/100)
	dialect := p.addCommunity(large, *scaleDialectShift, clientCount/1000)
	communities := [][]int{large, dialect}
	for remainingCount := *scaleCommunityCount - 2; remainingCount > 0; remainingCount-- {
		communities = append(communities, p.addCommunity(nil, 0.15, (clientCount-len(p.clients))/remainingCount))
	}
	var earlyClients, lateClients []int
	for index, client := range p.clients {
		if index%5 == 0 && client.community != p.clients[dialect[0]].community {
			earlyClients = append(earlyClients, index)
		} else {
			lateClients = append(lateClients, index)
		}
	}
	p.uploadUpdates(earlyClients, epochSize, 2)
	foundAtCount := 0
	p.onEpoch = func() {
		largeGroup, _ := p.findMainGroup(large[:100])
		if group, share := p.findMainGroup(dialect[:100]); foundAtCount == 0 && group != largeGroup && share >= 0.8 {
			foundAtCount = p.uploadCount - len(earlyClients)
		}
	}
	p.uploadUpdates(lateClients, epochSize, 2)

	dialectGroup, recall := p.findMainGroup(dialect)
	strayCount := 0
	for _, client := range large {
		if p.backend.computeOutcome(p.newCheckIn(client)).Group == dialectGroup {
			strayCount++
		}
	}
	precision := recall * float64(len(dialect)) / (recall*float64(len(dialect)) + float64(strayCount))
	if precision < 0.7 {
		t.Errorf("the dialect is %.3f of its group; expected at least 0.7", precision)
	}
	for index := range communities {
		communities[index] = communities[index][:1000]
	}
	p.requireOwnGroups(communities...)

	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	if memory.HeapAlloc > maxHeapBytes {
		t.Errorf("the live heap, the clients' included, is %d bytes; expected at most %d", memory.HeapAlloc, maxHeapBytes)
	}
	t.Logf("found %d updates after it appeared; recall %.3f, precision %.3f; %d groups; live heap %d MiB",
		foundAtCount, recall, precision, len(p.backend.state.Groups), memory.HeapAlloc>>20)
	runtime.KeepAlive(p)
}

// Each client mixes three of its community's 200 topics, whose popularity follows Zipf's law, and has 8 of 500
// sparse features, each of which shifts 1% of the elements. Topics and features each shift it about as far as its community does.
func TestTopicsAndSparseFeaturesAddFewGroups(t *testing.T) {
	const topicCount, featureCount, squaredShift, epochCount = 200, 500, 0.15, 400
	t.Parallel()
	p := newPopulation(t, grouping.DefaultConfig(), *scaleSignatureSize)
	directions := tensor.DrawNormal(p.random, noiseTableSize, 1)
	p.addPersonalShift = func(client int, signature []float32) {
		random, size := rand.New(rand.NewPCG(uint64(client), 0)), len(signature)
		for range 3 {
			topic := p.clients[client].community*topicCount + int(math.Pow(topicCount, random.Float64()))
			tensor.Axpy(float32(random.ExpFloat64()*math.Sqrt(squaredShift/6/float64(size))), directions[topic:][:size], signature)
		}
		for range 8 {
			feature, width := random.IntN(featureCount), size/100
			tensor.Axpy(float32(math.Sqrt(squaredShift/8/float64(width))),
				directions[feature*width:][:width], signature[feature*(size-width)/featureCount:][:width])
		}
	}
	var communities [][]int
	for range *scaleCommunityCount {
		communities = append(communities, p.addCommunity(nil, squaredShift, *topicalClientCount / *scaleCommunityCount))
	}
	communities = append(communities, p.addCommunity(communities[0], squaredShift, max(*topicalClientCount/1000, 100)))
	var groupCounts []int
	p.onEpoch = func() { groupCounts = append(groupCounts, len(p.backend.state.Groups)) }
	p.uploadUpdates(slices.Concat(communities...), max(len(p.clients)/epochCount, 1000), 30)
	t.Logf("the group counts by epoch are %v, after %d splits", groupCounts, p.countEvents(api.EventSplit))
	isTaken := map[uint64]bool{}
	for index, clients := range communities {
		group, share := p.findMainGroup(clients[:min(len(clients), 500)])
		if share < 0.8 || isTaken[group] {
			t.Errorf("community %d has %.2f of its clients in group %d (shared: %t); expected 0.8 in its own",
				index, share, group, isTaken[group])
		}
		isTaken[group] = true
	}
	if count, limit := len(p.backend.state.Groups), 3*len(communities)/2; count > limit {
		t.Errorf("there are %d groups; expected at most %d", count, limit)
	}
	for _, event := range p.backend.events {
		if p.backend.state.Groups[event.Child] != nil && !isTaken[event.Child] {
			t.Logf("group %d serves no community, and was split off with %s", event.Child, event.Evidence)
		}
	}
}
