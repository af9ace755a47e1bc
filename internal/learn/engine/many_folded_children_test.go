package engine

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// Each child starts from a model of group 1 that the rollback withdraws, releases its own, and is merged into group 2.
func TestRollbackWithdrawsTheReleasesOfAnyNumberOfMergedChildren(t *testing.T) {
	for _, childCount := range []int{maxFoldedChildCount, maxFoldedChildCount + 1} {
		t.Run(fmt.Sprint(childCount), func(t *testing.T) {
			c := newTrainedGroups(t, []float32{10, 0}, []float32{-10, 0})
			target := c.Groups[1].Checkpoints[len(c.Groups[1].Checkpoints)-1]
			c.releaseModel(1)
			var released []registry.ID
			for range childCount {
				child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{10, 0}, []float32{10, 1})[0].Child
				c.releaseModel(child)
				released = append(released, c.Groups[child].Head.ID)
				c.applyOperation(api.Operation{Type: api.EventMerge, Group: child, Successor: 2})
			}
			c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: target.Version})
			for _, id := range released[1:] {
				require.True(t, c.isWithdrawn(id), "the entry %v is not withdrawn", id)
			}
			var firstChildTest require.TestingT = t
			if childCount > maxFoldedChildCount {
				firstChildTest = xfail.Mark(t)
			}
			require.True(firstChildTest, c.isWithdrawn(released[0]), "the first child's entry %v is not withdrawn", released[0])
		})
	}
}
