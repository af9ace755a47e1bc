package catalog

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	maintenanceTimeout    = 5 * time.Minute
	maintenanceRetryDelay = 200 * time.Millisecond
	scrubInterval         = 10 * time.Minute
)

// MaintainStorage follows the ledger until ctx ends. For each new version it decodes the catalog,
// fetches missing blobs and collects garbage.
func (s *Store) MaintainStorage(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		s.collectByLedger, s.prepareVersions, s.repairChunks, s.pruneChunks, s.resumePayloadRepairs, s.scrubPeriodically,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

func (s *Store) prepareVersions(ctx context.Context) {
	for nextVersion := uint64(0); ; {
		view, err := s.ledger.WaitForView(ctx, func(view *ledger.View) bool {
			return view.HasTask() && view.Catalog.Version >= nextVersion
		})
		if err != nil {
			return
		}
		if err := s.PrepareVersion(ctx, view); err != nil && ctx.Err() == nil {
			s.waitAfterFailure(ctx, view.Catalog.Version, err)
			continue
		}
		nextVersion = view.Catalog.Version + 1
	}
}

// waitAfterFailure logs the failure only if the version is current. A node that is
// catching up passes through versions whose blobs its peers have long collected.
func (s *Store) waitAfterFailure(ctx context.Context, version uint64, failure error) {
	ctx, cancel := context.WithTimeout(ctx, maintenanceRetryDelay)
	defer cancel()
	if view, err := s.ledger.ReadView(ctx); err == nil && view.Catalog.Version == version {
		s.logger.Warn("cannot fetch the blobs of the catalog", "version", version, "error", failure)
	}
	_, _ = s.ledger.WaitForVersion(ctx, version+1)
}

// PrepareVersion decodes view, packs its served models, and stores the blobs of it that every node reads.
func (s *Store) PrepareVersion(ctx context.Context, view *ledger.View) error {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	state, err := s.Load(ctx, view)
	if err != nil {
		return err
	}
	packErr := s.packServedModels(ctx, state)
	// A full disk has its own alarm, and the node can serve the blobs of its peers.
	if err = s.blobs.EnsureChunks(ctx, newBlobView(view), listDigests(view).common, blob.GoalCopy); errors.Is(err, segment.ErrNoSpace) {
		err = nil
	}
	return cmp.Or(packErr, err)
}

// scrubPeriodically waits first, since opening the store has verified every record.
func (s *Store) scrubPeriodically(ctx context.Context) {
	for syncutil.Sleep(ctx, scrubInterval) {
		if err := s.blobs.Scrub(ctx); err != nil && ctx.Err() == nil {
			s.logger.Error("blob scrub failed", "error", err)
		}
	}
}
