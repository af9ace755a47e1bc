package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEntryDoesNotCopyTheSignatureOfOneClient(t *testing.T) {
	for share, isExpected := range map[float64]bool{0.5: true, 1: false} {
		c := newTestTask(t, Values{0}, []float32{10, 0})
		c.Pool.GetSeed(1).GetState().CentroidClients = []*grouping.ClientShare{{Client: 1, Share: share}}
		c.runEpoch(c.newUpdates(20, 1, c.GetBase(1), Values{1}))
		if head := c.Groups[1].Head; head.ID.IsInitial() || (head.Coverage.Region != nil) != isExpected {
			t.Errorf("a centroid in which one client has the share %v has the entry %+v", share, head)
		}
	}
}

func TestErasureRemovesTheSketchOfABufferedUpdate(t *testing.T) {
	c := newTraining(t, []float32{1})
	updates := c.trainClients(3, 1)
	c.runEpoch(updates)
	require.True(t, c.readVector(1, aggregator.SlotSketches) != nil, "the buffer has no sketches before the erasure")
	expected, editor := make([]float32, len(c.readVector(1, aggregator.SlotSketches))), NewEditor(c.State)
	editor.EraseClient(updates[0].Client)
	c.State = editor.GetState()
	c.expectVector(1, aggregator.SlotSketches, expected...)
	c.runEpoch(updates[1:2])
	sketches := c.readVector(1, aggregator.SlotSketches)
	erasedSketch := sketches[:len(sketches)/len(updates)]
	require.True(t, tensor.Dot(erasedSketch, erasedSketch) == 0 && tensor.Dot(sketches, sketches) > 0, "the sketches are %v, expected only those of the other clients", sketches)
	c.runEpoch(c.trainClients(8, 1))
	require.True(t, c.Groups[1].ReleasedVersion > 0, "the buffer was not released after the erasure")
}

// A retired group's slots lose their clients, so an erasure could not find their sketches.
func TestRetirementPassesNoSketchToTheSuccessor(t *testing.T) {
	c := newTraining(t, []float32{1}, []float32{-1})
	c.runEpoch(c.trainClients(3, 1))
	require.True(t, c.readVector(1, aggregator.SlotSketches) != nil, "the buffer has no sketches before the retirement")
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: 1, Successor: 2})
	sketches := c.readVector(2, aggregator.SlotSketches)
	require.True(t, tensor.Dot(sketches, sketches) == 0, "the successor has the sketches of the retired group")
	c.runEpoch(c.trainClients(1, 2))
	sketches = c.readVector(2, aggregator.SlotSketches)
	require.True(t, tensor.Dot(sketches, sketches) > 0, "the successor no longer sketches its own updates")
}

func TestRetirementWithoutSketchesKeepsThoseOfTheSuccessor(t *testing.T) {
	for _, hasLostSketches := range []bool{false, true} {
		c := newTraining(t, []float32{1}, []float32{-1})
		c.runEpoch(c.trainClients(3, 1))
		delete(c.Groups[1].Vectors, aggregator.SlotSketches)
		if !hasLostSketches {
			c.Pool.GetSeed(1).GetState().Aggregator.Buffer.SketchedUpdateCount = 0 // As in a buffer of release 0.3.0.
		}
		c.applyOperation(api.Operation{Type: api.EventRetire, Group: 1, Successor: 2})
		c.runEpoch(c.trainClients(1, 2))
		sketches := c.readVector(2, aggregator.SlotSketches)
		require.True(t, tensor.Dot(sketches, sketches) > 0, "hasLostSketches %v: the successor does not sketch its own updates", hasLostSketches)
	}
}
