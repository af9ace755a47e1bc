package verify

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/acfl/acfl/api"
)

// replacement is a restore over the live task. The load requests none, but an operator may restore a backup of the run.
type replacement struct {
	version uint64
	// The backup has the groups of BackupVersion, with the updates of the epochs up to BackupEpoch.
	BackupVersion      uint64 `json:"backup_version"`
	BackupEpoch        uint64 `json:"backup_epoch"`
	RemovedUpdateCount int    `json:"removed_update_count"`
	// newIDs has the groups of the backup that had ended, and so returned under another ID.
	newIDs map[uint64]uint64
}

// replacements are in order of version.
type replacements []replacement

func (h *History) listReplacements() (list replacements) {
	for _, event := range h.Events {
		if event.Type != api.EventRestore {
			continue
		}
		// Evidence that does not decode makes every earlier update count as removed, which the checks then report.
		r := replacement{version: event.Version, newIDs: map[uint64]uint64{}}
		_ = json.Unmarshal(event.Evidence, &r)
		for _, part := range event.Parts {
			var evidence struct {
				RestoredGroup uint64 `json:"restored_group"`
			}
			if json.Unmarshal(part.Evidence, &evidence) == nil {
				r.newIDs[evidence.RestoredGroup] = part.Child
			}
		}
		list = append(list, r)
	}
	return list
}

// getGeneration returns the number of replacements up to version.
func (list replacements) getGeneration(version uint64) int {
	index, _ := slices.BinarySearchFunc(list, version+1, func(r replacement, version uint64) int { return cmp.Compare(r.version, version) })
	return index
}

// selectLastGeneration returns the load since the last replacement. Only that decides whether a check must have an observation,
// since a replacement can remove the earlier updates before any is released.
func (h *History) selectLastGeneration() *History {
	list := h.listReplacements()
	if len(list) == 0 {
		return h
	}
	last, version := *h, list[len(list)-1].version
	last.Updates = slices.DeleteFunc(h.listAcknowledged(), func(update *Update) bool { return update.BaseVersion < version })
	last.WindowReads = slices.DeleteFunc(slices.Clone(h.WindowReads), func(read WindowRead) bool { return read.Version < version })
	if len(last.WindowReads) > 0 {
		firstWindow := last.WindowReads[0].Window
		for index := range last.WindowReads {
			last.WindowReads[index].Window -= min(last.WindowReads[index].Window, firstWindow)
		}
	}
	last.LossReports = map[uint64][]groupEpoch{}
	for digest, reports := range h.LossReports {
		last.LossReports[digest] = slices.DeleteFunc(slices.Clone(reports), func(report groupEpoch) bool { return report.epoch < version })
	}
	return &last
}

// expandEvent returns event and its parts.
func expandEvent(event api.Event) []api.Event { return append([]api.Event{event}, event.Parts...) }

// locateUpdate returns the live group that has the update of receipt at version, or 0 if a replacement has removed it.
func (l lineage) locateUpdate(receipt api.Receipt, version uint64) uint64 {
	generation := l.getGeneration(version)
	if generation <= l.getGeneration(receipt.Epoch) {
		return l.resolveGroup(receipt.Group, version)
	}
	last := l.replacements[generation-1]
	if receipt.Epoch > last.BackupEpoch || last.BackupVersion >= last.version {
		return 0
	}
	group := l.locateUpdate(receipt, last.BackupVersion)
	return l.resolveGroup(cmp.Or(last.newIDs[group], group), version)
}

// checkRemovedCounts compares the count in the event of each replacement with the acknowledged updates that it removed.
func checkRemovedCounts(history *History, result *CheckResult) {
	groups, unknownCount := history.buildLineage(), history.countUnresolved()
	for _, r := range groups.replacements {
		expectedCount := 0
		for _, update := range history.listAcknowledged() {
			receipt := update.Receipts[0]
			if receipt.Epoch < r.version && groups.locateUpdate(receipt, r.version-1) != 0 && groups.locateUpdate(receipt, r.version) == 0 {
				expectedCount++
			}
		}
		if result.ObservationCount++; r.RemovedUpdateCount < expectedCount || r.RemovedUpdateCount > expectedCount+unknownCount {
			result.addViolation("the restore at version %d counts %d removed updates, expected %d", r.version, r.RemovedUpdateCount, expectedCount)
		}
	}
}
