package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// A group's step writes whole models, however few updates it has. So a Seal can hold groups: their updates stay
// accepted and unpublished, and their payloads live, until a later Seal takes all of them at once.
// The leader chooses the groups (epoch/schedule.go). The rules that correctness depends on are here:
//
//   - An erasure's epoch applies every earlier update of its client. The erasure waits for that, or in format 5 overrides the Seal.
//   - A private task holds no update beyond the end of its window, an exclusive operation or a backup.

// CountUnpublishedUpdates returns the number of accepted updates that are neither applied nor discarded.
func (v *View) CountUnpublishedUpdates() uint64 {
	return v.Counters.Accepted - v.Counters.Applied - v.Counters.Discarded
}

// CountUnsealedUpdates returns the number of updates in UnsealedBatches.
func (v *View) CountUnsealedUpdates() uint64 {
	return v.CountUnpublishedUpdates() - uint64(len(v.SealedUpdates))
}

// CountHeldUpdates returns the number of updates that the last Seal has held.
func (v *View) CountHeldUpdates() (count int) {
	for _, batch := range v.UnsealedBatches {
		if batch.Epoch < v.GetOpenEpoch() {
			count += len(batch.Updates)
		}
	}
	return count
}

// GetAppliedEpoch returns the last epoch up to which every accepted update is published.
func (v *View) GetAppliedEpoch() uint64 {
	if v.Control.FirstHeldEpoch != 0 {
		return v.Control.FirstHeldEpoch - 1
	}
	return v.Catalog.Version
}

// GetFlushedEpoch returns the epoch up to which the next Seal should hold no update.
func (v *View) GetFlushedEpoch() uint64 {
	if len(v.Control.PendingAdvances) > 0 || slices.ContainsFunc(v.Control.Retentions, isAwaitingSeal) {
		return v.GetOpenEpoch()
	}
	return v.Control.FlushedEpoch
}

// CountFlushedUpdates returns about the number of unpublished updates that a flush waits for.
func (v *View) CountFlushedUpdates() (count int) {
	if v.GetAppliedEpoch() >= v.Control.FlushedEpoch {
		return 0
	}
	for _, batch := range v.UnsealedBatches {
		if batch.Epoch <= v.Control.FlushedEpoch {
			count += len(batch.Updates)
		}
	}
	// A step also takes the later updates of its group. A sealed update has only its stamp, which is at most its epoch.
	for _, update := range v.SealedUpdates {
		if update.Stamp <= v.Control.FlushedEpoch {
			count++
		}
	}
	return count
}

// isFlushOverdue reports whether a flush still waits although its epoch is published.
func (v *View) isFlushOverdue() bool {
	return v.Control.FirstHeldEpoch != 0 && v.Control.FirstHeldEpoch <= v.Control.FlushedEpoch
}

// ListErasedClients returns the set of the keys of the pending erasures.
func (v *View) ListErasedClients() map[string]bool {
	isErased := map[string]bool{}
	for _, erasure := range v.Control.PendingErasures {
		isErased[string(erasure.Client)] = true
	}
	return isErased
}

// IsHeld reports whether the sealed epoch leaves out all updates of the live group.
func (v *View) IsHeld(group uint64) bool {
	_, isHeld := slices.BinarySearch(v.Control.Sealed.GetHeldGroups(), group)
	return isHeld
}

// VisitUnsealedUpdates calls visit for each update of UnsealedBatches, with its batch and its live group.
func (v *View) VisitUnsealedUpdates(visit func(batch *ledgerpb.UpdateBatch, update *ledgerpb.Update, group uint64)) {
	var acceptedGroup, liveGroup uint64
	for _, batch := range v.UnsealedBatches {
		for _, update := range batch.Updates {
			if update.Group != acceptedGroup {
				acceptedGroup, liveGroup = update.Group, v.ResolveGroup(update.Group).Id
			}
			visit(batch, update, liveGroup)
		}
	}
}

