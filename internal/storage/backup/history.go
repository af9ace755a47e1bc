package backup

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
)

// A restore starts a branch of the task's history, which continues the backup's indexes as the original task can also have done.
// So a branch and an index identify an update among all tasks with one ID.

// updateSet has disjoint ranges.
type updateSet []*ledgerpb.BranchRange

// listAcceptedUpdates returns the updates of task up to the index last, in order.
func listAcceptedUpdates(task *ledgerpb.Task, last uint64) updateSet {
	set := updateSet{{Last: last}}
	for _, restore := range task.Restores {
		if count := restore.AcceptedUpdateCount; count != nil {
			set[len(set)-1].Last = *count
			set = append(set, &ledgerpb.BranchRange{Branch: restore.Version, After: *count, Last: last})
		}
	}
	return set
}

// listAppliedUpdates returns the updates that the groups of task have, if it has accepted acceptedCount.
func listAppliedUpdates(task *ledgerpb.Task, acceptedCount uint64) updateSet {
	accepted, removed := listAcceptedUpdates(task, acceptedCount), updateSet{}
	for _, branch := range accepted {
		for _, indexes := range task.RemovedRanges {
			removed = append(removed, &ledgerpb.BranchRange{Branch: branch.Branch, After: indexes.After, Last: indexes.Last})
		}
	}
	return append(accepted.subtract(removed), task.ForeignRanges...)
}

// subtract keeps the order of s, and omits empty ranges.
func (s updateSet) subtract(other updateSet) updateSet {
	for _, removed := range other {
		var remaining updateSet
		for _, kept := range s {
			if kept.Branch != removed.Branch || removed.After >= removed.Last {
				remaining = append(remaining, kept)
				continue
			}
			remaining = append(remaining,
				&ledgerpb.BranchRange{Branch: kept.Branch, After: kept.After, Last: min(kept.Last, removed.After)},
				&ledgerpb.BranchRange{Branch: kept.Branch, After: max(kept.After, removed.Last), Last: kept.Last})
		}
		s = remaining.dropEmptyRanges()
	}
	return s.dropEmptyRanges()
}

func (s updateSet) dropEmptyRanges() updateSet {
	return slices.DeleteFunc(slices.Clone(s), func(indexes *ledgerpb.BranchRange) bool { return indexes.After >= indexes.Last })
}

func (s updateSet) countUpdates() (count uint64) {
	for _, indexes := range s {
		count += indexes.Last - indexes.After
	}
	return count
}

// compareHistories sets the fields of command that say which updates of live the backup lacks, and which clients its groups count.
func (r *replacement) compareHistories(command *ledgerpb.ReplaceTask, live *ledgerpb.Task) {
	restored, restoredCount := r.backup.Task, r.backup.Counters.GetAcceptedUpdateCount()
	hasFormat6, accepted := r.Ledger.GetView().HasFormat6(), listAcceptedUpdates(live, math.MaxUint64)
	hasOtherBranch := len(listAcceptedUpdates(restored, restoredCount).subtract(accepted)) > 0
	// A backup that is ahead on the same branch follows a restore in format 5, which has recorded no branch.
	isComparable := restored.Id == live.Id && (hasOtherBranch || !r.isAhead)
	if isComparable {
		applied := listAppliedUpdates(restored, restoredCount)
		for _, removed := range accepted.subtract(applied) {
			if removed.Last == math.MaxUint64 {
				command.AcceptedUpdateCount = removed.After
			} else {
				command.RemovedRanges = append(command.RemovedRanges, &ledgerpb.IndexRange{After: removed.After, Last: removed.Last})
			}
		}
		if hasFormat6 {
			command.ForeignRanges = applied.subtract(accepted)
			command.RemovedForeignCount = updateSet(live.ForeignRanges).subtract(applied).countUpdates()
		}
	}
	switch editor := engine.NewEditor(r.state); {
	case !hasFormat6:
	case isComparable && !hasOtherBranch:
		command.UncountedRanges = append(slices.Clip(restored.UncountedRanges), &ledgerpb.IndexRange{After: restoredCount, Last: math.MaxUint64})
	case editor.RestartClientCounts():
		r.state, command.UncountedRanges = editor.GetState(), []*ledgerpb.IndexRange{{Last: math.MaxUint64}}
	}
}
