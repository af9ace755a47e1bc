package grouping

import (
	"cmp"
	"slices"
)

// maxSplitResults is the most results that one group stores.
const maxSplitResults = 64

// addSplitResults keeps the latest results, and one for each group.
func (s *SeedState) addSplitResults(results ...*SplitResult) {
	all := listLatestResults(slices.Concat(s.SplitResults, results))
	s.SplitResults = all[:min(len(all), maxSplitResults)]
}

// ListSplitResults returns the latest result of each group that has one, live or merged, newest first.
func (p *Pool) ListSplitResults() (results []*SplitResult) {
	for _, seed := range p.seeds {
		results = append(results, seed.state.SplitResults...)
	}
	return listLatestResults(results)
}

func listLatestResults(results []*SplitResult) []*SplitResult {
	slices.SortFunc(results, func(a, b *SplitResult) int {
		return cmp.Or(cmp.Compare(b.MeasuredAt, a.MeasuredAt), cmp.Compare(a.Group, b.Group))
	})
	isListed := map[uint64]bool{}
	return slices.DeleteFunc(results, func(result *SplitResult) bool {
		isRepeated := isListed[result.Group]
		isListed[result.Group] = true
		return isRepeated
	})
}
