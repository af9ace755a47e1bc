package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	maintenanceTimeout    = 5 * time.Minute
	maintenanceRetryDelay = 200 * time.Millisecond
	scrubInterval         = 10 * time.Minute
	// repairInterval is how long a dispersed blob must last to be worth a repair. Those of a busy group are replaced sooner.
	repairInterval = 2 * time.Minute
	// A repair adds only margin, so it pauses for pausePerRepair times its duration, and leaves the links to requests.
	pausePerRepair = 9
)

// Maintain follows the ledger until ctx ends. For each new version it decodes the catalog,
// fetches missing blobs and collects garbage.
func (s *Store) Maintain(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.collectAfterPublications, s.prepareVersions, s.repairPeriodically, s.scrubPeriodically} {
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
		// A full disk has its own alarm, and only another publication frees space.
		if err := s.PrepareVersion(ctx, view); err != nil && ctx.Err() == nil && !errors.Is(err, segment.ErrNoSpace) {
			s.waitAfterFailure(ctx, view.Catalog.Version, err)
			continue
		}
		nextVersion = view.Catalog.Version + 1
	}
}

// repairPeriodically fetches the dispersed blobs of which this node has no fragment. It leaves the reserve for publication free.
func (s *Store) repairPeriodically(ctx context.Context) {
	var previous []blob.Digest
	for syncutil.Sleep(ctx, repairInterval) {
		view := s.ledger.GetView()
		_, dispersed := listDigests(view)
		absent := s.blobs.SelectAbsent(dispersed)
		for _, digest := range absent {
			if !slices.Contains(previous, digest) || s.payloads.CheckWritable() != nil {
				continue
			}
			startTime := time.Now()
			// A blob that fails is either replaced by now, or tried again in the next round.
			_ = s.blobs.Ensure(ctx, view.Catalog.Version, []blob.Digest{digest}, view.Control.Voters)
			syncutil.Sleep(ctx, pausePerRepair*time.Since(startTime))
		}
		previous = absent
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

// PrepareVersion decodes view, and stores the blobs of it that every node reads.
func (s *Store) PrepareVersion(ctx context.Context, view *ledger.View) error {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	if _, err := s.Load(ctx, view); err != nil {
		return err
	}
	common, _ := listDigests(view)
	return s.blobs.Ensure(ctx, view.Catalog.Version, common, view.Control.Voters)
}

// EnsureBlobs returns once every blob of view is whole on this node's disk.
func (s *Store) EnsureBlobs(ctx context.Context, view *ledger.View) error {
	return s.blobs.Ensure(ctx, view.Catalog.Version, ListDigests(view), view.Control.Voters)
}

func (s *Store) scrubPeriodically(ctx context.Context) {
	for {
		if err := s.blobs.Scrub(ctx); err != nil && ctx.Err() == nil {
			s.logger.Error("blob scrub failed", "error", err)
		}
		if !syncutil.Sleep(ctx, scrubInterval) {
			return
		}
	}
}

// ListDigests returns the digest of every blob that view refers to. Digests may repeat.
func ListDigests(view *ledger.View) []blob.Digest {
	return slices.Concat(listDigests(view))
}

// listDigests separates the blobs that every node reads from those that normally only a group's owner does.
func listDigests(view *ledger.View) (common, dispersed []blob.Digest) {
	common = appendDigests(common, listDefinitionParts(view.Control.Task)...)
	for _, seed := range view.Catalog.Seeds {
		common, dispersed = appendDigests(common, seed.Centroid, seed.ServedModel), appendDigests(dispersed, seed.WorkingModel)
		for _, vector := range seed.Vectors {
			if engine.IsDownloadable(vector.Name) {
				common = appendDigests(common, vector.Digest)
			} else {
				dispersed = appendDigests(dispersed, vector.Digest)
			}
		}
		for _, checkpoint := range seed.Checkpoints {
			common = appendDigests(common, checkpoint.ServedModel)
			for _, saved := range []*ledgerpb.Seed{checkpoint.Merged, checkpoint.Successor} {
				common = appendDigests(common, saved.GetCentroid(), saved.GetWorkingModel(), saved.GetServedModel())
			}
		}
	}
	return common, dispersed
}

// appendDigests skips the candidates that are empty.
func appendDigests(digests []blob.Digest, candidates ...[]byte) []blob.Digest {
	for _, digest := range candidates {
		if len(digest) > 0 {
			digests = append(digests, blob.Digest(digest))
		}
	}
	return digests
}
