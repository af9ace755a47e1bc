package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

const (
	maintenanceTimeout    = 5 * time.Minute
	maintenanceRetryDelay = 200 * time.Millisecond
	scrubInterval         = 10 * time.Minute
	// retainedVersionCount keeps the blobs of the last versions, for requests and peers that still read them.
	retainedVersionCount = 3
)

// Maintain follows the ledger until ctx ends. For each new version it decodes the catalog,
// fetches missing blobs and collects garbage.
func (s *Store) Maintain(ctx context.Context) {
	var scrubber sync.WaitGroup
	defer scrubber.Wait()
	scrubber.Go(func() { s.scrubPeriodically(ctx) })

	var releases []func()
	var nextVersion uint64
	var previousDispersed []blob.Digest
	for {
		view, err := s.ledger.WaitForView(ctx, func(view *ledger.View) bool {
			return view.HasTask() && view.Catalog.Version >= nextVersion
		})
		if err != nil {
			return
		}
		version := view.Catalog.Version
		if version > ledger.StampWindow {
			s.payloads.Collect(version - ledger.StampWindow)
		}
		s.payloads.Release(version - min(version, 1))

		if releases = append(releases, s.Retain(view)); len(releases) > retainedVersionCount {
			releases[0]()
			releases = releases[1:]
		}
		// A blob of a later catalog is either in this one or stamped with a later version.
		s.blobs.Collect(version, s.listRetainedDigests())

		// An owner replaces the vectors of a busy group in every epoch. Only those that outlast one are worth a repair.
		_, dispersed := listDigests(view)
		lasting := slices.DeleteFunc(s.blobs.SelectAbsent(dispersed), func(digest blob.Digest) bool { return !slices.Contains(previousDispersed, digest) })
		if err := s.PrepareVersion(ctx, view, lasting...); err != nil && ctx.Err() == nil {
			s.waitAfterFailure(ctx, version, err)
			continue
		}
		nextVersion, previousDispersed = version+1, dispersed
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

// PrepareVersion decodes view, and stores the blobs of it that every node reads, and those of extraDigests.
func (s *Store) PrepareVersion(ctx context.Context, view *ledger.View, extraDigests ...blob.Digest) error {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	if _, err := s.Load(ctx, view); err != nil {
		return err
	}
	common, _ := listDigests(view)
	return s.blobs.Ensure(ctx, view.Catalog.Version, append(common, extraDigests...), view.Control.Voters)
}

// EnsureBlobs returns once every blob of view is whole on this node's disk.
func (s *Store) EnsureBlobs(ctx context.Context, view *ledger.View) error {
	return s.blobs.Ensure(ctx, view.Catalog.Version, ListDigests(view), view.Control.Voters)
}

// Retain keeps this node from collecting the blobs of view until release is called.
func (s *Store) Retain(view *ledger.View) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retained[view]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.retained[view]--; s.retained[view] == 0 {
			delete(s.retained, view)
		}
	}
}

func (s *Store) listRetainedDigests() []blob.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var digests []blob.Digest
	for view := range s.retained {
		digests = append(digests, ListDigests(view)...)
	}
	return digests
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
