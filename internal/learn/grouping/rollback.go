package grouping

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/aggregator"
)

// DiscardModels returns the pool after a rollback of the live group id. The models that the group served
// in the versions [firstVersion, endVersion) are discarded, and so are its unreleased updates. restoredMass is that of DiscardedRange, or nil.
func (p *Pool) DiscardModels(id, firstVersion, endVersion uint64, restoredMass *float64) *Pool {
	next := p.GetSeed(id).Clone()
	next.state.Aggregator = next.state.Aggregator.Restart()
	next.state.Revision++
	next.state.addDiscardedRanges(&DiscardedRange{Group: id, FirstVersion: firstVersion, EndVersion: endVersion, RestoredMass: restoredMass})
	return p.replaceSeeds(0, next)
}

// DiscardVersions returns the pool in which the live group holder records that group served only withdrawn models before endVersion.
func (p *Pool) DiscardVersions(holder, group, endVersion uint64) *Pool {
	return p.DiscardVersionRange(holder, group, 0, endVersion, nil)
}

// DiscardVersionRange is DiscardVersions for the versions from firstVersion on. restoredMass is that of DiscardModels.
func (p *Pool) DiscardVersionRange(holder, group, firstVersion, endVersion uint64, restoredMass *float64) *Pool {
	return p.EditSeed(holder, func(state *SeedState) {
		state.addDiscardedRanges(&DiscardedRange{Group: group, FirstVersion: firstVersion, EndVersion: endVersion, RestoredMass: restoredMass})
	})
}

// addDiscardedRanges drops none, since a ticket can outlast any number of rollbacks. Only an operator's rollback creates one.
func (s *SeedState) addDiscardedRanges(ranges ...*DiscardedRange) {
	s.DiscardedRanges = slices.Concat(s.DiscardedRanges, ranges)
}

// markDiscardedBases sets IsBaseDiscarded in each update that needs it, and never clears it. The ranges of all seeds count, since
// splits and merges can send an update to any group, and can move its base group's ranges to a successor.
func (p *Pool) markDiscardedBases(updates []Update) {
	ranges := map[uint64][]*DiscardedRange{}
	for _, seed := range p.seeds {
		for _, discarded := range seed.state.DiscardedRanges {
			ranges[discarded.Group] = append(ranges[discarded.Group], discarded)
		}
	}
	for index := range updates {
		update := &updates[index]
		update.IsBaseDiscarded = update.IsBaseDiscarded || slices.ContainsFunc(ranges[update.BaseGroup], func(discarded *DiscardedRange) bool {
			isLaterCandidate := discarded.RestoredMass != nil && update.BaseMass > *discarded.RestoredMass
			return (isLaterCandidate || discarded.FirstVersion <= update.BaseVersion) && update.BaseVersion < discarded.EndVersion
		})
	}
}

// IsModelDiscarded reports whether a rollback has discarded the model that group served at version.
func (p *Pool) IsModelDiscarded(group, version uint64) bool {
	updates := []Update{{BaseGroup: group, BaseVersion: version}}
	p.markDiscardedBases(updates)
	return updates[0].IsBaseDiscarded
}

// EditSeed returns the pool in which edit has modified a copy of the state of the seed id.
func (p *Pool) EditSeed(id uint64, edit func(*SeedState)) *Pool {
	next := p.GetSeed(id).Clone()
	edit(next.state)
	return p.replaceSeeds(0, next)
}

// DescribeFold returns the record of the fold of seed by intent.
func (s *Seed) DescribeFold(intent Intent) *FoldRecord {
	isInitial := s.state.CreatedAt == 0 && !s.HasPassedTest()
	return &FoldRecord{HasDepartedClients: intent.HasDepartedClients, IsRedundant: isInitial && !intent.ByOperator && !intent.HasDepartedClients}
}

