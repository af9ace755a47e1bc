package engine

import (
	"cmp"
	"maps"
	"slices"
)

// nodeStepBytes is the size of the models that one node steps in an ordinary epoch, rounded up to whole models.
const nodeStepBytes = 32 << 20

// CountMaxSteps returns the number of groups whose models an ordinary epoch writes, however many the task has.
func (s *State) CountMaxSteps() int { return max(1, s.NodeCount) * s.countNodeSteps() }

func (s *State) countNodeSteps() int {
	modelBytes := 4 * s.Layout.ParameterCount
	return (nodeStepBytes + modelBytes - 1) / modelBytes
}

// countMaxIdleReleases returns how many groups without an update an epoch releases. In a private task, no release depends on an update.
func (s *State) countMaxIdleReleases() int {
	if s.Privacy != nil {
		return s.CountMaxSteps()
	}
	return s.countNodeSteps()
}

// planReleases selects every releasable group that has an update, since its buffer would take about as many bytes as its release.
// The others are releasable after a fold or a failed step. Those that have waited longest are selected, and the rest stay due.
func (e *Epoch) planReleases() {
	s := e.previous
	e.isReleasePlanned = map[uint64]bool{}
	var idleIDs []uint64
	for _, id := range slices.Sorted(maps.Keys(s.Groups)) {
		switch batch := e.batches[id]; {
		case !batch.IsReleasable() && !batch.NeedsPrediction():
		case len(e.batchIndexes[id]) > 0:
			e.isReleasePlanned[id] = true
		default:
			idleIDs = append(idleIDs, id)
		}
	}
	// A planned release can leave the candidate unchanged, and has still used the budget.
	getLastVersion := func(id uint64) uint64 {
		return max(s.Groups[id].Check.CandidateVersion, s.Groups[id].Check.BudgetedVersion)
	}
	slices.SortStableFunc(idleIDs, func(left, right uint64) int { return cmp.Compare(getLastVersion(left), getLastVersion(right)) })
	for _, id := range idleIDs[:min(len(idleIDs), s.countMaxIdleReleases())] {
		e.isReleasePlanned[id] = true
	}
}

// planTrialDecisions lets the groups with an open trial take turns, since the decision of a trial can write a model.
func (e *Epoch) planTrialDecisions() {
	s := e.previous
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Groups)), func(id uint64) bool { return s.Groups[id].Check.Trial == nil })
	e.isDecisionPlanned = map[uint64]bool{}
	for index := range min(len(ids), s.CountMaxSteps()) {
		e.isDecisionPlanned[ids[(e.version*uint64(s.CountMaxSteps())+uint64(index))%uint64(len(ids))]] = true
	}
}

// MayWriteModel reports whether the step of the group id may compute a model besides its buffer. That is true for a bounded number of groups.
func (e *Epoch) MayWriteModel(id uint64) bool {
	return e.isReleasePlanned[id] || e.isDecisionPlanned[id]
}

// beginStep returns a mutable copy of the group id.
func (e *Epoch) beginStep(id uint64) *Group {
	group := e.previous.Groups[id].clone()
	group.setPausedEntry(e.getPausedEntries()[id])
	if e.isReleasePlanned[id] {
		group.Check.BudgetedVersion = e.version
	}
	return group
}

// IsReleasePlanned reports whether the epoch may release the group id.
func (e *Epoch) IsReleasePlanned(id uint64) bool { return e.isReleasePlanned[id] }
