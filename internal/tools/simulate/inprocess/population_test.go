package inprocess

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
)

const (
	secondsPerHour     = 3600
	medianExampleCount = 500
	noiseTableSize     = 1 << 22
)

// population has synthetic signatures: a community's mean plus noise whose squared norm is 1 for
// the median client, and inversely proportional to the example count. Real signatures behave so.
type population struct {
	t       *testing.T
	backend *Backend
	random  *rand.Rand
	// noise holds unit Gaussians. A client's noise is the sum of two windows of it.
	noise   []float32
	means   [][]float32
	clients []syntheticClient
	// addPersonalShift, if set, adds a client's lasting difference from its community to signature.
	addPersonalShift func(client int, signature []float32)
	// onEpoch, if set, is called after each flush.
	onEpoch     func()
	uploadCount int
}

type syntheticClient struct {
	community, exampleCount int
	noiseOffsets            [2]int
}

func newPopulation(t *testing.T, config grouping.Config, signatureSize int) *population {
	p := &population{t: t, random: rand.New(rand.NewPCG(1, 2))}
	p.noise = tensor.DrawNormal(p.random, noiseTableSize, 1)
	layout := engine.Layout{ParameterCount: 1, SignatureSize: signatureSize, Geometry: &tensor.Geometry{Length: 1}}
	p.backend = New(Options{Config: config, InitialParameters: []float32{0}, Layout: layout, Seed: 1})
	return p
}

// addCommunity returns the clients of a new community at squaredShift from parent's mean, or from
// the origin if parent is nil.
func (p *population) addCommunity(parent []int, squaredShift float64, clientCount int) []int {
	mean := make([]float32, p.backend.options.Layout.SignatureSize)
	if parent != nil {
		copy(mean, p.means[p.clients[parent[0]].community])
	}
	for index := range mean {
		mean[index] += float32(p.random.NormFloat64() * math.Sqrt(squaredShift/float64(len(mean))))
	}
	p.means = append(p.means, mean)
	clients := make([]int, clientCount)
	for index := range clients {
		clients[index] = len(p.clients)
		p.clients = append(p.clients, syntheticClient{
			community:    len(p.means) - 1,
			exampleCount: 1 + int(medianExampleCount*math.Exp(0.6*p.random.NormFloat64())),
			noiseOffsets: [2]int{p.random.IntN(noiseTableSize - len(mean)), p.random.IntN(noiseTableSize - len(mean))},
		})
	}
	return clients
}

func (p *population) newCheckIn(index int) simulate.CheckIn {
	client := p.clients[index]
	signature := append([]float32(nil), p.means[client.community]...)
	deviation := math.Sqrt(medianExampleCount / float64(client.exampleCount) / float64(2*len(signature)))
	for _, offset := range client.noiseOffsets {
		tensor.Axpy(float32(deviation), p.noise[offset:offset+len(signature)], signature)
	}
	if p.addPersonalShift != nil {
		p.addPersonalShift(index, signature)
	}
	return simulate.CheckIn{Client: index, AtSeconds: p.backend.state.TaskTime, Signature: signature}
}

// uploadUpdates lets each of clients upload once, in random order, in epochs of epochSize and epochSeconds.
func (p *population) uploadUpdates(clients []int, epochSize int, epochSeconds float64) {
	for position, index := range p.random.Perm(len(clients)) {
		p.uploadCount++
		upload := simulate.Upload{
			CheckIn: p.newCheckIn(clients[index]), UploadSeconds: p.backend.state.TaskTime, Order: p.uploadCount,
			Delta: []float32{1}, ExampleCount: p.clients[clients[index]].exampleCount,
		}
		require.NoError(p.t, p.backend.Upload(p.t.Context(), upload))
		if (position+1)%epochSize == 0 || position == len(clients)-1 {
			require.NoError(p.t, p.backend.Flush(p.t.Context(), epochSeconds))
			if p.onEpoch != nil {
				p.onEpoch()
			}
		}
	}
}

// uploadRounds repeats uploadUpdates with epochs of 50 updates and 5 minutes.
func (p *population) uploadRounds(clients []int, roundCount int) {
	for range roundCount {
		p.uploadUpdates(clients, 50, 300)
	}
}

// findMainGroup returns the group that serves most of clients, and its share of them.
func (p *population) findMainGroup(clients []int) (group uint64, share float64) {
	counts := map[uint64]int{}
	for _, client := range clients {
		served := p.backend.computeOutcome(p.newCheckIn(client)).Group
		if counts[served]++; counts[served] > counts[group] {
			group = served
		}
	}
	return group, float64(counts[group]) / float64(len(clients))
}

// requireOwnGroups fails unless the groups are exactly one for each community, with 90% of its clients.
func (p *population) requireOwnGroups(communities ...[]int) {
	p.t.Helper()
	isTaken := map[uint64]bool{}
	for index, clients := range communities {
		group, share := p.findMainGroup(clients)
		if share < 0.9 || isTaken[group] {
			p.t.Errorf("community %d has %.2f of its clients in group %d (shared: %t); expected 0.9 in its own",
				index, share, group, isTaken[group])
		}
		isTaken[group] = true
	}
	if count := len(p.backend.state.Groups); count != len(communities) {
		p.t.Errorf("there are %d groups; expected %d", count, len(communities))
	}
}

func (p *population) countEvents(eventType api.EventType) (count int) {
	for _, event := range p.backend.events {
		if event.Type == eventType {
			count++
		}
	}
	return count
}
