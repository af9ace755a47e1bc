package engine

import (
	"errors"
	"maps"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEditsFollowThePolicyOfEachVector(t *testing.T) {
	originalPolicies := maps.Clone(vectorPolicies)
	t.Cleanup(func() { vectorPolicies = originalPolicies })
	vectorPolicies["mixed"] = vectorPolicy{foldVectors: mixVectors}
	vectorPolicies["kept"] = vectorPolicy{isInherited: true, foldVectors: keepSuccessorVector}
	c := newTestTask(t, Values{2}, []float32{0}, []float32{9})
	maps.Copy(c.Groups[1].Vectors, map[string]Vector{"kept": Values{1, 2, 3}, "mixed": Values{2}, "unlisted": Values{4}})
	maps.Copy(c.Groups[2].Vectors, map[string]Vector{"kept": Values{7, 8, 9}, "mixed": Values{6}})
	c.runEpoch(nil)
	beforeMerge := *c

	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	mergeVersion := c.Version
	c.expectVector(1, "mixed", 4)
	c.expectVector(1, "kept", 1, 2, 3)
	c.expectVector(1, "unlisted")
	beforeMerge.expectVector(1, "mixed", 2)
	beforeMerge.expectVector(1, "unlisted", 4)

	c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{4}, []float32{5})
	c.expectVector(3, "mixed")
	c.expectVector(3, "kept", 1, 2, 3)

	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: mergeVersion})
	c.expectVector(1, "mixed")
	c.expectVector(1, "kept")
}

func TestFoldMixesTheModelsAndKeepsBufferedUpdatesUnreleased(t *testing.T) {
	for eventType, candidateWeight := range map[api.EventType]float32{api.EventMerge: 0.5, api.EventRetire: maxRetirementWeight} {
		c := newTestTask(t, Values{2, 0}, []float32{0}, []float32{9})
		c.Groups[2].setModel(Values{8, 0})
		c.StartAudit()
		c.runEpoch(c.newUpdates(1, 1, c.GetBase(1), Values{0, 1}))
		c.runEpoch(c.newUpdates(1, 2, c.GetBase(2), Values{0, 3}))
		coefficient := c.readVector(1, BufferedSum)[1]
		c.applyOperation(api.Operation{Type: eventType, Group: 2, Successor: 1})
		c.expectVector(1, ServedModel, 2+6*candidateWeight, 0)
		expectedBuffered := (0.5 + 3*candidateWeight) * coefficient
		c.expectVector(1, ReleasedSum, 5, 2*coefficient-expectedBuffered)
		c.expectVector(1, BufferedSum, 0, expectedBuffered)
	}
}

func TestRejectedOperationLeavesTheStateUnchanged(t *testing.T) {
	c := newTestTask(t, Values{0}, []float32{0})
	editor := NewEditor(c.State)
	for _, operation := range []api.Operation{
		{Type: api.EventPin, Group: 2},
		{Type: api.EventMerge, Group: 1, Successor: 2},
		{Type: api.EventRetire, Group: 1},
		{Type: api.EventRollback, Group: 1, Version: 7},
	} {
		if events, err := editor.ApplyOperation(t.Context(), operation, nil); !errors.As(err, &RejectionError{}) {
			t.Errorf("%+v gave the events %v and the error %v, expected a rejection", operation, events, err)
		}
	}
	if state := editor.GetState(); state.Pool != c.Pool || !maps.Equal(state.Groups, c.Groups) {
		t.Errorf("the state is %+v, expected %+v", state, c.State)
	}
}

func TestIntentIsDroppedIfItsGroupsChangedAfterTheReview(t *testing.T) {
	for _, operationType := range []api.EventType{api.EventSplit, api.EventRollback, api.EventUnpin} {
		for _, intent := range []grouping.Intent{
			{Type: api.EventMerge, Group: 1, Successor: 3},
			{Type: api.EventMerge, Group: 3, Successor: 1},
			{Type: api.EventRetire, Group: 1},
		} {
			c, operation := newMergedTask(t)
			reviewed := c.Pool
			operation.Type = operationType
			c.applyOperation(operation, testCentroids...)
			events := require.Value(NewEditor(c.State).ApplyIntents(t.Context(), reviewed, []grouping.Intent{intent}))
			if isExpected := operationType == api.EventUnpin; (len(events) > 0) != isExpected {
				t.Errorf("after a %s of group 1, %+v gave the events %v; expected an event: %t", operationType, intent, events, isExpected)
			}
		}
	}
}
