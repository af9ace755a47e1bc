package engine

import (
	"errors"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestEndedAuditChangesNoModelAndStaysEnded(t *testing.T) {
	var candidates [][]float32
	for _, hasAudit := range []bool{true, false} {
		c := newTestTask(t, Values{0, 0}, []float32{1, 0}, []float32{0, 1})
		if !hasAudit {
			editor := NewEditor(c.State)
			editor.EndAudit()
			c.State = editor.GetState()
		}
		for _, updateCount := range []int{20, 1} {
			c.runEpoch(slices.Concat(c.newUpdates(updateCount, 1, c.GetBase(1), Values{1, 0}), c.newUpdates(updateCount, 2, c.GetBase(2), Values{0, 1})))
		}
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
		mergeVersion := c.Version
		c.runEpoch(c.newUpdates(20, 1, c.GetBase(1), Values{1, 1}))
		candidates = append(candidates, c.readVector(1, CandidateModel))
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: mergeVersion})
		for id, group := range c.Groups {
			if _, err := group.ReadWorkingModel(t.Context()); errors.Is(err, ErrNoAudit) == hasAudit {
				t.Errorf("with audit %t, the working model of group %d gives the error %v", hasAudit, id, err)
			}
		}
	}
	if !slices.Equal(candidates[0], candidates[1]) {
		t.Errorf("the candidate is %v with audit and %v without", candidates[0], candidates[1])
	}
}
