package engine

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Every node receives and encodes each released model, however few updates it holds. So an epoch releases
// at most minReleaseBytes of models, or releaseBytesPerSecond of its duration. See journal/epoch-traffic.md.
const (
	minReleaseBytes       = 32 << 20
	releaseBytesPerSecond = 4 << 20
)

// planReleases selects the releasable groups that have waited longest. The others stay due.
func (e *Epoch) planReleases() {
	s := e.previous
	budgetBytes := max(minReleaseBytes, releaseBytesPerSecond*(e.taskTime-s.TaskTime))
	ids := slices.SortedFunc(maps.Keys(s.Groups), func(left, right uint64) int {
		return cmp.Or(cmp.Compare(s.Groups[left].Check.CandidateVersion, s.Groups[right].Check.CandidateVersion), cmp.Compare(left, right))
	})
	maxCount := int(math.Ceil(budgetBytes / float64(4*s.Layout.ParameterCount)))
	e.isReleasePlanned = map[uint64]bool{}
	for _, id := range ids {
		if batch := e.batches[id]; (batch.IsReleasable() || batch.LacksClients()) && len(e.isReleasePlanned) < maxCount {
			e.isReleasePlanned[id] = true
		}
	}
}
