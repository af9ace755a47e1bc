package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newContinuation returns a task in which all clients of group 1 have moved to its child, which has released a model.
func newContinuation(t *testing.T) (c *routedTraining, child uint64) {
	c = newTrainedGroups(t, languageCentroid, []float32{-10, 0})
	c.TaskTime += secondsPerHour
	child = c.splitDialect().Child
	for range 2 {
		c.TaskTime += secondsPerHour
		c.releaseModel(child)
	}
	c.Pool = c.Pool.EditSeed(1, func(state *grouping.SeedState) {
		state.ClientCount, state.Outflows = new(0.0), []*grouping.Outflow{{Group: child, ClientCount: 100}}
	})
	c.TaskTime += secondsPerHour
	return c, child
}

func (c *testTask) applyReviewerIntent(intent grouping.Intent) []Event {
	c.runEpoch(nil)
	editor := NewEditor(c.State)
	events := require.Value(editor.ApplyIntents(c.t.Context(), c.Pool, []grouping.Intent{intent}))
	c.State = editor.GetState()
	return events
}

var firstGroupRetirement = grouping.Intent{Type: api.EventRetire, Group: 1, Successor: 2}

func TestContinuationJoinsTheHistoriesOfBothGroups(t *testing.T) {
	c, child := newContinuation(t)
	formerHead, childHead, model := c.Groups[1].Head.ID, c.Groups[child].Head.ID, c.readVector(child, ServedModel)
	earlier, later := c.Groups[child].Checkpoints[0], c.Groups[child].Checkpoints[1]
	events := c.applyReviewerIntent(firstGroupRetirement)
	require.True(t, len(events) == 1 && events[0].Group == child && events[0].Successor == 1, "the events are %+v", events)
	require.True(t, c.Pool.Compete(dialectCentroid).Group == 1, "group 1 lacks the centroid of its continuation")
	require.True(t, formerHead.Precedes(c.Groups[1].Head.ID), "the head %v is no later entry of group 1", c.Groups[1].Head.ID)
	require.True(t, c.DescribeHead(1).ContributionVersion == 0, "the head can be published without further clients")
	c.expectVector(1, ServedModel, model...)

	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: later.Version})
	c.expectVector(1, ServedModel, require.Value(later.Entry.Model.ReadValues(t.Context()))...)
	require.True(t, c.isWithdrawn(childHead) && !c.isWithdrawn(c.Groups[1].Head.ID) && !c.isWithdrawn(formerHead),
		"the rollback to the child's checkpoint has the withdrawals %+v", c.Groups[1].Withdrawals)
	events = c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: earlier.Version})
	require.True(t, len(events) == 1 && c.Groups[1].Head.ID == formerHead, "the rollback has the events %+v", events)
	for id, expected := range map[registry.ID]bool{formerHead: false, childHead: true, registry.NewCandidateID(child, childHead.Version): true} {
		require.True(t, c.isWithdrawn(id) == expected, "isWithdrawn(%v) is %t", id, !expected)
	}
	offer := c.selectModel(1, registry.Client{Signature: dialectCentroid, Decides: true}).Offer.ID
	require.True(t, offer == formerHead, "the offer after the rollback is %v, expected %v", offer, formerHead)
}

func TestPausedOrPinnedGroupTakesNoPartInAContinuation(t *testing.T) {
	for _, test := range []struct {
		operation api.EventType
		isOfChild bool
	}{{api.EventPause, false}, {api.EventPause, true}, {api.EventPin, true}} {
		c, child := newContinuation(t)
		c.applyOperation(api.Operation{Type: test.operation, Group: map[bool]uint64{false: 1, true: child}[test.isOfChild]})
		c.applyReviewerIntent(firstGroupRetirement)
		require.True(t, c.Groups[child] != nil, "%+v: the child has ended", test)
	}
}
