package review

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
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

func TestLostCentroidIsNotDominatedByOneOfThreeSignatures(t *testing.T) {
	estimate := EstimateLostCentroid([][]float32{{6, 0}, {10, 0}, {22, 0}})
	require.True(t, estimate != nil, "three signatures have no estimate")
	require.True(xfail.Mark(t), math.Abs(float64(estimate.Centroid[0]-10)) >= 0.4, "the centroid is %v, which is nearly the second signature", estimate.Centroid)
}
