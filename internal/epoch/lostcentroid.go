package epoch

import (
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
)

// addCentroidEvents adds an event for each group whose lost centroid the epoch resets. The operation that allowed the reset can still be rejected.
func (e *editor) addCentroidEvents(resetSeedIDs []uint64) {
	for _, record := range e.publish.Seeds {
		if !record.Spare && slices.Contains(resetSeedIDs, record.Id) {
			e.addEvents(engine.Event{Type: api.EventDiscard, ByOperator: true, Group: record.Id, Evidence: []byte(`{"centroid_reset":true}`)})
		}
	}
}
