package catalog

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
)

// lossProbeTimeout bounds the wait for a voter that is paused or partitioned.
const lossProbeTimeout = 2 * time.Second

// isLostOnMajority reports whether vector is unreadable, and a majority of voters answers and cannot supply it.
func (s *Store) isLostOnMajority(ctx context.Context, vector engine.Vector, voters []uint64) bool {
	_, readError := vector.ReadValues(ctx)
	if !errors.Is(readError, blob.ErrNotFound) {
		return false
	}
	probeContext, cancel := context.WithTimeout(ctx, lossProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var mutex sync.Mutex
	var confirmingVoters []uint64
	for _, voter := range voters {
		probes.Go(func() {
			if s.ConfirmBlobLoss(probeContext, readError, []uint64{voter}) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				confirmingVoters = append(confirmingVoters, voter)
			}
		})
	}
	probes.Wait()
	// Their fragments together may still rebuild the blob.
	return 2*len(confirmingVoters) > len(voters) && s.ConfirmBlobLoss(ctx, readError, confirmingVoters) == nil
}

// isLatestVersion reports whether no later version is published. The voters have also collected the blobs of the versions that a lagging node decodes.
func (s *Store) isLatestVersion(ctx context.Context, version uint64) bool {
	latest, err := s.ledger.ReadView(ctx)
	return err == nil && latest.Catalog.GetVersion() == version
}

// buildRouter returns the router of state. While a discard is pending it omits the lost coverages, which the discard's epoch replaces.
func (s *Store) buildRouter(ctx context.Context, state *engine.State) (*engine.Router, error) {
	router, err := state.NewRouter(ctx)
	view := s.ledger.GetView()
	if !errors.Is(err, blob.ErrNotFound) || !view.IsDiscardAllowed() || !s.isLatestVersion(ctx, state.Version) {
		return router, err
	}
	return state.RemoveLostCoverages(func(coverage engine.Vector) bool { return s.isLostOnMajority(ctx, coverage, view.Control.Voters) }).NewRouter(ctx)
}

// listDiscardedDigests returns the blobs that a majority of the voters lacks, of the groups that a discard has marked.
func (s *Store) listDiscardedDigests(ctx context.Context, view *ledger.View) (digests []blob.Digest) {
	for _, record := range view.Catalog.Seeds {
		if seed, err := grouping.UnmarshalSeed(record.Id, record.State, nil); err != nil || !seed.HasLostVectors() {
			continue
		}
		for _, vector := range s.decodeGroup(record, nil).ListStoredVectors() {
			if s.isLostOnMajority(ctx, vector, view.Control.Voters) {
				digests = append(digests, blob.Digest(vector.(blobVector).digest))
			}
		}
	}
	return digests
}
