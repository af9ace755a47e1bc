package capacity

import (
	"sync/atomic"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	// baseReserveBytes is what a node can write apart from new records before it frees any: two write-ahead logs and
	// a table of the ledger, a copy of the stored samples, and the compaction of a segment.
	baseReserveBytes = 192 << 20
	// A compaction or a snapshot of the ledger writes a second copy of the client table.
	clientRecordBytes = 100
)

// Reserve is the free space that each store leaves on the disk. The zero value is valid, and a Monitor keeps it current.
type Reserve struct {
	clientTableBytes, blobBytes atomic.Int64
}

// GetLedgerBytes returns what blobs leave free.
func (r *Reserve) GetLedgerBytes() int64 { return baseReserveBytes + r.clientTableBytes.Load() }

// GetPublicationBytes returns what payloads leave free. It counts every blob as a whole copy, which it is once enough nodes are down.
func (r *Reserve) GetPublicationBytes() int64 {
	return r.GetLedgerBytes() + r.blobBytes.Load()
}

// update reserves the blobs of the two epochs that can hold acknowledged updates. The second may use the space of the first one's payloads.
// state is nil until the node has decoded a catalog.
func (r *Reserve) update(view *ledger.View, state *catalog.State, payloadBytes int64) {
	r.clientTableBytes.Store(int64(view.Counters.Clients) * clientRecordBytes)
	if state == nil {
		return
	}
	if view.Control.Sealed != nil {
		payloadBytes = payloadBytes * int64(len(view.SealedUpdates)) / int64(max(1, countUnpublishedUpdates(view)))
	}
	epochBytes := int64(state.BoundEpochBytes(targetEpochDuration.Seconds()))
	r.blobBytes.Store(epochBytes + max(0, epochBytes-payloadBytes))
}

func countUnpublishedUpdates(view *ledger.View) uint64 {
	return view.Counters.Accepted - view.Counters.Applied - view.Counters.Discarded
}
