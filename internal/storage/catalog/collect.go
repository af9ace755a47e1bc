package catalog

import (
	"context"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/payload"
)

// retainedVersionCount keeps the blobs of the last versions, for requests and peers that still read them.
const retainedVersionCount = 3

// GetPayloadKey returns the key under which the body of update is stored.
func GetPayloadKey(update *ledgerpb.Update) payload.Key {
	return payload.Key{Stamp: update.Stamp, Attempt: [16]byte(update.Attempt)}
}

// collectAfterPublications runs until ctx ends. It does no I/O, so that no slow disk or peer delays the freeing of space.
func (s *Store) collectAfterPublications(ctx context.Context) {
	previous := &ledger.View{}
	// recent has one view of each retained version. The newest is last.
	var recent []*ledger.View
	for {
		view, err := s.ledger.WaitForView(ctx, func(view *ledger.View) bool { return view.HasTask() && view.Control != previous.Control })
		if err != nil {
			return
		}
		if version := view.Catalog.Version; previous.Catalog == nil || version > previous.Catalog.Version {
			s.deletePayloads(previous.SealedUpdates)
			recent = append(recent[max(0, len(recent)+1-retainedVersionCount):], &ledger.View{Control: view.Control, Catalog: view.Catalog})
			s.CollectGarbage(version, listRecentDigests(recent))
		}
		previous = view
	}
}

func (s *Store) deletePayloads(published []*ledgerpb.Update) {
	keys := make([]payload.Key, len(published))
	for index, update := range published {
		keys[index] = GetPayloadKey(update)
	}
	s.payloads.Delete(keys)
}

// listRecentDigests keeps the dispersed blobs of two versions only. No client reads them, and they are most of what an epoch writes.
func listRecentDigests(recent []*ledger.View) (digests []blob.Digest) {
	for index, view := range recent {
		common, dispersed := listDigests(view)
		if digests = append(digests, common...); index >= len(recent)-2 {
			digests = append(digests, dispersed...)
		}
	}
	return digests
}

// CollectGarbage deletes the payloads and blobs that are not needed once version is published. live must have every blob of
// that version. A blob of a later one is either among them or stamped with a later version.
func (s *Store) CollectGarbage(version uint64, live []blob.Digest) {
	if version > ledger.StampWindow {
		s.payloads.Collect(version - ledger.StampWindow)
	}
	s.blobs.Collect(version, live)
}
