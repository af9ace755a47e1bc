package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// eraseAfterLegacyMerge merges group 2 into 1 as release 0.3.0 did, and erases an unrelated client.
// hasOwnModel reports whether the community at index gets the model that it had before the merge.
func eraseAfterLegacyMerge(t *testing.T, hasSamples bool) (c *routedTraining, hasOwnModel func(index int) bool) {
	centroids := [][]float32{{10, 0}, {0, 10}, {-3, -3}}
	c = newTrainedGroups(t, centroids...)
	models := [][]float32{c.readVector(1, ServedModel), c.readVector(2, ServedModel)}
	for _, seed := range c.Pool.ListGroups() {
		seed.GetState().CentroidClient, seed.GetState().SquaredRadius = nil, &grouping.RunningMedian{Value: 1, Count: 20}
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	c.HasChangedMinReleaseClients = true
	editor := NewEditor(c.State)
	editor.EraseClient(grouping.ComputeClientKey("unrelated"))
	require.NoError(t, editor.EstimateErasedCentroids(t.Context(), c.State, func(isSelected func(uint64, []float32) bool) *grouping.Estimate {
		for _, centroid := range centroids {
			if hasSamples && isSelected(c.Pool.Compete(centroid).Group, centroid) {
				return &grouping.Estimate{Centroid: centroid, Mass: 6, SquaredRadius: 1}
			}
		}
		return nil
	}))
	c.State = editor.GetState()
	return c, func(index int) bool {
		model := require.Value(c.NewRouter(t.Context())).SelectModel(c.Pool.Compete(centroids[index]).Group, centroids[index]).GetModel()
		return slices.Equal(require.Value(model.ReadValues(t.Context())), models[index])
	}
}

func TestUnrelatedErasureKeepsModelsOfLegacyMerge(t *testing.T) {
	c, hasOwnModel := eraseAfterLegacyMerge(t, true)
	require.True(t, hasOwnModel(1), "the erasure removed the retained model of group 2")
	c.rollBackToLastCheckpoint(1)
	for index := range 2 {
		require.True(t, hasOwnModel(index), "community %d lacks its model after the rollback", index)
	}
}

func TestRollbackKeepsLiveCentroidIfSavedOneIsErased(t *testing.T) {
	c, hasOwnModel := eraseAfterLegacyMerge(t, false)
	c.rollBackToLastCheckpoint(1)
	require.True(t, c.Pool.GetSeed(1).GetState().CentroidMass > 0 && hasOwnModel(0), "group 1 lacks its centroid or its clients after the rollback")
}

func TestRollbackOfLegacyMergeAfterErasureWithoutSamples(t *testing.T) {
	c, hasOwnModel := eraseAfterLegacyMerge(t, false)
	c.rollBackToLastCheckpoint(1)
	require.True(xfail.Mark(t), hasOwnModel(1), "the folded community lacks its model after the rollback")
}
