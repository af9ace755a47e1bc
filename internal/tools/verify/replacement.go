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
	// The backup has the groups of BackupVersion, but not those updates of a receipt's group from its epoch in FirstOmittedEpochs on.
	BackupVersion      uint64            `json:"backup_version"`
	FirstOmittedEpochs map[uint64]uint64 `json:"first_omitted_epochs"`
	RemovedUpdateCount int               `json:"removed_update_count"`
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

// splitGenerations returns the loads between the replacements. A check must have an observation if it applies to one of them.
// Their sum proves nothing, since each replacement can remove the earlier updates before any is released.
func (h *History) splitGenerations() []*History {
	list := h.listReplacements()
	if len(list) == 0 {
		return []*History{h}
	}
	generations := make([]*History, len(list)+1)
	for number := range generations {
		isOutside := func(version uint64) bool { return list.getGeneration(version) != number }
		part := *h
		part.Updates = slices.DeleteFunc(h.listAcknowledged(), func(update *Update) bool {
			return isOutside(update.BaseVersion) || isOutside(update.Receipts[0].Epoch)
		})
		part.WindowReads = slices.DeleteFunc(slices.Clone(h.WindowReads), func(read WindowRead) bool { return isOutside(read.Version) })
		if len(part.WindowReads) > 0 {
			firstWindow := part.WindowReads[0].Window
			for index := range part.WindowReads {
				part.WindowReads[index].Window -= min(part.WindowReads[index].Window, firstWindow)
			}
		}
		part.LossReports = map[uint64][]groupEpoch{}
		for digest, reports := range h.LossReports {
			part.LossReports[digest] = slices.DeleteFunc(slices.Clone(reports), func(report groupEpoch) bool {
				return isOutside(report.epoch)
			})
		}
		generations[number] = &part
	}
	return generations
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
	if receipt.Epoch >= cmp.Or(last.FirstOmittedEpochs[receipt.Group], last.BackupVersion+1) || last.BackupVersion >= last.version {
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
			result.addViolation("the restore at version %d counts %d removed updates, expected %d",
				r.version, r.RemovedUpdateCount, expectedCount)
		}
	}
}
