package engine

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLossMarkFollowsModelsThroughOperations(t *testing.T) {
	for _, isPrivate := range []bool{false, true} {
		for _, operationType := range []api.EventType{api.EventRollback, api.EventSplit, api.EventMerge} {
			for _, isMarked := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/private=%t/marked=%t", operationType, isPrivate, isMarked), func(t *testing.T) {
					c := newTestTask(t, Values{0, 0}, testCentroids...)
					if isPrivate {
						c = newPrivateTask(t, 3.3, 2, testCentroids...)
					}
					c.checkLossMark(operationType, isMarked)
				})
			}
		}
	}
}

// checkLossMark applies an operation to group 2. A merge moves its models to group 1, and a rollback or a split gives one to the new group 4.
func (c *testTask) checkLossMark(operationType api.EventType, isMarked bool) {
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 3, Successor: 2})
	c.Pool.GetSeed(2).GetState().Aggregator.Buffer.IsLost = isMarked
	operation, expectedMarks := api.Operation{Type: operationType, Group: 2, Version: c.Version}, map[uint64]bool{1: false, 2: isMarked, 4: isMarked}
	if operationType == api.EventMerge {
		operation.Successor, expectedMarks = 1, map[uint64]bool{1: isMarked}
	}
	c.applyOperation(operation, testCentroids[1], testCentroids[2])
	for id, expected := range expectedMarks {
		actual := c.Pool.GetSeed(id).HasLostVectors()
		require.True(c.t, actual == expected, "HasLostVectors of group %d is %t, expected %t", id, actual, expected)
	}
}
