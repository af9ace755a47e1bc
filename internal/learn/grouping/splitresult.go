package grouping

import (
	"cmp"
	"slices"
)

// maxSplitResults is the most results that one group stores.
const maxSplitResults = 64

// BoundedGainCount is the number of bounded gains that a NeighborComparison keeps.
const BoundedGainCount = 2

// AddBoundedGain appends gain, and removes the oldest beyond BoundedGainCount.
func (c *NeighborComparison) AddBoundedGain(gain *BoundedGain) {
	c.BoundedGains = append(c.BoundedGains[max(len(c.BoundedGains)+1-BoundedGainCount, 0):], gain)
}

// addSplitResults keeps the latest results, and of each group only its last.
func (s *SeedState) addSplitResults(results ...*SplitResult) {
	all, hasResult := slices.Concat(results, s.SplitResults), map[uint64]bool{}
	slices.SortStableFunc(all, func(a, b *SplitResult) int { return cmp.Compare(b.MeasuredAt, a.MeasuredAt) })
	all = slices.DeleteFunc(all, func(result *SplitResult) bool {
		isReplaced := hasResult[result.Group]
		hasResult[result.Group] = true
		return isReplaced
	})
	s.SplitResults = all[:min(len(all), maxSplitResults)]
}

// addSplitResult returns the pool with result stored in the group neighborID, if that is live.
func (p *Pool) addSplitResult(neighborID uint64, result *SplitResult) *Pool {
	neighbor := p.GetSeed(neighborID)
	if neighbor == nil {
		return p
	}
	next := neighbor.Clone()
	next.state.addSplitResults(result)
	return p.replaceSeeds(0, next)
}
