package engine

import (
	"context"
	"errors"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// The working model of a group is ReleasedSum plus its buffer: the initial model plus every applied delta times its
// coefficient. The difference of two working models is the updates between them, so only an audited task has any.
//
// Invariant: either every group has ReleasedSum or none has. No other vector depends on it.

// HasAudit reports whether the groups have working models.
func (s *State) HasAudit() bool {
	for _, group := range s.Groups {
		if group.Vectors[ReleasedSum] != nil {
			return true
		}
	}
	return false
}

// StartAudit gives each group without a working model one that starts at its candidate.
// It modifies those groups, so they must not be published yet.
func (s *State) StartAudit() {
	for _, group := range s.Groups {
		if group.Vectors[ReleasedSum] == nil {
			group.Vectors[ReleasedSum] = group.Vectors[CandidateModel]
		}
	}
}

// EndAudit deletes every working model.
func (e *Editor) EndAudit() {
	for id, former := range e.state.Groups {
		group := former.clone()
		delete(group.Vectors, ReleasedSum)
		e.state.Groups[id] = group
	}
}

// ErrNoAudit is the error of ReadWorkingModel in a task without audit.
var ErrNoAudit = errors.New("the task has no working models")

// ReadWorkingModel returns the initial model plus every applied delta times its coefficient.
func (g *Group) ReadWorkingModel(ctx context.Context) ([]float32, error) {
	if g.Vectors[ReleasedSum] == nil {
		return nil, ErrNoAudit
	}
	reader := vectorReader{ctx: ctx}
	model := reader.readVector(g.Vectors[ReleasedSum])
	reader.addVector(1, g.Vectors[BufferedSum], model)
	aggregator.AddWindowSum(reader.readVector(g.Vectors[aggregator.ClosedSum]), model)
	aggregator.AddWindowSum(reader.readVector(g.Vectors[aggregator.OpenSum]), model)
	return model, reader.err
}

// updateReleasedSum applies update to the values of ReleasedSum, if the group has it.
func (g *Group) updateReleasedSum(reader *vectorReader, update func(releasedSum []float32)) {
	if sum := reader.readVector(g.Vectors[ReleasedSum]); sum != nil {
		update(sum)
		g.Vectors[ReleasedSum] = Values(sum)
	}
}

// foldWorkingModels makes the working model of successor the mix by change.FoldWeight, whatever candidateWeight is.
// remainder is the part of the two buffers that the mixed buffer lacks.
func (e *Editor) foldWorkingModels(reader *vectorReader, successor *Group, change grouping.Change, candidateWeight float32, remainder Values) {
	folded := e.state.Groups[change.Group].Vectors
	successor.updateReleasedSum(reader, func(sum []float32) {
		tensor.Scale(1-change.FoldWeight, sum)
		reader.addVector(float64(change.FoldWeight), folded[ReleasedSum], sum)
		reader.addVector(float64(change.FoldWeight-candidateWeight), folded[BufferedSum], sum)
		reader.addVector(1, remainder, sum)
	})
}