// selectHeldGroups returns those of seal.HeldGroups that have updates and may be held. v precedes seal.
func (v *View) selectHeldGroups(seal *ledgerpb.Seal) []uint64 {
	if len(seal.HeldGroups) == 0 || v.IsPrivate() && !v.canPrivateTaskHold(seal) {
		return nil
	}
	isErased, canHold := v.ListErasedClients(), map[uint64]bool{}
	v.VisitUnsealedUpdates(func(_ *ledgerpb.UpdateBatch, update *ledgerpb.Update, group uint64) {
		if previous, isKnown := canHold[group]; previous || !isKnown {
			canHold[group] = v.HasFormat6() || !isErased[string(update.Client)]
		}
	})
	return slices.DeleteFunc(slices.Sorted(slices.Values(seal.HeldGroups)), func(group uint64) bool { return !canHold[group] })
}

func (v *View) canPrivateTaskHold(seal *ledgerpb.Seal) bool {
	control := v.Control
	return DecodeSchedule(control.Task.Windows).GetWindow(v.Catalog.TaskTimeMilliseconds+seal.ElapsedMilliseconds) == v.GetOpenWindow() &&
		!slices.ContainsFunc(control.PendingOperations, (*ledgerpb.Operation).GetExclusive) && !v.hasPendingBackup()
}

// hasUnsealedUpdate reports whether an update of an epoch up to lastEpoch is unsealed.
func (v *View) hasUnsealedUpdate(lastEpoch uint64) bool {
	return len(v.UnsealedBatches) > 0 && v.UnsealedBatches[0].Epoch <= lastEpoch
}

// assignHeldCounts completes the seeds of a catalog that no other view has yet.
func (v *View) assignHeldCounts() {
	for _, seed := range v.Catalog.Seeds {
		seed.HeldUpdateCount, seed.FirstHeldEpoch = 0, 0
	}
	for _, batch := range v.UnsealedBatches {
		if batch.Epoch <= v.Catalog.Version {
			seed := v.ResolveGroup(batch.Updates[0].Group)
			seed.HeldUpdateCount, seed.FirstHeldEpoch = seed.HeldUpdateCount+uint64(len(batch.Updates)), cmp.Or(seed.FirstHeldEpoch, batch.Epoch)
		}
	}
}

// findFirstHeldEpoch returns Control.FirstHeldEpoch for the catalog that was just installed.
func (v *View) findFirstHeldEpoch() uint64 {
	if !v.hasUnsealedUpdate(v.Catalog.Version) {
		return 0
	}
	return v.UnsealedBatches[0].Epoch
}

// buildBatchKey returns the key of a batch that ends with the last accepted update.
func (l *Ledger) buildBatchKey() []byte {
	return append([]byte{updateBatchPrefix}, encodeUint64(l.view.Counters.Accepted)...)
}

// addBatch caches a stored batch, whose key follows those of all earlier calls. A batch is sealed or held as a whole.
func (l *Ledger) addBatch(key []byte, batch *ledgerpb.UpdateBatch) {
	view, seal := &l.view, l.view.Control.Sealed
	if batch.Epoch > seal.GetEpoch() || view.IsHeld(view.ResolveGroup(batch.Updates[0].Group).GetId()) {
		view.UnsealedBatches, l.openKeys = append(view.UnsealedBatches, batch), append(l.openKeys, key)
	} else {
		view.SealedUpdates, l.sealedKeys = append(view.SealedUpdates, batch.Updates...), append(l.sealedKeys, key)
	}
}

// sealBatches carries out Control.Sealed. If that holds any, it stores the updates of its own epoch again in a batch
// for each group. So an update is rewritten once at most, for however many epochs it is held.
func (l *Ledger) sealBatches(store kv.Store) {
	seal, batches, keys := l.view.Control.Sealed, l.view.UnsealedBatches, l.openKeys
	l.view.UnsealedBatches, l.openKeys = nil, nil
	divided := map[uint64]*ledgerpb.UpdateBatch{}
	for index, batch := range batches {
		if batch.Epoch != seal.Epoch || len(seal.HeldGroups) == 0 {
			l.addBatch(keys[index], batch)
			continue
		}
		store.Delete(keys[index])
		for _, update := range batch.Updates {
			group := l.view.ResolveGroup(update.Group).Id
			if divided[group] == nil {
				divided[group] = &ledgerpb.UpdateBatch{Epoch: batch.Epoch, TaskTimeMilliseconds: batch.TaskTimeMilliseconds}
			}
			divided[group].Updates = append(divided[group].Updates, update)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(divided)) {
		key := append(l.buildBatchKey(), encodeUint64(group)...)
		writeRecord(store, key, divided[group])
		l.addBatch(key, divided[group])
	}
}
