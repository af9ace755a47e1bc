package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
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
	// A repair adds only margin, so after a burst it leaves the links to requests. A zone that returns lacks gigabytes.
	repairBytesPerSecond = 8 << 20
	repairBurstBytes     = 64 << 20
)

// Maintain follows the ledger until ctx ends. For each new version it decodes the catalog,
// fetches missing blobs and collects garbage.
func (s *Store) Maintain(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.collectAfterPublications, s.prepareVersions, s.repairBlobs, s.scrubPeriodically} {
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

// repairBlobs fetches the dispersed blobs of which this node has no fragment. An owner replaces
// the vectors of a busy group in every epoch, so only those that outlast one are worth a repair.
func (s *Store) repairBlobs(ctx context.Context) {
	limiter := rate.NewLimiter(repairBytesPerSecond, repairBurstBytes)
	var previous []blob.Digest
	for view, err := s.ledger.WaitForVersion(ctx, 0); err == nil; view, err = s.ledger.WaitForVersion(ctx, view.Catalog.Version+1) {
		_, dispersed := listDigests(view)
		for _, digest := range s.blobs.SelectAbsent(dispersed) {
			if ctx.Err() != nil || s.ledger.GetView().Catalog != view.Catalog || s.payloads.CheckWritable() != nil {
				break
			}
			if slices.Contains(previous, digest) {
				if err := s.repairBlob(ctx, view, digest, limiter); err != nil {
					s.logger.Debug("cannot repair a blob", "version", view.Catalog.Version, "error", err)
				}
			}
		}
		previous = dispersed
	}
}

func (s *Store) repairBlob(ctx context.Context, view *ledger.View, digest blob.Digest, limiter *rate.Limiter) error {
	data, err := s.blobs.Get(ctx, digest, view.Control.Voters)
	if err != nil {
		return err
	}
	err = s.blobs.Ensure(ctx, view.Catalog.Version, []blob.Digest{digest}, view.Control.Voters)
	return errors.Join(err, limiter.WaitN(ctx, min(len(data), repairBurstBytes)))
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
	common, _ := listDigests(view)
	// A full disk has its own alarm, and the node can serve the blobs of its peers.
	if err = s.blobs.Ensure(ctx, view.Catalog.Version, common, view.Control.Voters); errors.Is(err, segment.ErrNoSpace) {
		err = nil
	}
	return cmp.Or(packErr, err)
}

// packServedModels does nothing unless clients ask for packed models by default. The first check-in
// of each release on each node would otherwise wait for the encoding, and those are over 1% of all.
func (s *Store) packServedModels(ctx context.Context, state *State) error {
	if state.Task.ParameterCount < client.MinPackedParameterCount {
		return nil
	}
	// Bodies beyond the capacity of the cache would be evicted, and packed again for each version.
	freeBytes := maxServedBodyBytes / 2
	for _, seed := range state.View.Catalog.Seeds {
		if seed.Spare || freeBytes <= 0 {
			continue
		}
		model, err := s.GetServedModel(ctx, state, seed, api.EncodingPacked)
		if err != nil {
			return err
		}
		freeBytes -= len(model.Body)
	}
	return nil
}

// EnsureLiveBlobs returns once every blob of the current catalog is whole on this node's disk, or is dropped by a later catalog.
// It does not wait for the blobs of later catalogs, which epochs can write faster than this node fetches them.
func (s *Store) EnsureLiveBlobs(ctx context.Context) error {
	view, err := s.ledger.ReadView(ctx)
	if err != nil {
		return err
	}
	return s.blobs.EnsureLive(ctx, view.Catalog.Version, ListDigests(view), view.Control.Voters, func() ([]blob.Digest, error) {
		latest, err := s.ledger.ReadView(ctx)
		if err != nil {
			return nil, err
		}
		return ListDigests(latest), nil
	})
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
