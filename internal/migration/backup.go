package migration

import (
	"context"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/migration/replay"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Backup converts the records of one backup. Those of the current format pass unchanged. It is safe for concurrent use.
// The records must have been decoded with their unknown fields.
type Backup struct {
	FormatVersion uint32

	mutex sync.Mutex
	// timelessBlocks are the blocked clients of a format that stored no time of a block.
	timelessBlocks []*ledgerpb.ClientEntry
	// lastUnixMilliseconds is the latest wall time in the events and histories.
	lastUnixMilliseconds        int64
	hasChangedMinReleaseClients bool
}

// ConvertEntries returns the records to import in place of entries. It holds back some of them for ListRemainingClients.
func (b *Backup) ConvertEntries(entries *ledgerpb.Import) *ledgerpb.Import {
	if b.FormatVersion == ledger.FormatVersion {
		return entries
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	old := format4pb.Transcode[format4pb.Import](entries)
	for _, event := range old.Events {
		b.lastUnixMilliseconds = max(b.lastUnixMilliseconds, event.UnixMilliseconds)
		b.hasChangedMinReleaseClients = b.hasChangedMinReleaseClients || setsMinReleaseClients(event)
	}
	for _, sample := range old.Samples {
		b.lastUnixMilliseconds = max(b.lastUnixMilliseconds, sample.UnixMilliseconds)
		replay.ConvertSample(sample, b.FormatVersion)
	}
	entries = format4pb.Transcode[ledgerpb.Import](old)
	entries.Clients = slices.DeleteFunc(entries.Clients, func(entry *ledgerpb.ClientEntry) bool {
		isTimeless := entry.Client.GetBlocked() && entry.Client.BlockChangeUnixMilliseconds == 0
		if isTimeless {
			b.timelessBlocks = append(b.timelessBlocks, entry)
		}
		return isTimeless
	})
	return entries
}

// ListRemainingClients returns the clients that ConvertEntries has held back, once it has seen every record.
// Their blocks get the time of the backup, so that an unblock after it stays in effect.
func (b *Backup) ListRemainingClients() []*ledgerpb.ClientEntry {
	for _, entry := range b.timelessBlocks {
		entry.Client.BlockChangeUnixMilliseconds = max(b.lastUnixMilliseconds, 1)
	}
	return b.timelessBlocks
}

// ConvertState converts the last record, once store has every blob of the backup. It writes new blobs to voters, with stamp.
func (b *Backup) ConvertState(ctx context.Context, state *ledgerpb.CreateTask, store *catalog.Store, stamp uint64, voters []uint64) (err error) {
	if b.FormatVersion != ledger.FormatVersion {
		old := format4pb.Transcode[format4pb.CreateTask](state)
		blobs := clusterBlobs{store: store, stamp: stamp, voters: voters}
		state.Task, state.Catalog, err = convertTask(ctx, blobs, oldTask{old.Task, old.Catalog, b.hasChangedMinReleaseClients})
	}
	return err
}
