package grouping

import (
	"cmp"
	"math"
	"slices"
)

// A group's size counts each client once, in the group of its last update. That count of 1 fades with the half-life
// retire_after_s, and the client's next update replaces what is left of it. So no rate of updates, pacing or
// idle client elsewhere changes a size, as they do the support.
//
// The ledger does not know which clients a backup of another past has counted. After that replaces the groups, each client's next
// update counts as its first, and takes the place of a restored client while the group has one. So none is omitted or counted twice.

// ComputeGap returns the seconds of task time between a client's last update and its next one, and the maximum for its first.
// It uses integers only, because the ledger calls it.
func ComputeGap(lastMilliseconds, nowMilliseconds uint64, isFirst bool) uint32 {
	if isFirst {
		return math.MaxUint32
	}
	return uint32(min((max(nowMilliseconds, lastMilliseconds)-lastMilliseconds)/1000, math.MaxUint32))
}

// GetSize returns the group's client count. While that is unknown it returns the support, which is about as large.
func (s *Seed) GetSize() float64 { return s.state.getSize() }

func (s *SeedState) getSize() float64 {
	if s.ClientCount == nil {
		return s.Support
	}
	return max(*s.ClientCount, 0)
}

// EstimateClientCount returns the client count of group. While that is unknown, it is the group's share of taskClientCount by support.
func (p *Pool) EstimateClientCount(group *Seed, taskClientCount uint64) float64 {
	if group.state.ClientCount != nil {
		return group.GetSize()
	}
	totalSupport := 0.0
	for _, other := range p.seeds {
		if !other.Spare {
			totalSupport += other.state.Support
		}
	}
	return float64(taskClientCount) * group.state.Support / max(totalSupport, minDivisor)
}

// BeginClientCounts returns the pool in which each unknown client count is estimated, if updates have the gaps that continue it.
// The estimate divides taskClientCount by the groups' supports, each times its result of getSupportFactor.
func (p *Pool) BeginClientCounts(updates []Update, taskClientCount uint64, getSupportFactor func(group uint64) float64) *Pool {
	isUnknown := func(seed *Seed) bool { return !seed.Spare && seed.state.ClientCount == nil }
	if !slices.ContainsFunc(p.seeds, isUnknown) || !slices.ContainsFunc(updates, func(update Update) bool { return update.GapSeconds != nil }) {
		return p
	}
	seeds, totalWeight := slices.Clone(p.seeds), 0.0
	for _, group := range p.ListGroups() {
		totalWeight += group.state.Support * getSupportFactor(group.ID)
	}
	for index, seed := range p.seeds {
		if isUnknown(seed) {
			share := seed.state.Support * getSupportFactor(seed.ID) / max(totalWeight, minDivisor)
			seeds[index] = seed.Clone()
			seeds[index].state.ClientCount = new(share * float64(taskClientCount))
		}
	}
	return NewPool(p.config, seeds)
}

// addClients can leave a negative count, since a held update is applied after a later one that has left the group.
func (s *SeedState) addClients(count float64) {
	if s.ClientCount != nil {
		*s.ClientCount += count
	}
}

func (s *SeedState) scaleClientCount(factor float64) {
	s.RestoredClientCount *= factor
	if s.InheritedClientCount *= factor; s.ClientCount != nil {
		*s.ClientCount *= factor
	}
}

// RestartClientCount returns the pool in which all clients that group has counted are restored ones.
func (p *Pool) RestartClientCount(group *Seed) *Pool {
	return p.EditSeed(group.ID, func(state *SeedState) {
		// The former clients that have yet to migrate stay anticipated.
		if !p.AwaitsFormerClients(group) {
			state.InheritedClientCount = 0
		}
		state.RestoredClientCount, state.DepartedClientCount = max(state.getSize()-state.InheritedClientCount, 0), 0
	})
}

// claimRestoredClient reports whether update counts as its client's first, and takes the place of a restored client of the group.
func (s *SeedState) claimRestoredClient(update *Update) bool {
	if s.RestoredClientCount == 0 || update.GapSeconds == nil || *update.GapSeconds != math.MaxUint32 {
		return false
	}
	claimedCount := min(s.RestoredClientCount, 1)
	s.RestoredClientCount -= claimedCount
	s.addClients(1 - claimedCount)
	return true
}

// countClient moves the client of update to group, at the time of the previous epoch.
func (p *Plan) countClient(update *Update, group *SeedState) {
	if update.GapSeconds == nil {
		group.ClientCount = nil
		return
	}
	remainder := math.Exp2(-float64(*update.GapSeconds) / p.config.RetireAfterSeconds)
	previous := p.seeds[cmp.Or(update.PreviousGroup, update.Group)]
	if update.FormerGroup != 0 {
		remainder, previous = 1, nil
	}
	// A client of a retired group has been absent for at least one half-life.
	if previous != nil && remainder <= 0.5 {
		departedCount := min(remainder, previous.next.state.DepartedClientCount)
		previous.next.state.DepartedClientCount -= departedCount
		remainder -= departedCount
	}
	// An inherited count has anticipated this client.
	inheritedCount := 0.0
	if previous == nil || previous.next.state != group {
		inheritedCount = min(remainder, group.InheritedClientCount)
	}
	group.InheritedClientCount -= inheritedCount
	if group.addClients(1 - inheritedCount); previous != nil {
		previous.next.state.addClients(inheritedCount - remainder)
	}
}

// inheritClients gives the child of a split its share of the clients of parent.
func (s *SeedState) inheritClients(parent *SeedState, share float64) {
	if parent.ClientCount != nil {
		s.ClientCount = new(share * parent.getSize())
		s.anticipateClients(parent)
		parent.scaleClientCount(1 - share)
	}
}

// anticipateClients states that all clients of the group have yet to arrive from source, of whose clients they are a sample.
func (s *SeedState) anticipateClients(source *SeedState) {
	s.RestoredClientCount = s.getSize() * min(source.RestoredClientCount/max(source.getSize(), minDivisor), 1)
	s.InheritedClientCount = s.getSize() - s.RestoredClientCount
}
