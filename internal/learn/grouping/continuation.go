package grouping

import (
	"cmp"
	"slices"
)

// The first clients of a community whose data drifts cannot be told from a new dialect, so they are split off like one.
// Only once the others have followed is the child known to be the continuation of its parent.

const (
	// maxOutflowCount bounds the outflows of one group.
	maxOutflowCount = 8
	// minContinuationShare is the share of a continuation's clients that have come from the group.
	// It is a half, less the fading until that group's retirement.
	minContinuationShare = 0.25
)

// addOutflow adds clientCount, which may be negative, to the outflow to group.
func (s *SeedState) addOutflow(group uint64, clientCount float64) {
	if index := slices.IndexFunc(s.Outflows, func(outflow *Outflow) bool { return outflow.Group == group }); index >= 0 {
		s.Outflows[index].ClientCount += clientCount
	} else {
		s.Outflows = append(s.Outflows, &Outflow{Group: group, ClientCount: clientCount})
	}
	s.Outflows = slices.DeleteFunc(s.Outflows, func(outflow *Outflow) bool { return outflow.ClientCount <= 0 })
	slices.SortStableFunc(s.Outflows, func(a, b *Outflow) int { return cmp.Compare(b.ClientCount, a.ClientCount) })
	s.Outflows = s.Outflows[:min(len(s.Outflows), maxOutflowCount)]
}

// advanceOutflows fades the outflows by decay, and lets the established count follow the size by at most the factor growth.
func (s *SeedState) advanceOutflows(decay, growth float64) {
	for _, outflow := range s.Outflows {
		outflow.ClientCount *= decay
	}
	if s.EstablishedClientCount == 0 {
		s.EstablishedClientCount = s.getSize()
	} else {
		s.EstablishedClientCount = max(decay*s.EstablishedClientCount, min(growth*s.EstablishedClientCount, s.getSize()))
	}
}

// RemoveOutflow forgets the clients that have moved to group.
func (s *SeedState) RemoveOutflow(group uint64) {
	s.Outflows = slices.DeleteFunc(s.Outflows, func(outflow *Outflow) bool { return outflow.Group == group })
}

// redirectOutflows returns the pool in which the clients that have moved to a folded group count for its successor.
func (p *Pool) redirectOutflows(foldedID, successorID uint64) *Pool {
	for _, seed := range p.seeds {
		index := slices.IndexFunc(seed.state.Outflows, func(outflow *Outflow) bool { return outflow.Group == foldedID })
		if index < 0 {
			continue
		}
		p = p.EditSeed(seed.ID, func(state *SeedState) {
			if state.RemoveOutflow(foldedID); seed.ID != successorID {
				state.addOutflow(successorID, seed.state.Outflows[index].ClientCount)
			}
		})
	}
	return p
}

// FindContinuation returns the younger group to which most clients of group have moved, if they are also most of its own, or nil.
// hasDepartedClients is that of its retirement. Without it, the group's size has only clients that the next updates will move.
func (p *Pool) FindContinuation(group *Seed, hasDepartedClients bool) *Seed {
	outflows, totalCount := group.state.Outflows, 0.0
	if hasDepartedClients {
		totalCount = group.GetSize()
	}
	for _, outflow := range outflows {
		totalCount += outflow.ClientCount
	}
	// The first updates of a new community go to some group, which is an outflow that leaves it all its own clients.
	if hasDepartedClients && 2*group.GetSize() > group.state.EstablishedClientCount {
		return nil
	}
	if len(outflows) == 0 || 2*outflows[0].ClientCount <= totalCount {
		return nil
	}
	target := p.GetSeed(outflows[0].Group)
	if target == nil || target.state.CreatedAt <= group.state.CreatedAt || outflows[0].ClientCount < minContinuationShare*target.GetSize() {
		return nil
	}
	return target
}

// SwapIDs returns the pool in which two live groups have each other's ID, and a revision that neither has had.
func (p *Pool) SwapIDs(leftID, rightID uint64) *Pool {
	newIDs := map[uint64]uint64{leftID: rightID, rightID: leftID}
	seeds := make([]*Seed, len(p.seeds))
	for index, seed := range p.seeds {
		if seeds[index] = seed.Renumber(newIDs, 0); newIDs[seed.ID] != 0 {
			seeds[index].state.Revision = max(p.GetSeed(leftID).state.Revision, p.GetSeed(rightID).state.Revision) + 1
		}
	}
	return NewPool(p.config, seeds)
}
