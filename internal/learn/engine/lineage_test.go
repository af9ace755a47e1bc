package engine

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRollbackKeepsTheModelOfAnUnrelatedGroup(t *testing.T) {
	for name, test := range map[string]struct {
		parent        uint64
		child         []float32
		squaredRadius float64
	}{
		"a near child of another group":               {3, []float32{10, 0.5}, 1},
		"a child outside the retired group's clients": {1, []float32{10, 5}, 1},
		"a child as distant as the successor":         {1, []float32{20, 0}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestTask(t, Values{0}, []float32{0, 0}, []float32{10, 0}, []float32{-50, 0})
			c.Groups[2].Vectors = newVectors(Values{2})
			c.Pool.GetSeed(2).GetState().SquaredRadius = &grouping.RunningMedian{Value: test.squaredRadius, Count: 100}
			c.applyOperation(api.Operation{Type: api.EventRetire, Group: 2, Successor: 1})
			version := c.Version
			split := c.applyOperation(api.Operation{Type: api.EventSplit, Group: test.parent}, c.Pool.GetSeed(test.parent).GetCentroid(), test.child)[0]
			c.Groups[split.Child].Vectors = newVectors(Values{4})
			c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: version})
			c.expectVector(split.Child, ServedModel, 4)
			c.expectVector(c.Pool.Compete([]float32{10, 0}).Group, ServedModel, 2)
			if split.RestoredGroup != 0 {
				t.Errorf("the split has the RestoredGroup %d, expected 0", split.RestoredGroup)
			}
		})
	}
}

func TestStepwiseRollbackRestoresEachMergedGroup(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		c, undoFirstMerge := newMergedTask(t)
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 3, Successor: 1})
		undoSecondMerge := api.Operation{Type: api.EventRollback, Group: 1, Version: c.Version}
		if isSplit {
			c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, testCentroids[0], testCentroids[2])
		}
		c.applyOperation(undoSecondMerge)
		c.applyOperation(undoFirstMerge)
		for index, centroid := range testCentroids {
			c.expectVector(c.Pool.Compete(centroid).Group, ServedModel, float32(index+1))
		}
	}
}

func TestRollbackBeyondMaxGroupsIsRejected(t *testing.T) {
	c, undoMerge := newMergedTask(t)
	config := c.Pool.GetConfig()
	config.MaxGroups = 2
	c.Pool = grouping.NewPool(config, c.Pool.ListSeeds())
	editor := NewEditor(c.State)
	if _, err := editor.ApplyOperation(t.Context(), undoMerge, nil); !errors.As(err, &RejectionError{}) || !strings.Contains(err.Error(), "max_groups") {
		t.Errorf("the error is %v, expected a rejection that names max_groups", err)
	}
	if state := editor.GetState(); state.Pool != c.Pool || state.NextSeedID != c.NextSeedID || !maps.Equal(state.Groups, c.Groups) {
		t.Errorf("the state is %+v, expected %+v", state, c.State)
	}
	config.MaxGroups = 3
	c.Pool = grouping.NewPool(config, c.Pool.ListSeeds())
	if c.applyOperation(undoMerge); len(c.Groups) != 3 {
		t.Errorf("there are %d groups, expected 3", len(c.Groups))
	}
}

func TestRollbackOfMergeRestoresTheTransition(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		c := newTestTask(t, Values{0}, testCentroids...)
		late, early := c.Pool.GetSeed(1).GetState(), c.Pool.GetSeed(2).GetState()
		late.CentroidMass, late.Transition = 0, &grouping.Transition{FormerClientCount: 15, Anchored: true}
		early.Transition = &grouping.Transition{FormerClientCount: 50, MigratedClientCount: 53}
		expected := *c.Pool.DescribeTransition(c.Pool.GetSeed(1))
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
		editor, version := NewEditor(c.State), c.Version
		refit := grouping.Intent{Type: grouping.IntentRefit, Group: 1, Revision: 1, Fits: newSplitIntent(c.Pool.GetSeed(3), nil, testCentroids[0]).Fits}
		require.Value(editor.ApplyIntents(t.Context(), c.Pool, []grouping.Intent{refit}))
		if c.State = editor.GetState(); c.Pool.IsInTransition(c.Pool.GetSeed(1)) {
			t.Fatal("the refit did not end the transition of the merged group")
		}
		if isSplit {
			c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, -4}, testCentroids[1])
		}
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: version})
		seed := c.Pool.GetSeed(1)
		if actual := c.Pool.DescribeTransition(seed); !c.Pool.IsAnchored(seed) || *actual != expected || seed.GetState().CentroidMass > 0 || len(seed.GetState().Boundaries) > 0 {
			t.Errorf("group 1 has the state %v, expected the anchored transition %+v without a centroid or boundary", seed.GetState(), expected)
		}
	}
}

func TestRollbackKeepsTheRetainedModelsOfOtherMerges(t *testing.T) {
	c := newTestTask(t, Values{0}, testCentroids...)
	for id, group := range c.Groups {
		group.Vectors, group.ReleasedVersion = newVectors(Values{float32(id)}), 1
		group.Vectors[servedCoverage] = Values(newCoverage(c.Pool.GetSeed(id), 100, nil))
	}
	editor := NewEditor(c.State)
	for _, operation := range []api.Operation{
		{Type: api.EventMerge, Group: 2, Successor: 1}, {Type: api.EventMerge, Group: 3, Successor: 1}, {Type: api.EventRollback, Group: 1, Version: 2},
	} {
		editor.state.Version++
		require.Value(editor.ApplyOperation(t.Context(), operation, nil))
	}
	c.State = editor.GetState()
	if retained := c.Groups[1].Check.RetainedModels; len(retained) != 1 || retained[0].Group != 2 {
		t.Errorf("group 1 retains %v, expected only the model of group 2", retained)
	}
	c.expectVector(1, retainedModelPrefix+"2", 2)
	c.expectVector(1, retainedCoveragePrefix+"2", 10, 0, 0.1, 0)
	c.expectVector(1, retainedModelPrefix+"3")
}

func TestRollbackAddsNoGroupForClientsThatAThirdGroupHasSplitOff(t *testing.T) {
	c, undoMerge := newMergedTask(t)
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 3}, testCentroids[2], testCentroids[1])[0].Child
	if c.applyOperation(undoMerge); len(c.Groups) != 3 {
		t.Errorf("there are %d groups, expected 3", len(c.Groups))
	}
	for index, id := range []uint64{1, child, 3} {
		if c.expectVector(id, ServedModel, float32(index+1)); c.Pool.Compete(testCentroids[index]).SquaredDistance > 1 {
			t.Errorf("group %d has the centroid %v, expected %v", id, c.Pool.GetSeed(id).GetCentroid(), testCentroids[index])
		}
	}
}

func TestRollbackDoesNotTakeAThirdGroupsChildForAGroupOfOneClient(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{-30, 0}, []float32{10, 0}, []float32{0, -30})
	stray := c.Pool.GetSeed(2).GetState()
	stray.CentroidMass, stray.CentroidNoise, stray.SquaredRadius = 1, 100, &grouping.RunningMedian{Value: 100, Count: 1}
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: 2, Successor: 1})
	version := c.Version
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 3}, []float32{0, -30}, []float32{0, 4})[0].Child
	c.Groups[child].Vectors = newVectors(Values{4})
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: version})
	c.expectVector(child, ServedModel, 4)
}
