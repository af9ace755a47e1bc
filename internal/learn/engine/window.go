package engine

import "math"

// LimitElapsedMilliseconds returns how much of elapsedMilliseconds the next epoch of a private task may add to the task time.
//
// A window stays open until the sums of the previous one are released. Two windows cannot share a sum, so the
// epoch that closes it would have to release them all, beyond its budget, and would stall if one of them failed.
func (s *State) LimitElapsedMilliseconds(elapsedMilliseconds uint64) uint64 {
	if s.CountUnreleasedSums() > 0 {
		return min(elapsedMilliseconds, s.Privacy.CountRemainingMilliseconds(uint64(math.Round(1000*s.TaskTime)))-1)
	}
	return elapsedMilliseconds
}

// CountUnreleasedSums returns the number of groups whose closed window awaits its release.
func (s *State) CountUnreleasedSums() (count int) {
	for id := range s.Groups {
		if s.getClosedWindow(id) != nil {
			count++
		}
	}
	return count
}

// ListDeferredWindows returns the groups whose closed window the last epoch planned to release, and did not.
func (s *State) ListDeferredWindows() (ids []uint64) {
	for _, seed := range s.Pool.ListGroups() {
		if s.getClosedWindow(seed.ID) != nil && s.Groups[seed.ID].Check.BudgetedVersion == s.Version && seed.GetState().Aggregator.ReleaseVersion != s.Version {
			ids = append(ids, seed.ID)
		}
	}
	return ids
}
