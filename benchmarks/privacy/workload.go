package main

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// emptyClientCount is enough for a group, if all are in the cohort, and far too few to exceed the noise.
const emptyClientCount = 30

type community struct {
	name, generatedName string
	clientCount         int
	// parentName is that of a dialect's language.
	parentName string
	clients    []int
}

// generateWorkload returns a large and a small language, a large and a small dialect of the first, and an almost empty
// dialect of the second.
func generateWorkload(participation float64) (*workload.Workload, []community, error) {
	mixture := workload.DefaultMixture()
	mixture.CommunityCount, mixture.DialectCount, mixture.MinCommunitySize, mixture.ClientCount = 5, 3, *largeCount, 5**largeCount
	mixture.CheckInCount, mixture.SlowCommunityCount, mixture.LateCommunityCount = 1, 0, 0
	// A real language gains about this much over a model that was pre-trained on other languages.
	mixture.CommunityDivergence = 1.15
	w, err := workload.Generate(mixture, *seed)
	if err != nil {
		return nil, nil, err
	}
	communities := []community{
		{name: "language", generatedName: "community-00", clientCount: *largeCount},
		{name: "dialect", generatedName: "dialect-02-of-00", clientCount: *largeCount, parentName: "language"},
		{name: "small-language", generatedName: "community-01", clientCount: *largeCount / 10},
		{name: "small-dialect", generatedName: "dialect-04-of-00", clientCount: *largeCount / 10, parentName: "language"},
		{name: "empty-dialect", generatedName: "dialect-03-of-01", clientCount: emptyClientCount, parentName: "small-language"},
	}
	var clients []workload.Client
	for _, client := range w.Clients {
		index := slices.IndexFunc(communities, func(c community) bool {
			return c.generatedName == client.Phases[0].Community && len(c.clients) < c.clientCount
		})
		if index >= 0 {
			communities[index].clients, clients = append(communities[index].clients, len(clients)), append(clients, client)
		}
	}
	w.Clients, w.Trace = clients, generateTrace(len(clients), participation)
	return w, communities, nil
}

// generateTrace gives each client at most one upload in a window. A quarter of the uploads are up to a window stale.
func generateTrace(clientCount int, participation float64) (trace []workload.CheckIn) {
	random := rand.New(rand.NewPCG(*seed, 0))
	const staleShare, promptSeconds = 0.25, 120.0
	for window := range *windowCount {
		for client := range clientCount {
			uploadSeconds, stalenessSeconds := (float64(window)+1-random.Float64())*windowSeconds, promptSeconds
			if random.Float64() < staleShare {
				stalenessSeconds = random.Float64() * windowSeconds
			}
			if random.Float64() < participation {
				trace = append(trace, workload.CheckIn{
					Client: client, FetchSeconds: max(uploadSeconds-stalenessSeconds, 0), UploadSeconds: uploadSeconds,
				})
			}
		}
	}
	return trace
}

// selectClipNorm returns 0.6 times the median norm of the first clients' first deltas. An operator would use public text instead.
func selectClipNorm(w *workload.Workload) float64 {
	var norms []float64
	for _, client := range w.Clients[:min(len(w.Clients), 100)] {
		trained := slices.Clone(w.InitialParameters)
		w.Schedule.Train(trained, client.Phases[0].Train)
		norms = append(norms, math.Sqrt(float64(tensor.SquaredDistance(trained, w.InitialParameters))))
	}
	return 0.6 * grouping.ComputeMedian(norms)
}
