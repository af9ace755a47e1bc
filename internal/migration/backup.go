package migration

import (
	"context"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Backup converts the records of one backup. Those from ledger.BaseFormatVersion on pass unchanged. It is safe for concurrent use.
// The records must have been decoded with their unknown fields.
type Backup struct {
	FormatVersion uint32

	mutex sync.Mutex
	old   oldTask
	// deferred holds the records whose conversion depends on later ones: the samples, and the blocks without a time.
	deferred ledgerpb.Import
	// lastUnixMilliseconds is the latest wall time in the events and histories.
	lastUnixMilliseconds int64
}

// ConvertEntries returns the records to import in place of entries. ConvertState returns those that it defers.
func (b *Backup) ConvertEntries(entries *ledgerpb.Import) *ledgerpb.Import {
	if b.FormatVersion >= ledger.BaseFormatVersion {
		return entries
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	old := format4pb.Transcode[format4pb.Import](entries)
	for _, event := range old.Events {
		b.lastUnixMilliseconds = max(b.lastUnixMilliseconds, event.UnixMilliseconds)
		b.old.hasChangedMinReleaseClients = b.old.hasChangedMinReleaseClients || setsMinReleaseClients(event)
	}
	for _, event := range entries.Events {
		b.old.addSplit(event)
	}
	for _, sample := range old.Samples {
		b.lastUnixMilliseconds = max(b.lastUnixMilliseconds, sample.UnixMilliseconds)
	}
	for _, entry := range old.Clients {
		b.old.hasErasedClient = b.old.hasErasedClient || wasErased(entry.Client)
	}
	entries = format4pb.Transcode[ledgerpb.Import](old)
	b.deferred.Samples, entries.Samples = append(b.deferred.Samples, entries.Samples...), nil
	entries.Clients = slices.DeleteFunc(entries.Clients, func(entry *ledgerpb.ClientEntry) bool {
		lacksTime := entry.Client.GetBlocked() && entry.Client.BlockChangeUnixMilliseconds == 0
		if lacksTime {
			b.deferred.Clients = append(b.deferred.Clients, entry)
		}
		return lacksTime
	})
	return entries
}

// ConvertState converts the last record in place, once store has every blob of the backup. It writes new blobs to voters, with stamp.
// It returns the records that remain to be imported.
func (b *Backup) ConvertState(
	ctx context.Context, state *ledgerpb.CreateTask, store *catalog.Store, stamp uint64, voters []uint64,
) (_ *ledgerpb.Import, err error) {
	if b.FormatVersion >= ledger.BaseFormatVersion {
		return &b.deferred, nil
	}
	old := format4pb.Transcode[format4pb.CreateTask](state)
	b.old.formatVersion, b.old.record, b.old.catalog = b.FormatVersion, old.Task, old.Catalog
	// With the time of the backup, an unblock after it stays in effect.
	for _, entry := range b.deferred.Clients {
		entry.Client.BlockChangeUnixMilliseconds = max(b.lastUnixMilliseconds, 1)
	}
	if b.old.getMaxPersonalSampleVersion() == 0 {
		for _, sample := range b.deferred.Samples {
			ledger.ClearLosses(sample)
		}
	}
	state.Task, state.Catalog, err = convertTask(ctx, clusterBlobs{store: store, stamp: stamp, voters: voters}, b.old)
	return &b.deferred, err
}
