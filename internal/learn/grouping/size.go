package grouping

import (
	"cmp"
	"math"
	"slices"
)

// A group's size counts each client once, in the group of its last update. That count of 1 fades with the half-life
// retire_after_s, and the client's next update replaces what is left of it. So no rate of updates, pacing or
// idle client elsewhere changes a size, as they do the support.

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
	if s.InheritedClientCount *= factor; s.ClientCount != nil {
		*s.ClientCount *= factor
	}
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
		s.InheritedClientCount = share * parent.getSize()
		s.ClientCount = new(s.InheritedClientCount)
		parent.scaleClientCount(1 - share)
	}
}
