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
	releaseBytesPerSecond = 2 << 20
	// A longer epoch has no larger budget, so that the disk reserve covers every epoch.
	maxBudgetSeconds = 20
)

// CountMaxReleases returns the number of models that an epoch of that duration may release.
func (s *State) CountMaxReleases(durationSeconds float64) int {
	return int(math.Ceil(max(minReleaseBytes, releaseBytesPerSecond*min(durationSeconds, maxBudgetSeconds)) / float64(4*s.Layout.ParameterCount)))
}

// planReleases selects the releasable groups that have waited longest. The others stay due.
func (e *Epoch) planReleases() {
	s := e.previous
	// A planned release can leave the candidate unchanged, and has still used the budget.
	getLastVersion := func(id uint64) uint64 {
		return max(s.Groups[id].Check.CandidateVersion, s.Groups[id].Check.BudgetedVersion)
	}
	ids := slices.SortedFunc(maps.Keys(s.Groups), func(left, right uint64) int {
		return cmp.Or(cmp.Compare(getLastVersion(left), getLastVersion(right)), cmp.Compare(left, right))
	})
	maxCount := s.CountMaxReleases(e.taskTime - s.TaskTime)
	e.isReleasePlanned = map[uint64]bool{}
	for _, id := range ids {
		if batch := e.batches[id]; (batch.IsReleasable() || batch.NeedsPrediction()) && len(e.isReleasePlanned) < maxCount {
			e.isReleasePlanned[id] = true
		}
	}
}

// beginStep returns a mutable copy of the group id.
func (e *Epoch) beginStep(id uint64) *Group {
	group := e.previous.Groups[id].clone()
	if e.isReleasePlanned[id] {
		group.Check.BudgetedVersion = e.version
	}
	return group
}

// IsReleasePlanned reports whether the epoch may release the group id.
func (e *Epoch) IsReleasePlanned(id uint64) bool { return e.isReleasePlanned[id] }
