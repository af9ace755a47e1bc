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
	// The blobs of a batch share one inventory of the peers.
	repairBatchBytes = 16 << 20
)

// Maintain follows the ledger until ctx ends. For each new version it decodes the catalog,
// fetches missing blobs and collects garbage.
func (s *Store) Maintain(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.collectByLedger, s.prepareVersions, s.repairBlobs, s.resumePayloadRepairs, s.scrubPeriodically} {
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
		absent := slices.DeleteFunc(s.blobs.SelectAbsent(dispersed), func(digest blob.Digest) bool { return !slices.Contains(previous, digest) })
		for len(absent) > 0 && ctx.Err() == nil && s.ledger.GetView().Catalog == view.Catalog && s.payloads.CheckWritable() == nil {
			absent = s.repairBatch(ctx, view, absent, limiter)
		}
		previous = dispersed
	}
}

// repairBatch repairs the first repairBatchBytes of digests, which it reads into the cache, and returns the others.
func (s *Store) repairBatch(ctx context.Context, view *ledger.View, digests []blob.Digest, limiter *rate.Limiter) []blob.Digest {
	var fetched []blob.Digest
	var failure error
	for byteCount := 0; len(digests) > 0 && byteCount < repairBatchBytes && failure == nil; digests = digests[1:] {
		data, err := s.blobs.Get(ctx, digests[0], view.Control.Voters)
		if err == nil {
			fetched, byteCount = append(fetched, digests[0]), byteCount+len(data)
			err = limiter.WaitN(ctx, min(len(data), repairBurstBytes))
		}
		failure = err
	}
	if err := errors.Join(failure, s.blobs.Ensure(ctx, view.GetSettledStamp(), fetched, view.Control.Voters, blob.GoalOwnShare)); err != nil {
		s.logger.Debug("cannot repair a blob", "version", view.Catalog.Version, "error", err)
	}
	return digests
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
	if err = s.blobs.Ensure(ctx, view.GetSettledStamp(), common, view.Control.Voters, blob.GoalCopy); errors.Is(err, segment.ErrNoSpace) {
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

// EnsureLiveBlobs returns once each blob of the current catalog is dropped by a later one, or on this node's disk: whole if every node
// reads it, and otherwise as goal requires. It does not wait for the blobs of later catalogs, which epochs can write faster than this node fetches them.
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
	common, dispersed := listDigests(view)
	if err := s.blobs.EnsureLive(ctx, view.GetSettledStamp(), dispersed, view.Control.Voters, goal, listLive); err != nil {
		return err
	}
	return s.blobs.EnsureLive(ctx, view.GetSettledStamp(), common, view.Control.Voters, blob.GoalCopy, listLive)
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

// listDigests separates the blobs that every node reads from those that are stored as fragments.
func listDigests(view *ledger.View) (common, dispersed []blob.Digest) {
	common = appendDigests(common, listDefinitionParts(view.Control.Task)...)
	for _, seed := range view.Catalog.Seeds {
		common, dispersed = appendDigests(common, seed.Centroid, seed.ServedModel), appendDigests(dispersed, seed.WorkingModel)
		common = appendDigests(common, seed.Head.GetRegion())
		for _, former := range seed.FormerEntries {
			common = appendDigests(common, former.Model, former.Entry.GetRegion())
		}
		downloadableNames := listDownloadableNames(seed)
		for _, vector := range seed.Vectors {
			if slices.Contains(downloadableNames, vector.Name) {
				common = appendDigests(common, vector.Digest)
			} else {
				dispersed = appendDigests(dispersed, vector.Digest)
			}
		}
		for _, checkpoint := range seed.Checkpoints {
			common = appendDigests(common, checkpoint.Merged.GetCentroid(), checkpoint.Merged.GetWorkingModel(), checkpoint.Successor.GetCentroid())
			common = appendDigests(common, checkpoint.Entry.GetRegion(), checkpoint.Merged.GetHead().GetRegion())
			if checkpoint.OriginalModel == nil {
				common = appendDigests(common, checkpoint.ServedModel, checkpoint.Merged.GetServedModel())
			} else {
				dispersed = appendDigests(dispersed, checkpoint.ServedModel, checkpoint.Merged.GetServedModel())
			}
		}
	}
	return common, dispersed
}

func listDownloadableNames(seed *ledgerpb.Seed) []string {
	group := engine.Group{Vectors: map[string]engine.Vector{}}
	for _, vector := range seed.Vectors {
		group.Vectors[vector.Name] = nil
	}
	return group.ListDownloadableNames()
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
