package aggregator

import (
	"slices"
	"testing"
)

// The estimate spreads each client over all rows, so it would not show that client 0 supplies the amplified row.
func TestEstimatedSlotSumsPermitNoAmplificationOfRow(t *testing.T) {
	g := newTestGroup(5)
	g.addUpdates(newUpdates(0, 5, 1)...)
	g.state.Buffer.HasEstimatedSlots = true
	factors := slices.Repeat([]float64{1}, testRowCount)
	factors[0] = 100
	g.Release(g.state, g.vectors).LimitDominance(factors)
	expectClose(t, "the factor of row 0", factors[0], 1)
	expectClose(t, "the factor of row 1", factors[1], 1)
}
