package engine

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// A device of the child stores its fine-tuned model under the child's ID, whichever group the child has joined since.
func TestRollbackWithdrawsModelsOfEveryChildThatSharedItsHead(t *testing.T) {
	for _, fold := range []api.Operation{
		{Type: api.EventPin}, {Type: api.EventMerge, Successor: 1}, {Type: api.EventMerge, Successor: 2},
		{Type: api.EventRetire, Successor: 1}, {Type: api.EventRetire, Successor: 2},
	} {
		t.Run(fmt.Sprint(fold.Type, fold.Successor), func(t *testing.T) {
			c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
			target := c.Groups[1].Checkpoints[0]
			fold.Group = c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
			incumbents := map[registry.ID]bool{
				registry.NewCandidateID(fold.Group, c.Version): true, c.Groups[1].Head.ID: true, c.Groups[2].Head.ID: false, target.Entry.ID: false,
			}
			c.applyOperation(fold)
			c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
			for id, expected := range incumbents {
				actual := c.selectModel(1, registry.Client{Decides: true, Incumbent: id}).IsIncumbentWithdrawn
				require.True(t, actual == expected, "IsIncumbentWithdrawn is %t for %v, expected %t", actual, id, expected)
			}
		})
	}
}

func TestRollbackDiscardsUpdatesThatChildrenTrainedFromWithdrawnHead(t *testing.T) {
	for name, editChild := range map[string]func(c *testTask, child uint64){
		"unchanged": func(*testTask, uint64) {},
		"merged": func(c *testTask, child uint64) {
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: child, Successor: 2})
		},
		"released": func(c *testTask, child uint64) {
			c.runEpoch(c.newUpdates(20, child, c.GetBase(child), make(Values, c.Layout.ParameterCount)))
			c.applyOperation(api.Operation{Type: api.EventPause, Group: child})
			c.applyOperation(api.Operation{Type: api.EventApprove, Group: child, IsForced: true})
			require.True(c.t, c.Groups[child].Head.ID.Group == child, "the child has released nothing")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10})
			target := c.Groups[1].Checkpoints[0]
			child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
			withdrawnBase, otherBase := c.GetBase(child), c.GetBase(2)
			editChild(c.testTask, child)
			c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
			require.True(t, c.isDiscarded(withdrawnBase, 2), "an update from the withdrawn head keeps its weight")
			require.True(t, !c.isDiscarded(otherBase, 2), "an update from another group's head loses its weight")
			if c.Groups[child] != nil {
				require.True(t, !c.isDiscarded(c.GetBase(child), child), "an update from the child's present head loses its weight")
			}
		})
	}
}

// releaseModel gives the group a new head of its own.
func (c *testTask) releaseModel(group uint64) {
	former := c.Groups[group].Head.ID
	c.runEpoch(c.newUpdates(20, group, c.GetBase(group), make(Values, c.Layout.ParameterCount)))
	if c.Groups[group].Head.ID == former {
		c.applyOperation(api.Operation{Type: api.EventApprove, Group: group, IsForced: true})
	}
	require.True(c.t, c.Groups[group].Head.ID != former, "group %d has released nothing", group)
}

// newChildThatFollowedParent returns a child without a release, which was paused after a further release of its parent, group 1.
func newChildThatFollowedParent(t *testing.T) (c *routedTraining, child uint64) {
	c = newTrainedGroups(t, []float32{10, 0})
	child = c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	c.releaseModel(1)
	require.True(t, c.selectModel(child, registry.Client{}).Offer.ID == c.Groups[1].Head.ID, "the child does not follow its parent")
	c.applyOperation(api.Operation{Type: api.EventPause, Group: child})
	return c, child
}

func TestPauseOffersNoEarlierModel(t *testing.T) {
	c, child := newChildThatFollowedParent(t)
	offer := c.selectModel(child, registry.Client{}).Offer
	require.True(t, offer.ID == c.Groups[1].Head.ID, "the pause changes the offer to %v", offer.ID)
}

func TestPauseStopsChildThatFollowsItsParent(t *testing.T) {
	c, child := newChildThatFollowedParent(t)
	c.releaseModel(1)
	offer := c.selectModel(child, registry.Client{}).Offer
	require.True(xfail.Mark(t), offer.ID != c.Groups[1].Head.ID, "the paused group's clients get its parent's new model")
}

func TestPausedChildKeepsInheritedModelWhileParentReleases(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	c.applyOperation(api.Operation{Type: api.EventPause, Group: child})
	inherited := c.Groups[child].Head
	c.runEpoch(c.newUpdates(20, 1, c.GetBase(1), make(Values, c.Layout.ParameterCount)))
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
	c.applyOperation(api.Operation{Type: api.EventApprove, Group: 1, IsForced: true})
	require.True(t, inherited.ID.Precedes(c.Groups[1].Head.ID), "the parent has released nothing since the split")
	for _, signature := range [][]float32{nil, {10, 1}} {
		deployment := c.selectModel(child, registry.Client{Signature: signature})
		isInherited := identifyValues(deployment.Offer.Model) == identifyValues(inherited.Model)
		require.True(t, isInherited && deployment.GetModelGroup() == child, "the offer is %v, expected the head", deployment.Offer.ID)
		require.True(t, !deployment.Offer.ID.Precedes(c.Groups[1].Head.ID), "a former client of the parent gets its earlier entry")
	}
}

func TestRollbackRecreatesEveryGroupThatWasMergedSince(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0}, []float32{0, -10}, []float32{10, 10})
	target := c.Groups[1].Checkpoints[0]
	for id := uint64(2); id <= 5; id++ {
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: id, Successor: 1})
	}
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
	require.True(t, len(c.Groups) == 5, "there are %d groups after the rollback, expected 5", len(c.Groups))
}

func TestRollbackWithdrawsModelsOfChildThatPrecedesManyMerges(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0}, []float32{0, -10}, []float32{10, 10})
	target := c.Groups[1].Checkpoints[0]
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	incumbent := registry.NewCandidateID(child, c.Version)
	for _, id := range []uint64{child, 3, 4, 5} {
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: id, Successor: 2})
	}
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
	require.True(t, c.selectModel(2, registry.Client{Decides: true, Incumbent: incumbent}).IsIncumbentWithdrawn, "the child's model stays")
}

// The checkpoints of a group, and so that of the child's fold, end with it.
func TestRollbackWithdrawsModelsOfChildWhoseSuccessorWasMerged(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}, []float32{-10, 0})
	target, otherTarget := c.Groups[1].Checkpoints[0], c.Groups[3].Checkpoints[0]
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	client := registry.Client{Decides: true, Incumbent: registry.NewCandidateID(child, c.Version)}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: child, Successor: 2})
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 3})
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 3, Version: otherTarget.Version})
	require.True(t, !c.selectModel(3, client).IsIncumbentWithdrawn, "the rollback of another group withdraws the child's model")
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
	require.True(t, c.selectModel(3, client).IsIncumbentWithdrawn, "the child's model stays")
}
