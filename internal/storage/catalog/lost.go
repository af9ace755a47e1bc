package catalog

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

// FindLostBlobs returns the digests of the chunks of view that no voter can supply. It fails unless every voter answers.
func (s *Store) FindLostBlobs(ctx context.Context, view *ledger.View) (digests [][]byte, _ error) {
	lost, err := s.blobs.FindLostChunks(ctx, newBlobView(view), ListDigests(view))
	if err != nil {
		return nil, err
	}
	// The voters may have collected the blobs that a later version has replaced.
	latest, err := s.ledger.ReadView(ctx)
	if err != nil {
		return nil, err
	}
	for _, digest := range blob.Intersect(lost, ListDigests(latest)) {
		digests = append(digests, digest[:])
	}
	return digests, nil
}

// LoadRecovered returns the state of view without the blobs that have a chunk of lostDigests, as engine.State.RecoverUnits defines it.
// Only the next epoch may use it: it is not published, and has no Router.
func (s *Store) LoadRecovered(ctx context.Context, view *ledger.View, lostDigests [][]byte) (*State, error) {
	lost := appendDigests(nil, lostDigests...)
	isLost := func(vector engine.Vector) bool {
		stored, isStored := vector.(blobVector)
		return isStored && len(blob.Intersect(lost, appendDigests(nil, stored.digest))) > 0
	}
	state, err := s.decodeRecords(ctx, view, s.latest.Load(), isLost)
	if err != nil {
		return nil, err
	}
	state.State, state.Recoveries = state.RecoverUnits(isLost)
	for _, id := range state.ResetSeedIDs {
		if recovery := state.Recoveries[id]; state.Groups[id] != nil {
			recovery.Units = append(recovery.Units, engine.UnitCentroid)
			state.Recoveries[id] = recovery
		}
	}
	return state, nil
}

// ConfirmBlobLoss is blob.Store.ConfirmLoss for an error of ReadBlob.
func (s *Store) ConfirmBlobLoss(ctx context.Context, readError error, voters []uint64) error {
	return s.blobs.ConfirmLoss(ctx, readError, voters)
}

// IsLearnerLost reports whether readError names a missing vector of the learner of group, and a majority of voters lacks it.
func (s *Store) IsLearnerLost(ctx context.Context, group *engine.Group, readError error, voters []uint64) bool {
	return slices.ContainsFunc(group.ListVectors(engine.UnitLearner), func(vector engine.Vector) bool {
		stored, isStored := vector.(blobVector)
		return isStored && s.blobs.IsLostOnMajority(ctx, readError, stored.digest, voters)
	})
}
