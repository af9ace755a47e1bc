package ledger

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// HashUpdate returns the update's term in the checksum of a Tally.
func HashUpdate(attempt, bodyDigest []byte) uint64 {
	return xxh3.HashSeed(bodyDigest, xxh3.Hash(attempt))
}

func (l *Ledger) publishEpoch(store kv.Store, publish *ledgerpb.Publish) error {
	if err := l.checkPublish(publish); err != nil {
		return err
	}
	if err := l.assignUpdateCounts(publish); err != nil {
		return err
	}
	if err := deleteParts(store); err != nil {
		return err
	}
	catalog := &ledgerpb.Catalog{
		Version:              publish.Epoch,
		Seeds:                publish.Seeds,
		NextSeedId:           publish.NextSeedId,
		Settings:             l.view.Catalog.Settings,
		SettingsVersion:      l.view.Catalog.SettingsVersion,
		EventCount:           l.view.Catalog.EventCount,
		TaskTimeMilliseconds: l.view.GetSealedTaskTime(),
	}
	if len(publish.Settings) > 0 {
		catalog.Settings, catalog.SettingsVersion = publish.Settings, publish.Epoch
	}
	discardedCount := l.view.Counters.Discarded
	for _, tally := range publish.Tallies {
		l.view.Counters.Applied += tally.AppliedCount
		l.view.Counters.Discarded += tally.DiscardedCount
	}
	counters := &l.view.Counters
	counters.Activity.AdvanceTime(catalog.TaskTimeMilliseconds, counters.Accepted, counters.Clients)
	previous := l.GetView()
	l.assignReleaseCounts(publish)
	l.installCatalog(store, catalog, publish.Events)
	l.retainCatalog(store, previous.Catalog)
	l.recordHistory(store, previous, publish.Samples)
	for _, outcome := range publish.Outcomes {
		writeRecord(store, buildOutcomeKey(outcome.OperationId), outcome)
	}
	for _, key := range l.sealedKeys {
		store.Delete(key)
	}
	l.view.SealedUpdates, l.sealedKeys = nil, nil
	l.deleteSealedReports(store)
	l.updateControl(store, func(control *ledgerpb.Control) {
		control.Sealed, control.FirstHeldEpoch = nil, l.view.findFirstHeldEpoch()
		// The held updates can have lost their payloads too, so they follow in as few epochs as possible.
		if counters.Discarded > discardedCount {
			control.FlushedEpoch = max(control.FlushedEpoch, publish.Epoch)
		}
		control.PendingOperations = slices.Concat(removeDecidedOperations(control.PendingOperations, publish.Outcomes),
			control.DeferredOperations)
		control.DeferredOperations, control.MinValidatedVersion = nil, previous.GetMinValidatedVersion()
		if len(publish.Settings) > 0 {
			control.MinValidatedVersion = publish.Epoch
		}
		control.PendingErasures = control.PendingErasures[len(previous.ListSealedErasures()):]
	})
	return nil
}

// installCatalog numbers and stores the events, and stores the catalog and the counters.
func (l *Ledger) installCatalog(store kv.Store, catalog *ledgerpb.Catalog, events []*ledgerpb.Event) {
	for _, event := range events {
		catalog.EventCount++
		for _, part := range ExpandEvent(event) {
			part.Sequence, part.Version, part.TaskTimeMilliseconds = catalog.EventCount, catalog.Version, catalog.TaskTimeMilliseconds
		}
		writeEvent(store, l.view.getNamespace(), event)
	}
	l.view.Catalog, l.view.lineage = catalog, l.view.addEvents(events)
	l.view.assignHeldCounts()
	writeRecord(store, catalogKey, catalog)
	writeRecord(store, countersKey, l.view.Counters.Encode())
}

func (l *Ledger) checkPublish(publish *ledgerpb.Publish) error {
	control := l.view.Control
	if control.Sealed == nil || publish.Epoch != control.Sealed.Epoch {
		return newRejection("epoch %d cannot be published at version %d", publish.Epoch, l.view.Catalog.Version)
	}
	if err := l.checkGeneration(publish.Generation); err != nil {
		return err
	}
	if publish.RestartCount != control.Sealed.RestartCount {
		return newRejection("epoch %d has %d restarts, not %d", publish.Epoch, control.Sealed.RestartCount, publish.RestartCount)
	}
	if len(removeDecidedOperations(control.PendingOperations, publish.Outcomes))+len(publish.Outcomes) != len(control.PendingOperations) {
		return newRejection("the %d outcomes do not match pending operations in their order", len(publish.Outcomes))
	}
	return l.checkTallies(publish.Tallies)
}

// removeDecidedOperations returns the operations without one of outcomes, which are in the same order. A discard passes earlier operations.
func removeDecidedOperations(operations []*ledgerpb.Operation, outcomes []*ledgerpb.Outcome) (remaining []*ledgerpb.Operation) {
	for _, operation := range operations {
		if len(outcomes) > 0 && bytes.Equal(outcomes[0].OperationId, operation.Id) {
			outcomes = outcomes[1:]
		} else {
			remaining = append(remaining, operation)
		}
	}
	return remaining
}

// checkTallies verifies that every sealed update was summed exactly once, into its group's successor.
func (l *Ledger) checkTallies(tallies []*ledgerpb.Tally) error {
	type total struct{ count, checksum uint64 }
	expected := map[uint64]total{}
	for _, update := range l.view.SealedUpdates {
		group := l.view.ResolveGroup(update.Group).Id
		sum := expected[group]
		expected[group] = total{sum.count + 1, sum.checksum + HashUpdate(update.Attempt, update.BodyDigest)}
	}
	for _, tally := range tallies {
		actual := total{tally.AppliedCount + tally.DiscardedCount, tally.Checksum}
		if sum, found := expected[tally.Group]; !found || actual != sum {
			return newRejection("group %d has tally %v, expected %v", tally.Group, actual, sum)
		}
		if tally.DiscardedCount > 0 && !l.view.IsDiscardAllowed() {
			return newRejection("group %d discards %d updates without an operation", tally.Group, tally.DiscardedCount)
		}
		delete(expected, tally.Group)
	}
	if len(expected) > 0 {
		return newRejection("%d groups with sealed updates have no tally", len(expected))
	}
	return nil
}
