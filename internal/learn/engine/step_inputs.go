package engine

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/aggregator"
)

// ListStepInputs returns the models that StepSeed is expected to read for the seed id, so that a driver can fetch them early.
// It omits the buffer, a trial's points and the vectors of a private task.
func (e *Epoch) ListStepInputs(id uint64) (inputs []Vector) {
	s, group := e.previous, e.previous.Groups[id]
	if group == nil || s.Privacy != nil {
		return nil
	}
	if e.isReleasePlanned[id] {
		seed := s.Pool.GetSeed(id)
		state := seed.GetState()
		bases := slices.Clone(state.Aggregator.Buffer.GetBases())
		for _, index := range e.batchIndexes[id] {
			update := e.describeUpdate(seed, &e.updates[index])
			bases = append(bases, &aggregator.Base{
				Version: update.BaseVersion, Weight: 1, Lagging: update.IsBaseLagging, Initial: update.IsBaseInitial,
			})
		}
		for _, base := range group.interpolateBases(state.Optimizer, bases) {
			inputs = append(inputs, group.findBaseModel(state.Optimizer, base, s.InitialModel))
		}
		inputs = append(inputs, group.Vectors[CandidateModel], group.Vectors[trailingModel], group.Vectors[priorModel])
		terms, _ := e.listPredictionTerms(e.getHierarchy().FitPrior(seed, 0), id, true)
		for _, term := range terms {
			inputs = append(inputs, term.model)
		}
	}
	if e.updatesTrunk(id) && len(s.Groups) > maxDirectGroupCount {
		for _, term := range e.getHierarchy().Trunk[1:] {
			inputs = append(inputs, s.newCandidateTerm(term).model)
		}
	}
	return slices.DeleteFunc(inputs, func(input Vector) bool { return input == nil })
}
