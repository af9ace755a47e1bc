package review

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEstimateOfTwoSignaturesIsTheirMeanUnlessOneIsAnOutlier(t *testing.T) {
	for _, test := range []struct{ second, expected []float32 }{
		{second: []float32{10, 4}, expected: []float32{10, 2}},
		{second: []float32{10, 1e6}, expected: []float32{10, 0}},
	} {
		estimate, _ := estimateCentroid(matrix{{10, 0}, test.second})
		for index, expected := range test.expected {
			if math.Abs(float64(estimate.Centroid[index]-expected)) > 0.01 {
				t.Errorf("with the signature %v the centroid is %v, expected %v", test.second, estimate.Centroid, test.expected)
			}
		}
	}
}

func TestErasureFindsEachClientOfEstimatedCentroid(t *testing.T) {
	var samples []Sample
	for client, value := range []float32{6, 10, 22} {
		samples = append(samples, Sample{grouping.Update{Client: grouping.ClientKey{byte(client)}}, []float32{value, 0}})
	}
	config := grouping.DefaultConfig()
	seed := grouping.NewInitialSeeds(config, 2, 1)[0]
	require.NoError(t, grouping.NewPool(config, nil).ReplaceLostCentroid(seed, EstimateLostCentroid(samples)))
	for client := range byte(len(samples) + 1) {
		centroid := grouping.NewPool(config, []*grouping.Seed{seed}).EraseClient(grouping.ClientKey{client}).GetSeed(1).Centroid
		isKept := centroid[0] == seed.Centroid[0]
		require.True(t, isKept == (int(client) == len(samples)), "the erasure of client %d leaves the centroid %v", client, centroid)
	}
}
