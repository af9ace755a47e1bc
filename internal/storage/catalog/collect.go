package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/payload"
)

// collectionInterval bounds the time between two collections, since a write can arrive after its stamp is settled.
const collectionInterval = 5 * time.Second

// GetPayloadKey returns the key under which the body of update is stored.
func GetPayloadKey(update *ledgerpb.Update) payload.Key {
	return payload.Key{Stamp: update.Stamp, Attempt: [16]byte(update.Attempt)}
}

// LiveSet is what one view of the ledger, of any node and however outdated, does not allow to be collected.
type LiveSet struct {
	// Version is the last published epoch, which fences the payloads.
	Version uint64
	// HeldPayloads are live although Version fences them.
	HeldPayloads []payload.Key
	// A chunk is live if its stamp exceeds SettledStamp, or it is among Digests.
	SettledStamp uint64
	Digests      []blob.Digest
}

// ComputeLiveSet keeps the whole catalogs of the current version and of the backups, and of the others what clients can download.
func ComputeLiveSet(view *ledger.View) LiveSet {
	live := LiveSet{Version: view.Catalog.Version, SettledStamp: view.GetSettledStamp()}
	for _, retained := range append(slices.Clip(view.FormerCatalogs), view.Catalog) {
		digests := listDigests(&ledger.View{Control: view.Control, Catalog: retained})
		live.Digests = append(append(live.Digests, digests.common...), digests.downloadable...)
		if retained == view.Catalog || view.IsInBackup(retained.Version) {
			live.Digests = append(live.Digests, digests.internal...)
		}
	}
	live.HeldPayloads = listHeldPayloads(view)
	return live
}

// listHeldPayloads returns the keys of the unpublished updates whose stamp the version of view fences.
func listHeldPayloads(view *ledger.View) (keys []payload.Key) {
	addKeys := func(updates []*ledgerpb.Update) {
		for _, update := range updates {
			if update.Stamp+ledger.StampWindow <= view.Catalog.Version {
				keys = append(keys, GetPayloadKey(update))
			}
		}
	}
	addKeys(view.SealedUpdates)
	for _, batch := range view.UnsealedBatches {
		addKeys(batch.Updates)
	}
	return keys
}

// CollectGarbage deletes the payloads and blobs that are not in live. It does no I/O, so no slow disk or peer delays it.
func (s *Store) CollectGarbage(live LiveSet) {
	if live.Version > ledger.StampWindow {
		s.payloads.Collect(live.Version-ledger.StampWindow, live.HeldPayloads...)
	}
	// The view of a replica that has applied nothing settles no stamp.
	if live.SettledStamp > 0 {
		s.blobs.Collect(live.SettledStamp, live.Digests)
	}
}

// collectByLedger follows this node's ledger until ctx ends.
func (s *Store) collectByLedger(ctx context.Context) {
	for previous := s.ledger.GetView(); ctx.Err() == nil; {
		view := s.ledger.GetView()
		live := ComputeLiveSet(view)
		if view.Catalog.Version > previous.Catalog.Version {
			s.deletePayloads(previous.SealedUpdates)
			// A request in progress can still read what the version has replaced, so that is left to the next collection.
			live.Digests = append(live.Digests, ListDigests(previous)...)
		}
		s.CollectGarbage(live)
		previous = view
		waitContext, cancel := context.WithTimeout(ctx, collectionInterval)
		_, _ = s.ledger.WaitForView(waitContext, func(next *ledger.View) bool {
			if next.GetSettledStamp() != view.GetSettledStamp() || len(next.FormerCatalogs) != len(view.FormerCatalogs) {
				return true
			}
			previous = next // It has the updates of a seal.
			return false
		})
		cancel()
	}
}

func (s *Store) deletePayloads(published []*ledgerpb.Update) {
	keys := make([]payload.Key, len(published))
	for index, update := range published {
		keys[index] = GetPayloadKey(update)
	}
	s.payloads.Delete(keys)
}
