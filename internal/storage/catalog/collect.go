package catalog

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/payload"
)

const (
	// retainedVersionCount keeps the common blobs and the checkpoints of the last versions, for clients and peers that still read them.
	retainedVersionCount = 3
	// The dispersed blobs that a version replaces are most of what an epoch writes, and only a request in progress
	// can still read them. They are kept for dispersedRetention, or until the next version if that is sooner.
	dispersedRetention = 5 * time.Second
	// abortedBlobInterval is the time between two collections while a restore has failed and there is no task.
	abortedBlobInterval = 5 * time.Second
)

// GetPayloadKey returns the key under which the body of update is stored.
func GetPayloadKey(update *ledgerpb.Update) payload.Key {
	return payload.Key{Stamp: update.Stamp, Attempt: [16]byte(update.Attempt)}
}

// HasBlobs is blob.Store.HasBlobs.
func (s *Store) HasBlobs() bool { return s.blobs.HasBlobs() }

// collectAbortedBlobs deletes the blobs of failed restores until there is a task. It repeats, since a write can outlast its restore.
func (s *Store) collectAbortedBlobs(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(ctx, abortedBlobInterval) {
		view, err := s.ledger.WaitForView(ctx, func(view *ledger.View) bool { return view.HasTask() || view.Control.AbortCount > 0 })
		if err != nil || view.HasTask() {
			return
		}
		// The first epochs of a task also have low stamps, and this node's view may lag behind them.
		s.blobs.CollectConfirmed(view.Control.AbortCount-1, func() bool {
			current, err := s.ledger.ReadView(ctx)
			return err == nil && !current.HasTask()
		})
	}
}

// collectAfterPublications runs until ctx ends. It does no I/O, so that no slow disk or peer delays the freeing of space.
func (s *Store) collectAfterPublications(ctx context.Context) {
	previous, retentionEnd := &ledger.View{}, time.Time{}
	// recent has one view of each retained version. The newest is last.
	var recent []*ledger.View
	for ctx.Err() == nil {
		view, err := s.waitForControlChange(ctx, previous, retentionEnd)
		if err != nil {
			if retentionEnd = (time.Time{}); ctx.Err() == nil {
				s.collectRecentGarbage(recent, 1)
			}
			continue
		}
		if previous.Catalog == nil || view.Catalog.Version > previous.Catalog.Version {
			s.deletePayloads(previous.SealedUpdates)
			recent = append(recent[max(0, len(recent)+1-retainedVersionCount):], &ledger.View{Control: view.Control, Catalog: view.Catalog})
			s.collectRecentGarbage(recent, 2)
			retentionEnd = time.Now().Add(max(dispersedRetention, time.Until(s.blobs.GetLeaseRecoveryTime())))
		}
		previous = view
	}
}

// waitForControlChange fails at deadline, unless that is zero.
func (s *Store) waitForControlChange(ctx context.Context, previous *ledger.View, deadline time.Time) (*ledger.View, error) {
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	return s.ledger.WaitForView(ctx, func(view *ledger.View) bool { return view.HasTask() && view.Control != previous.Control })
}

func (s *Store) deletePayloads(published []*ledgerpb.Update) {
	keys := make([]payload.Key, len(published))
	for index, update := range published {
		keys[index] = GetPayloadKey(update)
	}
	s.payloads.Delete(keys)
}

// collectRecentGarbage keeps the common blobs and the checkpoints of recent, and the other dispersed blobs of its last dispersedVersionCount views.
func (s *Store) collectRecentGarbage(recent []*ledger.View, dispersedVersionCount int) {
	version := recent[len(recent)-1].Catalog.Version
	if time.Now().Before(s.blobs.GetLeaseRecoveryTime()) {
		s.CollectPayloads(version)
		return
	}
	var live []blob.Digest
	for index, view := range recent {
		common, dispersed := listDigests(view)
		if live = append(live, common...); index >= len(recent)-dispersedVersionCount {
			live = append(live, dispersed...)
		}
		for _, seed := range view.Catalog.Seeds {
			for _, checkpoint := range seed.Checkpoints {
				live = appendDigests(live, checkpoint.ServedModel)
			}
		}
	}
	s.CollectGarbage(version, live)
}

// CollectGarbage deletes the payloads and blobs that are not needed once version is published. live must have every blob of
// that version. A blob of a later one is either among them or stamped with a later version.
func (s *Store) CollectGarbage(version uint64, live []blob.Digest) {
	s.CollectPayloads(version)
	s.blobs.Collect(version, live)
}

// CollectPayloads deletes the payloads that are not needed once version is published.
func (s *Store) CollectPayloads(version uint64) {
	if version > ledger.StampWindow {
		s.payloads.Collect(version - ledger.StampWindow)
	}
}
