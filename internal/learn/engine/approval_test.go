package engine

import (
	"errors"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestFoldOfAPausedGroupReleasesNothing(t *testing.T) {
	for _, fold := range []api.Operation{{Type: api.EventMerge, Group: 2, Successor: 1}, {Type: api.EventRetire, Group: 2}} {
		c := newTraining(t, []float32{1, 0}, []float32{0, 1})
		c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
		c.runEpoch(c.trainClients(8, 2))
		if _, err := NewEditor(c.State).ApplyOperation(t.Context(), fold, nil); !errors.As(err, &RejectionError{}) {
			t.Errorf("a %s into a group that is not paused returned %v, expected a rejection", fold.Type, err)
		}
		c.applyOperation(api.Operation{Type: api.EventPause, Group: 1})
		c.applyOperation(fold)
		c.expectVector(1, ServedModel, c.InitialModel.(Values)...)
	}
}
