package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRollbackRestoresBoundaryOfThirdGroup(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{-10, 0})
	intent := newSplitIntent(c.Pool.GetSeed(1), []float32{10, 0}, []float32{10, 4})
	intent.Fits = []*grouping.Fit{{Boundary: &grouping.Boundary{Neighbor: 1, Offset: 1}, Discriminant: []float32{0, 1}}}
	dialectGroup := c.applyIntent(intent).Child
	// The signature is nearer to the centroid of group 1, so only the boundary assigns it to dialectGroup.
	signature := []float32{10, 1.8}
	actualGroup := c.Pool.Compete(signature).Group
	require.True(t, actualGroup == dialectGroup, "the client is in group %d before the merge, expected group %d", actualGroup, dialectGroup)

	c.applyOperation(c.mergeGroups(1, 2))
	actualGroup = c.Pool.Compete(signature).Group
	require.True(t, actualGroup == dialectGroup, "the client is in group %d after the rollback, expected group %d", actualGroup, dialectGroup)
}
