package catalog

import (
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/registry"
)

// encodeEntry returns the digest of the entry's model, and the record of all else. Every node reads its region.
func (e *recordEncoder) encodeEntry(name string, entry *registry.Entry) (model []byte, record *ledgerpb.Entry) {
	if model = e.addVector(name, entry.Model); entry.ID.IsInitial() {
		return model, nil
	}
	coverage := entry.Coverage
	record = &ledgerpb.Entry{
		Id: encodeEntryID(entry.ID), SquaredNorm: coverage.SquaredNorm, Noisy: coverage.IsNoisy, Mass: entry.Mass, Checked: entry.IsChecked,
	}
	if coverage.Region != nil {
		record.Region = e.addCommonVector(name, coverage.Region)
	}
	return model, record
}

// decodeEntry is the inverse of encodeEntry.
func (s *Store) decodeEntry(model blobVector, record *ledgerpb.Entry) *registry.Entry {
	entry := &registry.Entry{ID: decodeEntryID(record.GetId()), Model: model, Mass: record.GetMass(), IsChecked: record.GetChecked()}
	if len(record.GetRegion()) > 0 {
		entry.Coverage = registry.Coverage{
			Region: blobVector{store: s, digest: record.Region}, SquaredNorm: record.SquaredNorm, IsNoisy: record.Noisy,
		}
	}
	return entry
}

// encodeEntries stores the group's part of the registry in record.
func (e *recordEncoder) encodeEntries(record *ledgerpb.Seed, group *engine.Group) {
	record.ServedModel, record.Head = e.encodeEntry("head", group.Head)
	for _, entry := range group.FormerEntries {
		former := &ledgerpb.FormerEntry{}
		former.Model, former.Entry = e.encodeEntry("former entry", entry)
		record.FormerEntries = append(record.FormerEntries, former)
	}
	for _, withdrawal := range group.Withdrawals {
		record.Withdrawals = append(record.Withdrawals, &ledgerpb.Withdrawal{
			After: encodeEntryID(withdrawal.After), Last: encodeEntryID(withdrawal.Last),
		})
	}
}

// decodeEntries is the inverse of encodeEntries.
func (s *Store) decodeEntries(record *ledgerpb.Seed, group *engine.Group) {
	group.Head = s.decodeEntry(blobVector{store: s, digest: record.ServedModel}, record.Head)
	for _, former := range record.FormerEntries {
		group.FormerEntries = append(group.FormerEntries, s.decodeEntry(blobVector{store: s, digest: former.Model}, former.Entry))
	}
	for _, withdrawal := range record.Withdrawals {
		group.Withdrawals = append(group.Withdrawals, registry.Withdrawal{
			After: decodeEntryID(withdrawal.After), Last: decodeEntryID(withdrawal.Last),
		})
	}
}

func encodeEntryID(id registry.ID) *ledgerpb.EntryID {
	return &ledgerpb.EntryID{Group: id.Group, Version: id.Version, Index: id.Index}
}

func decodeEntryID(record *ledgerpb.EntryID) registry.ID {
	return registry.ID{Group: record.GetGroup(), Version: record.GetVersion(), Index: record.GetIndex()}
}
