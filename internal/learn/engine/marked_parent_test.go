package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// newTaskWithLostParentModel returns a private task without unreleased windows, in which group 1 is the parent of group 2.
func newTaskWithLostParentModel(t *testing.T) (c *testTask, lostModel Vector) {
	c = newPrivateTask(t, 3.3, 2, []float32{1, 0}, []float32{1, 0.2})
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
	lostModel = &struct{ Vector }{c.Groups[1].Head.Model}
	c.Groups[1].Head.Model = lostModel
	return c, lostModel
}

func (c *testTask) requireMarkedCopy(t require.TestingT, lostModel Vector) {
	t.Helper()
	require.True(t, c.Groups[2].Vectors[formerParentModel] != lostModel || c.Pool.GetSeed(2).HasLostVectors(),
		"vector %q of group 2 is the lost model of group 1, but HasLostVectors of group 2 is false", formerParentModel)
}

func TestPrivateChildCopiesModelOfMarkedParentOnlyWithMark(t *testing.T) {
	c, lostModel := newTaskWithLostParentModel(t)
	c.Pool.GetSeed(1).GetState().Aggregator.Buffer.IsLost = true
	c.closeWindow()
	c.requireMarkedCopy(t, lostModel)
}

func TestMarkedGroupIsNoPeer(t *testing.T) {
	c, _ := newTaskWithLostParentModel(t)
	for _, expectedPeer := range []uint64{1, 0} {
		peer := c.findRelative(2, privacy.CanBePeer)
		require.True(t, peer == expectedPeer, "the peer of group 2 is %d, expected %d", peer, expectedPeer)
		c.Pool.GetSeed(1).GetState().Aggregator.Buffer.IsLost = true
	}
}

func TestPrivateChildCopiesNoLostModelInEpochOfDiscard(t *testing.T) {
	c, lostModel := newTaskWithLostParentModel(t)
	epoch := c.PlanEpoch(nil, nil, c.TaskTime+testWindowSeconds)
	parentSeed, parent, err := epoch.BufferSeed(t.Context(), 1, Sums{}, []string{ServedModel})
	require.NoError(t, err)
	childSeed, child, err := epoch.StepSeed(t.Context(), 2, Sums{})
	require.NoError(t, err)
	c.State = epoch.BuildState([]*grouping.Seed{parentSeed, childSeed}, map[uint64]*Group{1: parent, 2: child})
	require.True(t, c.getClosedWindow(2) != nil && c.Groups[1].Head.Model != lostModel, "the epoch has closed no window, or has not replaced the lost model")
	c.requireMarkedCopy(xfail.Mark(t), lostModel)
}
