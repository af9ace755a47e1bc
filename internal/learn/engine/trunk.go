package engine

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/optimizer"
)

// The trunk is a mean of up to 16 candidates. So that a release need not read them all, one group stores their mean,
// and updates it in each epoch that releases. That mean omits the largest group, which subtracts its own part from
// the trunk: if that is nearly all, the remainder would be the rounding error.
//
// The stored mean is only a cache. A release computes the trunk from the candidates if it is absent, outdated or unreadable.

// maxDirectGroupCount is the number of groups up to which a release reads no more models without a stored trunk.
const maxDirectGroupCount = 6

// modelTerm is a coefficient of one model. group is 0 for the stored mean.
type modelTerm struct {
	group       uint64
	model       Vector
	coefficient float64
}

// findTrunk returns the group that stores the trunk, and its description, or 0 and nil.
func (s *State) findTrunk() (holder uint64, trunk *optimizer.Trunk) {
	for _, seed := range s.Pool.ListGroups() {
		if trunk := seed.GetState().Optimizer.GetTrunk(); trunk != nil && s.Groups[seed.ID].Vectors[trunkModel] != nil {
			return seed.ID, trunk
		}
	}
	return 0, nil
}

// updatesTrunk reports whether the step of the group id may write the trunk, even if the group has no update.
func (e *Epoch) updatesTrunk(id uint64) bool {
	if len(e.isReleasePlanned) == 0 || e.previous.Privacy != nil {
		return false
	}
	if holder, trunk := e.previous.findTrunk(); trunk != nil {
		return id == holder
	}
	return len(e.previous.Groups) > maxDirectGroupCount && id == e.getHierarchy().Trunk[0].Group
}

// stepTrunk keeps the former trunk if a candidate is unreadable, since another group's loss must not stop this one.
func (e *Epoch) stepTrunk(ctx context.Context, seed *grouping.Seed, group *Group) {
	if !e.updatesTrunk(seed.ID) {
		return
	}
	s, state := e.previous, seed.GetState().Optimizer
	if len(s.Groups) <= maxDirectGroupCount {
		state.Trunk = nil
		delete(group.Vectors, trunkModel)
		return
	}
	terms, trunk := e.getHierarchy().Trunk, &optimizer.Trunk{Version: s.Version}
	for _, term := range terms {
		trunk.Groups, trunk.Coefficients = append(trunk.Groups, term.Group), append(trunk.Coefficients, term.Coefficient)
	}
	isNewer := func(id uint64) bool { return s.Groups[id].Check.CandidateVersion > state.Trunk.Version }
	if group.Vectors[trunkModel] != nil && slices.Equal(state.Trunk.GetGroups(), trunk.Groups) && !slices.ContainsFunc(trunk.Groups, isNewer) {
		return
	}
	reader, mean := &vectorReader{ctx: ctx}, make([]float32, s.Layout.ParameterCount)
	for _, term := range terms[1:] {
		reader.addVector(term.Coefficient/trunk.SumStoredCoefficients(), s.Groups[term.Group].Vectors[CandidateModel], mean)
	}
	if reader.err == nil {
		state.Trunk, group.Vectors[trunkModel] = trunk, e.newModel(mean)
	}
}

// listTrunkTerms returns the trunk without the part of the group id, and the coefficient of that part.
func (e *Epoch) listTrunkTerms(id uint64, usesStoredTrunk bool) (terms []modelTerm, ownShare float64) {
	s := e.previous
	holder, trunk := s.findTrunk()
	isOutdated := func(member uint64) bool { return s.findCandidate(member, trunk.Version) == nil }
	if !usesStoredTrunk || trunk == nil || slices.ContainsFunc(trunk.Groups, isOutdated) {
		for _, term := range e.getHierarchy().Trunk {
			if term.Group == id {
				ownShare = term.Coefficient
			} else {
				terms = append(terms, s.newCandidateTerm(term))
			}
		}
		return terms, ownShare
	}
	terms = []modelTerm{{model: s.Groups[holder].Vectors[trunkModel], coefficient: trunk.SumStoredCoefficients()}}
	index := slices.Index(trunk.Groups, id)
	if index != 0 {
		terms = append(terms, s.newCandidateTerm(grouping.Term{Group: trunk.Groups[0], Coefficient: trunk.Coefficients[0]}))
	}
	if index >= 0 {
		ownShare = trunk.Coefficients[index]
	}
	if index > 0 {
		terms = append(terms, modelTerm{id, s.findCandidate(id, trunk.Version), -ownShare})
	}
	return terms, ownShare
}

func (s *State) newCandidateTerm(term grouping.Term) modelTerm {
	return modelTerm{term.Group, s.Groups[term.Group].Vectors[CandidateModel], term.Coefficient}
}

// findCandidate returns the candidate that the group id had at version, or nil if the group has ended or dropped it.
func (s *State) findCandidate(id, version uint64) Vector {
	group := s.Groups[id]
	if group == nil {
		return nil
	}
	history := group.getCandidateHistory(s.Pool.GetSeed(id).GetState().Optimizer)
	if history.currentVersion <= version {
		return history.current
	}
	for _, snapshot := range history.snapshots {
		if snapshot.FirstVersion <= version && version <= snapshot.LastVersion {
			return group.Vectors[history.formatSnapshotName(snapshot.FirstVersion)]
		}
	}
	return nil
}
