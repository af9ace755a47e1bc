package ledger

import (
	"encoding/json"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// A replacement gives a live task the groups and the settings of a backup, in one command. It needs no epoch, so it also ends a stall.
//
//   - Client records, events, the counters, task time and spent windows never go back. So a resend is not applied again.
//   - The version jumps above all that the task or the backup has used. The sealed epoch and all unpublished updates are dropped,
//     and every upload that was validated earlier is fenced.
//   - Each live group remains, or gets a successor.
//   - The catalog omits every erased client: the retention record lists those that are erased while its proposer works.
const (
	// replacementStampGap exceeds the stamps that epochs use while a replacement stores its blobs, so none of them settles its stamp.
	replacementStampGap = 1 << 32
	// maxReplacementErasures bounds Retention.ErasedClients, which is part of the Control record.
	maxReplacementErasures = 8192
	// maxFirstIndexCount bounds Client.FirstIndexes, which each replacement can extend by one.
	maxFirstIndexCount = 8
)

// FindReplacement returns the retention record of the replacement in progress, or nil.
func (v *View) FindReplacement() *ledgerpb.Retention { return findReplacement(v.Control) }

func findReplacement(control *ledgerpb.Control) *ledgerpb.Retention {
	if index := slices.IndexFunc(control.Retentions, (*ledgerpb.Retention).GetReplacement); index >= 0 {
		return control.Retentions[index]
	}
	return nil
}

// ExpandEvent returns event and its parts.
func ExpandEvent(event *ledgerpb.Event) []*ledgerpb.Event {
	return append([]*ledgerpb.Event{event}, event.Parts...)
}

// settleReplacementStamp turns the blobs of a replacement into garbage, unless the catalog has them. It restarts the sealed epoch.
func settleReplacementStamp(control *ledgerpb.Control) {
	if control.StampOffset += replacementStampGap; control.Sealed != nil {
		control.Sealed.RestartCount++
	}
}

func (l *Ledger) checkReplacement(replace *ledgerpb.ReplaceTask) error {
	retention, live := l.view.FindReplacement(), l.view.Catalog
	switch {
	case retention == nil || retention.Id != replace.RetentionId:
		return errCreationAborted
	case len(retention.ErasedClients) != int(replace.ErasureCount) || replace.Catalog.EventCount != live.EventCount:
		return newRejection("an event or an erasure has followed the preparation of the restore")
	case replace.Catalog.Version <= l.view.GetOpenEpoch():
		return newRejection("version %d does not follow epoch %d", replace.Catalog.Version, l.view.GetOpenEpoch())
	}
	groups, err := l.replayEvents(&ledgerpb.Publish{Events: replace.Event.Parts, NextSeedId: replace.Catalog.NextSeedId})
	if err != nil {
		return err
	}
	for _, seed := range replace.Catalog.Seeds {
		if _, isGroup := groups[seed.Id]; isGroup == seed.Spare || seed.Spare && seed.Id < live.NextSeedId {
			return newRejection("seed %d does not follow from the event", seed.Id)
		}
		delete(groups, seed.Id)
	}
	if len(groups) > 0 {
		return newRejection("%d groups are missing without a successor", len(groups))
	}
	return l.checkGeneration(replace.Generation)
}

func (l *Ledger) replaceTask(store kv.Store, replace *ledgerpb.ReplaceTask) error {
	if err := l.checkReplacement(replace); err != nil {
		return err
	}
	if err := l.mergeClients(store, replace.Clients); err != nil {
		return err
	}
	previous, catalog := l.GetView(), replace.Catalog
	catalog.SettingsVersion, catalog.TaskTimeMilliseconds = catalog.Version, max(catalog.TaskTimeMilliseconds, previous.GetSealedTaskTime())
	for _, seed := range catalog.Seeds {
		seed.AppliedUpdateCount = seed.BufferedUpdateCount + seed.ReleasedUpdateCount + seed.RemovedUpdateCount
		seed.ReleaseCount = previous.FindSeed(seed.Id).GetReleaseCount()
		if slices.ContainsFunc(replace.Samples, func(sample *ledgerpb.GroupSample) bool { return sample.Group == seed.Id }) {
			seed.ReleaseCount++
		}
	}
	// The backup lacks what it had removed itself, and all later updates.
	acceptedCount := previous.Counters.Accepted
	ranges := slices.DeleteFunc(replace.RemovedRanges, func(removed *ledgerpb.IndexRange) bool { return removed.Last > acceptedCount })
	if replace.AcceptedUpdateCount < acceptedCount {
		ranges = append(ranges, &ledgerpb.IndexRange{After: replace.AcceptedUpdateCount, Last: acceptedCount})
	}
	// json.Marshal sorts the keys of a map, and cannot fail for integers.
	replace.Event.Evidence, _ = json.Marshal(struct {
		BackupVersion      uint64            `json:"backup_version"`
		FirstOmittedEpochs map[uint64]uint64 `json:"first_omitted_epochs,omitempty"`
		ReplacedVersion    uint64            `json:"replaced_version"`
		RemovedUpdateCount uint64            `json:"removed_update_count"`
	}{
		replace.BackupVersion, replace.FirstOmittedEpochs, previous.Catalog.Version,
		previous.countRemovedUpdates(catalog, ranges, replace.RemovedForeignCount) + replace.DroppedUpdateCount,
	})
	l.dropUnpublishedRecords(store)
	l.updateControl(store, func(control *ledgerpb.Control) {
		control.Sealed, control.SealRequest, control.PendingOperations, control.DeferredOperations = nil, nil, nil, nil
		control.FirstHeldEpoch, control.MinValidatedVersion = 0, catalog.Version
		control.Task.ReplacedVersion, control.Task.RemovedRanges = catalog.Version, ranges
		if previous.HasFormat6() {
			control.Task.ContinuedSeries, control.Task.UncountedRanges = replace.ContinuedSeries, replace.UncountedRanges
			control.Task.ForeignRanges = replace.ForeignRanges
			for _, uncounted := range control.Task.UncountedRanges {
				uncounted.Last = min(uncounted.Last, acceptedCount)
			}
		}
		settleReplacementStamp(control)
		// A backup that awaits its catalog would lack the dropped updates. Its node starts again.
		control.Retentions = slices.DeleteFunc(control.Retentions, func(retention *ledgerpb.Retention) bool {
			return retention.Replacement || retention.Epoch != 0 && IsAwaitingCatalog(retention)
		})
		if windows := control.Task.Windows; windows != nil {
			windows.OffsetMilliseconds = max(catalog.TaskTimeMilliseconds+windows.OffsetMilliseconds,
				replace.SpentMilliseconds) - catalog.TaskTimeMilliseconds
			// The backup's open sums can have an update of any client.
			windows.RestoredWindow = DecodeSchedule(windows).GetWindow(catalog.TaskTimeMilliseconds)
		}
	})
	l.installCatalog(store, catalog, []*ledgerpb.Event{replace.Event})
	l.retainCatalog(store, previous.Catalog)
	l.recordHistory(store, previous, replace.Samples)
	return nil
}

// dropUnpublishedRecords deletes the updates and the reports of the unpublished epochs, and rejects their operations.
func (l *Ledger) dropUnpublishedRecords(store kv.Store) {
	for _, operation := range l.view.ListQueuedOperations() {
		outcome := &ledgerpb.Outcome{
			OperationId: operation.Id, Rejection: "a restore has replaced the task's groups and settings meanwhile",
		}
		writeRecord(store, buildOutcomeKey(operation.Id), outcome)
	}
	for _, prefix := range []byte{updateBatchPrefix, reportPrefix} {
		store.DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	l.view.Counters.Discarded += l.view.CountUnpublishedUpdates()
	l.view.SealedUpdates, l.view.UnsealedBatches, l.view.SealedReports, l.sealedKeys, l.openKeys = nil, nil, nil, nil, nil
}

// listFirstIndexes returns Client.FirstIndexes of a client with an update. Index 1 stands for one from before format 6.
func listFirstIndexes(client *ledgerpb.Client) []uint64 {
	if len(client.FirstIndexes) == 0 && client.Index != 0 {
		return []uint64{1}
	}
	return client.FirstIndexes
}

// isClientUncounted reports whether replacements have removed every update that has added client to the groups' counts.
// A later replacement can bring an earlier one of those back. Format 5 has no such range.
func (v *View) isClientUncounted(client *ledgerpb.Client) bool {
	for _, index := range listFirstIndexes(client) {
		hasIndex := func(removed *ledgerpb.IndexRange) bool { return removed.After < index && index <= removed.Last }
		if !slices.ContainsFunc(v.Control.Task.UncountedRanges, hasIndex) {
			return false
		}
	}
	return true
}

// countRemovedUpdates returns the number of updates that v has and catalog lacks. ranges are the next Task.RemovedRanges.
func (v *View) countRemovedUpdates(catalog *ledgerpb.Catalog, ranges []*ledgerpb.IndexRange, foreignCount uint64) uint64 {
	count := foreignCount
	for _, added := range ranges {
		count += added.Last - added.After
		for _, earlier := range v.Control.Task.RemovedRanges {
			last := min(added.Last, earlier.Last)
			count -= last - min(last, max(added.After, earlier.After))
		}
	}
	countApplied := func(catalog *ledgerpb.Catalog) (count uint64) {
		for _, seed := range catalog.Seeds {
			count += seed.AppliedUpdateCount
		}
		return count
	}
	// The updates that a backup of another task has brought are in no range.
	presentCount := countApplied(v.Catalog) + v.CountUnpublishedUpdates()
	return max(min(count, presentCount), presentCount-min(presentCount, countApplied(catalog)))
}

// MergeClient gives live what it lacks of the backup's record restored: a higher sequence number, or a block that it has no record of.
// From format 6 on, that includes a block that follows its last unblock.
func (v *View) MergeClient(live, restored *ledgerpb.Client) (isChanged bool) {
	if restored.Sequence > live.Sequence {
		// The declared digest is that of the earlier body, whose query must not get a receipt for this sequence number.
		live.Sequence, live.BodyDigest, live.DeclaredDigest, isChanged = restored.Sequence, restored.BodyDigest, 0, true
	}
	liveTime := live.BlockChangeUnixMilliseconds
	isLater := v.HasFormat6() && liveTime != 0 && restored.BlockChangeUnixMilliseconds > liveTime
	if restored.Blocked && !live.Blocked && (isLater || liveTime == 0 && live.UnblockCount == 0) {
		live.Blocked, live.BlockChangeUnixMilliseconds, isChanged = true, restored.BlockChangeUnixMilliseconds, true
	}
	return isChanged
}

func (l *Ledger) mergeClients(store kv.Store, entries []*ledgerpb.ClientEntry) error {
	for _, entry := range entries {
		client, err := l.view.ReadClient(store, entry.Key)
		if err != nil {
			return err
		}
		if l.view.MergeClient(client, entry.Client) {
			writeClient(store, l.view.getNamespace(), entry.Key, client)
		}
	}
	l.invalidateObservations()
	return nil
}
