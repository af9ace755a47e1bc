package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
)

func TestFoldOfAPausedGroupReleasesNothing(t *testing.T) {
	for _, eventType := range []api.EventType{api.EventMerge, api.EventRetire} {
		c := newTraining(t, []float32{1, 0}, []float32{0, 1})
		c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
		c.runEpoch(c.trainClients(8, 2))
		c.applyOperation(api.Operation{Type: eventType, Group: 2, Successor: 1})
		c.expectVector(1, ServedModel, c.InitialModel.(Values)...)
	}
}
