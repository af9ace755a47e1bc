package catalog

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/storage/blob"
)

// repairInterval is the time between two scans of this node's records, which need no I/O while those are complete.
const repairInterval = 5 * time.Second

// repairChunks gives every dispersed chunk the largest code, and replaces the shards that this node has missed or lost.
// A busy group's vectors are soon replaced, so only the chunks that outlast an interval are worth a repair.
func (s *Store) repairChunks(ctx context.Context) {
	var previous []blob.Digest
	s.scanPeriodically(ctx, func(view *ledger.View, dispersed []blob.Digest) {
		if err := s.blobs.EnsureChunks(ctx, newBlobView(view), blob.Intersect(dispersed, previous), blob.GoalLargestCode); err != nil {
			s.logger.Debug("cannot repair a blob", "version", view.Catalog.Version, "error", err)
		}
		previous = dispersed
	})
}

// pruneChunks runs beside repairChunks, so that a long repair needs little more space than its result.
func (s *Store) pruneChunks(ctx context.Context) {
	s.scanPeriodically(ctx, func(view *ledger.View, dispersed []blob.Digest) { s.blobs.Prune(ctx, newBlobView(view), dispersed) })
}

func (s *Store) scanPeriodically(ctx context.Context, scan func(view *ledger.View, dispersed []blob.Digest)) {
	for syncutil.Sleep(ctx, repairInterval) {
		if view := s.ledger.GetView(); view.HasTask() {
			scan(view, listDigests(view).listDispersed())
		}
	}
}

// CountRepairedBytes is blob.Store.CountRepairedBytes.
func (s *Store) CountRepairedBytes() int64 { return s.blobs.CountRepairedBytes() }

// EnsureLiveBlobs returns once each chunk of the current catalog is dropped by a later one, or on this node's disk: whole if every node
// reads it, and otherwise as goal requires. It does not wait for the chunks of later catalogs, which epochs can write
// faster than this node fetches them. blob.GoalMinority applies to every chunk.
func (s *Store) EnsureLiveBlobs(ctx context.Context, goal blob.Goal) error {
	view, err := s.ledger.ReadView(ctx)
	if err != nil {
		return err
	}
	listLive := func() ([]blob.Digest, error) {
		latest, err := s.ledger.ReadView(ctx)
		if err != nil {
			return nil, err
		}
		return ListDigests(latest), nil
	}
	if goal == blob.GoalMinority {
		return s.blobs.EnsureLive(ctx, newBlobView(view), ListDigests(view), goal, listLive)
	}
	digests := listDigests(view)
	if err := s.blobs.EnsureLive(ctx, newBlobView(view), digests.listDispersed(), goal, listLive); err != nil {
		return err
	}
	return s.blobs.EnsureLive(ctx, newBlobView(view), digests.common, blob.GoalCopy, listLive)
}
