package engine

import (
	"fmt"
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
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

func TestPauseStopsChildThatFollowsItsParent(t *testing.T) {
	for name, change := range map[string]func(c *routedTraining, child uint64){
		"unchanged":               func(*routedTraining, uint64) {},
		"paused by release 0.4.0": func(c *routedTraining, child uint64) { c.Groups[child].Check.PausedEntry = nil },
		"restored": func(c *routedTraining, _ uint64) {
			c.releaseModel(1)
			c.State = require.Value(c.Renumber(nil, c.Version+5, c.TaskTime))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, child := newChildThatFollowedParent(t)
			expected := identifyValues(c.Groups[1].Head.Model)
			change(c, child)
			for range 3 {
				offer := c.selectModel(child, registry.Client{}).Offer
				require.True(t, identifyValues(offer.Model) == expected, "the offer of the paused group has changed to %v", offer.ID)
				require.True(t, !offer.ID.Precedes(c.Groups[1].Head.ID), "a former client of the parent gets its earlier entry")
				c.releaseModel(1)
			}
			c.applyOperation(api.Operation{Type: api.EventResume, Group: child})
			require.True(t, c.selectModel(child, registry.Client{}).Offer.ID == c.Groups[1].Head.ID, "the resumed child does not follow its parent")
		})
	}
}

func TestRollbackOfAPausedChildServesItsCheckpoint(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	c.releaseModel(child)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: child})
	c.releaseModel(1)
	target := c.Groups[child].Checkpoints[0]
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: child, Version: target.Version})
	offer := c.selectModel(child, registry.Client{}).Offer
	require.True(t, target.Entry.ID.Group == 1 && identifyValues(offer.Model) == identifyValues(target.Entry.Model),
		"the offer is %v, expected the model of %v", offer.ID, target.Entry.ID)
}

func TestPausedChildGetsTheOfferOfTheEarlierReleaseDuringAnUpgrade(t *testing.T) {
	c, child := newChildThatFollowedParent(t)
	c.HasEarlierReleaseMember = true
	c.releaseModel(1)
	expected := c.Groups[1].Head
	require.True(t, c.selectModel(child, registry.Client{}).Offer.ID == expected.ID, "nodes of the two releases offer different models")
	c.HasEarlierReleaseMember = false
	c.releaseModel(1)
	offer := c.selectModel(child, registry.Client{}).Offer
	require.True(t, identifyValues(offer.Model) == identifyValues(expected.Model), "the offer after the upgrade is %v", offer.ID)
}

func TestChildOfAnInheritedPauseKeepsItsModel(t *testing.T) {
	c := newTrainedGroups(t, []float32{10, 0})
	c.Groups[1].Check.Paused = true
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
	expected := identifyValues(c.Groups[child].Head.Model)
	c.releaseModel(1)
	require.True(t, identifyValues(c.selectModel(child, registry.Client{}).Offer.Model) == expected, "the child follows its parent's approval")
}

func (c *testTask) applyReviewerIntent(intent grouping.Intent) {
	c.runEpoch(nil)
	editor := NewEditor(c.State)
	require.Value(editor.ApplyIntents(c.t.Context(), c.Pool, []grouping.Intent{intent}))
	c.State = editor.GetState()
}

func TestRollbackAcrossAFoldRestoresBothSizes(t *testing.T) {
	for _, hasDepartedClients := range []bool{false, true} {
		c := newTestTask(t, Values{0}, testCentroids...)
		for id, count := range map[uint64]float64{1: 60, 2: 300, 3: 20} {
			c.Pool.GetSeed(id).GetState().ClientCount = new(count)
		}
		version := c.Version + 1
		for id := uint64(2); id <= 3; id++ {
			c.applyReviewerIntent(grouping.Intent{Type: api.EventRetire, Group: id, Successor: 1, HasDepartedClients: hasDepartedClients})
		}
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: version})
		for index, expected := range []float64{60, 300, 20} {
			seed := c.Pool.ListGroups()[index]
			require.True(t, math.Abs(seed.GetSize()-expected) < 1e-6 && seed.GetState().DepartedClientCount == 0,
				"with departed clients %t, group %d has the size %v, expected %v", hasDepartedClients, seed.ID, seed.GetSize(), expected)
		}
	}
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
