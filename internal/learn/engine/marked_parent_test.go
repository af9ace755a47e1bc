package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestPrivateChildCopiesModelOfMarkedParentOnlyWithMark(t *testing.T) {
	c := newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
	for range 3 {
		c.runEpoch(nil)
		c.addProtectedUpdates(2000, 1, Values{1, 0})
		c.closeWindow()
	}
	require.True(t, c.getClosedWindow(2).Parent == 1, "the window of group 2 is %v, expected the parent 1", c.getClosedWindow(2))
	c.runEpoch(nil)
	c.runEpoch(nil)
	require.True(t, c.CountUnreleasedSums() == 0, "%d windows are unreleased, expected 0", c.CountUnreleasedSums())

	// The pointer identifies the model, as a digest does in the catalog.
	var lostModel Vector = &struct{ Vector }{c.Groups[1].Vectors[ServedModel]}
	c.Groups[1].Vectors[ServedModel], c.Pool.GetSeed(1).GetState().Aggregator.Buffer.IsLost = lostModel, true
	c.closeWindow()
	require.True(xfail.Mark(t), c.Groups[2].Vectors[formerParentModel] != lostModel || c.Pool.GetSeed(2).HasLostVectors(),
		"vector %q of group 2 is the lost model of group 1, but HasLostVectors of group 2 is false", formerParentModel)
}
