package grouping

import (
	"cmp"
	"slices"
)

// maxSplitResults is the most results that one group stores.
const maxSplitResults = 64

// addSplitResults keeps the latest results.
func (s *SeedState) addSplitResults(results ...*SplitResult) {
	all := slices.Concat(s.SplitResults, results)
	slices.SortStableFunc(all, func(a, b *SplitResult) int { return cmp.Compare(b.MeasuredAt, a.MeasuredAt) })
	// A rollback recreates a merged group with results that its successor has kept.
	all = slices.CompactFunc(all, func(a, b *SplitResult) bool { return a.Group == b.Group && a.MeasuredAt == b.MeasuredAt })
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
