package engine

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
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
			c.Groups[2].setModel(Values{2})
			c.Pool.GetSeed(2).GetState().SquaredRadius = &grouping.RunningMedian{Value: test.squaredRadius, Count: 100}
			c.applyOperation(api.Operation{Type: api.EventRetire, Group: 2, Successor: 1})
			version := c.Version
			split := c.applyOperation(api.Operation{Type: api.EventSplit, Group: test.parent}, c.Pool.GetSeed(test.parent).GetCentroid(), test.child)[0]
			c.Groups[split.Child].setModel(Values{4})
			c.Groups[split.Child].Head.ID = registry.ID{Group: split.Child, Version: c.Version}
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
		third := c.applyOperation(undoSecondMerge)[1].Child
		second := c.applyOperation(undoFirstMerge)[1].Child
		for index, group := range []uint64{1, second, third} {
			c.expectVector(group, ServedModel, float32(index+1))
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

func TestRollbackDoesNotTakeAThirdGroupsChildForAGroupOfOneClient(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{-30, 0}, []float32{10, 0}, []float32{0, -30})
	stray := c.Pool.GetSeed(2).GetState()
	stray.CentroidMass, stray.CentroidNoise, stray.SquaredRadius = 1, 100, &grouping.RunningMedian{Value: 100, Count: 1}
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: 2, Successor: 1})
	version := c.Version
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 3}, []float32{0, -30}, []float32{0, 4})[0].Child
	c.Groups[child].setModel(Values{4})
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: version})
	c.expectVector(child, ServedModel, 4)
}