// RestoreGroup returns the pool with seed, which was folded earlier into a live group. successor is that group
// just before the fold, or nil. It modifies seed, which gets the unused ID id, and a pin unless it was redundant.
func (p *Pool) RestoreGroup(seed, successor *Seed, id uint64) *Pool {
	for _, other := range p.seeds {
		if index := slices.IndexFunc(other.state.Boundaries, func(b *Boundary) bool { return b.MergedNeighbor == seed.ID }); index >= 0 {
			p = p.EditSeed(other.ID, func(state *SeedState) { state.Boundaries[index].Neighbor = id })
		}
	}
	if successor != nil {
		p = p.revertLocales(successor, seed).EditSeed(successor.ID, func(state *SeedState) { p.returnClients(state, successor.state, seed.state) })
	}
	seed.ID, seed.Pinned, seed.state.Fold = id, !seed.state.Fold.GetIsRedundant(), nil
	// The successor of the seed's fold holds these.
	seed.state.DiscardedRanges, seed.state.Aggregator = nil, aggregator.NewState()
	if !p.IsAnchored(seed) { // An anchored seed still needs its former clients for a centroid.
		seed.state.Transition = nil
	}
	seed.state.Optimizer, seed.state.Traffic = seed.state.Optimizer.Restart(), p.getTraffic()
	return p.replaceSeeds(0, seed)
}

// returnClients moves from live to folded what the fold of that into saved has added to the sizes.
func (p *Pool) returnClients(live, saved, folded *SeedState) {
	if !folded.Fold.GetHasDepartedClients() {
		live.Support *= saved.Support / max(saved.Support+folded.Support, minDivisor)
		folded.anticipateClients(live)
		live.scaleClientCount(saved.getSize() / max(saved.getSize()+folded.getSize(), minDivisor))
		return
	}
	// The clients that have returned since are the successor's own, until their next update.
	fadedCount := folded.getSize() * math.Exp2(-(live.FadedAt-folded.FadedAt)/p.config.RetireAfterSeconds)
	absentCount := min(fadedCount, live.DepartedClientCount)
	live.DepartedClientCount -= absentCount
	folded.scaleClientCount(absentCount / max(fadedCount, minDivisor))
}

// RevertSuccessor returns the pool in which the live group successor.ID has the centroid
// that it had before it took over folded. Both seeds are those just before the fold.
func (p *Pool) RevertSuccessor(successor, folded *Seed) *Pool {
	next, saved := p.GetSeed(successor.ID).Clone(), successor.state
	// An erased or lost centroid is random. The live one keeps the group's clients, unless it would also compete for those of folded.
	if saved.CentroidMass == 0 && saved.Optimizer.GetReleasedMass() > 0 && !p.IsAnchored(successor) &&
		estimateSquaredDistance(next, folded) > folded.state.SquaredRadius.GetValue() {
		next.state.Composite = saved.Composite
		return p.replaceSeeds(0, next)
	}
	next.setCentroid(successor.GetCentroid())
	next.state.CentroidMass, next.state.CentroidNoise, next.state.CentroidClients = saved.CentroidMass, saved.CentroidNoise, saved.CentroidClients
	next.state.SquaredRadius, next.state.Composite = saved.SquaredRadius, saved.Composite
	return p.replaceSeeds(0, next)
}

// RevertTransition returns the pool in which the live group successor.ID has the transition that it had before it
// took over folded. The arguments are those of RevertSuccessor.
func (p *Pool) RevertTransition(successor, folded *Seed) *Pool {
	next, saved, added := p.GetSeed(successor.ID).Clone(), successor.state.Transition, folded.state.Transition
	transition := next.state.Transition
	if transition == nil || saved == nil {
		return p
	}
	// A migration since the fold counts only if it cannot be that of another group's client.
	otherCount := transition.FormerClientCount - saved.FormerClientCount + max(added.GetMigratedClientCount(), added.GetFormerClientCount()) - added.GetFormerClientCount()
	transition.MigratedClientCount = max(transition.MigratedClientCount, saved.MigratedClientCount+otherCount) - otherCount
	transition.FormerClientCount, transition.Anchored, transition.Expired = saved.FormerClientCount, saved.Anchored, saved.Expired
	if p.IsAnchored(successor) { // Any boundaries were fitted to the clients of folded.
		next.Centroid, next.state.Boundaries, next.state.ConfirmedClients = next.GetCentroid(), nil, successor.state.ConfirmedClients
	}
	return p.replaceSeeds(0, next)
}
