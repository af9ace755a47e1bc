package engine

import (
	"errors"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestApprovalRejectsAnUncheckedModelThatLaterDiverged(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.clientRate = -3
	c.runEpoch(c.runRounds(8, 1))
	for range 3 {
		c.runRounds(8, 1)
		c.runEpoch(nil, c.reports[c.Version]...)
	}
	c.expectVector(1, CandidateModel, c.InitialModel.(Values)...)
	if _, err := NewEditor(c.State).ApplyOperation(t.Context(), api.Operation{Type: api.EventApprove}, nil); !errors.As(err, &RejectionError{}) {
		t.Errorf("the approval returned %v, expected a rejection", err)
	}
}

func TestApprovedModelIsNotStale(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.applyOperation(api.Operation{Type: api.EventPause})
	c.runCheckedEpochs(1, 8)
	c.runRounds(8, 1)
	c.runEpoch(nil, c.reports[c.Version]...)
	c.applyOperation(api.Operation{Type: api.EventApprove})
	if mass, expected := c.GetBase(1).Mass, c.Pool.GetSeed(1).GetReleasedMass(); mass != expected {
		t.Errorf("the approved model has the mass %v, expected %v", mass, expected)
	}
}
