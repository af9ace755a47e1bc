package review

import (
	"math"
	"testing"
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

func TestLostCentroidIsNotTheSignatureBesideAnOutlier(t *testing.T) {
	if estimate := EstimateLostCentroid([][]float32{{10, 0}, {10, 1e6}}); estimate != nil {
		t.Errorf("the centroid is %v, expected no estimate", estimate.Centroid)
	}
	if EstimateLostCentroid([][]float32{{10, 0}, {10, 4}}) == nil {
		t.Error("two similar signatures have no estimate")
	}
}

func TestLostCentroidIsNotDominatedByOneOfThreeSignatures(t *testing.T) {
	if estimate := EstimateLostCentroid([][]float32{{6, 0}, {10, 0}, {22, 0}}); estimate != nil && math.Abs(float64(estimate.Centroid[0]-10)) < 0.4 {
		t.Errorf("the centroid is %v, which is nearly the second signature", estimate.Centroid)
	}
}

func TestLostCentroidIsEstimatedBelowTheDominantShare(t *testing.T) {
	if EstimateLostCentroid([][]float32{{8, 2, 0, 0}, {10, 0, 1, 0}, {11, 0, 0, 2}}) == nil {
		t.Error("three signatures have no estimate, although none has 90% of the weight")
	}
}
