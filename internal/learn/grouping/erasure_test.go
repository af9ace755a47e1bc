package grouping

import (
	"slices"
	"testing"
)

func TestErasureResetsOnlyACentroidOfThatClientAlone(t *testing.T) {
	config, signature := DefaultConfig(), []float32{3, 4}
	seeds := NewInitialSeeds(config, len(signature), 1)
	for index, clients := range [][]ClientKey{{{1}}, {{1}, {2}}, {{2}}} {
		state := seeds[index].state
		seeds[index].Centroid, state.CentroidMass = signature, 1
		for count, client := range clients {
			state.CentroidClient = state.CentroidClient.addValue(client.GetContributorID(), 1/float64(count+1))
		}
	}
	for _, seed := range NewPool(config, seeds).EraseClient(ClientKey{1}).ListSeeds()[:3] {
		if isKept := slices.Equal(seed.Centroid, signature); isKept != (seed.ID != 1) {
			t.Errorf("group %d has the centroid %v; expected only that of group 1 to differ from %v", seed.ID, seed.Centroid, signature)
		}
	}
}
