package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEstimateOfErasedCentroidOmitsDistantClients(t *testing.T) {
	for name, testCase := range map[string]struct {
		signature           []float32
		squaredRadius       float64
		isSelectionExpected bool
	}{
		"nearer to the centroid, beyond twice the radius": {[]float32{0, 14}, 1, true},
		"nearer to the origin, within twice the radius":   {[]float32{0, 4}, 16, true},
		"nearer to the origin, beyond twice the radius":   {[]float32{0, 4}, 4, false},
		"other community, nearest to the folded group":    {[]float32{-10, 1}, 1, false},
		"other community, nearest to the successor":       {[]float32{1, -10}, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-3, -3})
			// Release 0.3.0 recorded no CentroidClient, so any erasure removes both saved centroids.
			for _, seed := range c.Pool.ListGroups() {
				seed.GetState().CentroidClient, seed.GetState().SquaredRadius = nil, &grouping.RunningMedian{Value: testCase.squaredRadius, Count: 20}
			}
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
			c.HasChangedMinReleaseClients = true
			editor, estimateCount, isClientSelected := NewEditor(c.State), 0, false
			editor.EraseClient(grouping.ComputeClientKey("unrelated"))
			require.NoError(t, editor.EstimateErasedCentroids(t.Context(), c.State, func(isSelected func(uint64, []float32) bool) *grouping.Estimate {
				estimateCount++
				isClientSelected = isClientSelected || isSelected(1, testCase.signature)
				return nil
			}))
			require.True(t, estimateCount == 2, "%d centroids were estimated, expected 2", estimateCount)
			require.True(t, isClientSelected == testCase.isSelectionExpected,
				"isSelected is %t for the signature %v, expected %t", isClientSelected, testCase.signature, testCase.isSelectionExpected)
		})
	}
}
