package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// No client reports losses, so no trial stops the faulty group's releases. Its entry covers the child, and the parent's does not.
func TestChildOfHonestGroupDoesNotStartFromFaultyModel(t *testing.T) {
	const faulty, parent = 1, 2
	c := newTraining(t, []float32{10, 0}, []float32{10, -1})
	initialError := c.measureError(parent)
	for range 20 {
		updates := c.trainClients(10, faulty)
		for index := range updates {
			groupFaults["negated"](&updates[index])
		}
		c.runEpoch(append(updates, c.trainClients(10, parent)...))
	}
	c.expectErrorBelow(parent, initialError)
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: parent}, []float32{10, -1}, []float32{10, 100})[0].Child
	c.optima[child] = c.optima[parent]
	childError := c.measureError(child)
	require.True(xfail.Mark(t), childError <= initialError, "the child has the error %.3g, and the initial model %.3g", childError, initialError)
}
