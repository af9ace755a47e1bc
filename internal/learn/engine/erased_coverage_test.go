package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// eraseAfterMergeOfMovedGroup moves the centroid of group 2 from (0, 10), where its model has passed, to (-10, 0).
// It merges that group into group 1 as release 0.3.0 did, and erases a client. signatures are the remaining samples of group 1.
func eraseAfterMergeOfMovedGroup(t *testing.T, signatures ...[]float32) *routedTraining {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.Pool.GetSeed(2).Centroid = []float32{-10, 0}
	for _, seed := range c.Pool.ListGroups() {
		seed.GetState().CentroidClient, seed.GetState().SquaredRadius = nil, &grouping.RunningMedian{Value: 1, Count: 20}
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	c.communities[1].group, c.HasChangedMinReleaseClients = 1, true
	c.expectModelOf(c.communities[1], 2)
	editor := NewEditor(c.State)
	editor.EraseClient(grouping.ComputeClientKey("erased"))
	require.NoError(t, editor.EstimateErasedCentroids(t.Context(), c.State, func(isSelected func(uint64, []float32) bool) *grouping.Estimate {
		selected := slices.DeleteFunc(slices.Clone(signatures), func(signature []float32) bool { return !isSelected(1, signature) })
		if len(selected) == 0 {
			return nil
		}
		estimate := &grouping.Estimate{Centroid: make([]float32, 2), Mass: 6, SquaredRadius: 1}
		for _, signature := range selected {
			tensor.Axpy(1/float32(len(selected)), signature, estimate.Centroid)
		}
		return estimate
	}))
	c.State = editor.GetState()
	return c
}

func TestErasureEstimatesRetainedCoverageFromCoveredClients(t *testing.T) {
	// The former coverage includes (12, 7), but that signature is nearer to the successor.
	c := eraseAfterMergeOfMovedGroup(t, []float32{12, 7}, []float32{0, 9}, []float32{-10, 0})
	c.expectModelOf(c.communities[1], 2)
	c.expectModelOf(&community{group: 1, signature: []float32{-10, 0}, optimum: c.communities[1].optimum}, 0)
	centroid := coverage(c.readVector(1, retainedCoveragePrefix+"2")).getCentroid()
	require.True(t, slices.Equal(centroid, []float32{0, 9}), "the retained coverage has the centroid %v, expected [0 9]", centroid)
}

func TestErasureDropsRetainedModelWithoutCoveredClients(t *testing.T) {
	c := eraseAfterMergeOfMovedGroup(t, []float32{10, 0}, []float32{-10, 0})
	actual := c.Groups[1].Vectors[retainedCoveragePrefix+"2"]
	require.True(t, actual == nil && len(c.Groups[1].Check.RetainedModels) == 0, "group 1 retains a model with the coverage %v, expected none", actual)
}
