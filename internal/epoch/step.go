package epoch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// stepper computes the next records of an owner's seeds, and adds their new blobs to batch.
type stepper struct {
	*sealedEpoch
	batch *catalog.Batch
	// defersAnyFailure is false while another owner or a later attempt may succeed where a blob cannot be read.
	defersAnyFailure bool
	// deferralCause, if set, is the failure of an earlier step of these seeds, which is not repeated.
	deferralCause error
	// gatherSum returns a seed's sum again, since a step modifies it.
	gatherSum      func(seed uint64) (*seedSum, error)
	reportDeferral func(seed uint64, cause error)
	isLearnerLost  func(group *engine.Group, readError error) bool

	// isLearnerReset is a result of the last advanceSeed.
	isLearnerReset bool
}

// advanceSeed steps the seed id. If that fails, it only buffers the seed's updates, so that one group does not stop the epoch.
func (s *stepper) advanceSeed(ctx context.Context, id uint64, sum *seedSum) (*ledgerpb.Seed, *ledgerpb.Tally, error) {
	s.isLearnerReset = false
	if recovery, isRecovered := s.state.Recoveries[id]; isRecovered {
		return s.deferStep(ctx, id, sum, fmt.Errorf("a discard has replaced the lost units %q", recovery.Units))
	}
	if s.deferralCause != nil {
		return s.deferStep(ctx, id, sum, s.deferralCause)
	}
	record, stepErr := s.stepSeed(ctx, id, sum.vectors)
	if stepErr == nil || ctx.Err() != nil {
		return record, sum.tally, stepErr
	}
	s.isLearnerReset = errors.Is(stepErr, blob.ErrNotFound) && s.isLearnerLost(s.state.Groups[id], stepErr)
	if !s.isLearnerReset && !s.defersAnyFailure && !errors.Is(stepErr, catalog.ErrNonFinite) {
		return nil, nil, stepErr
	}
	return s.deferFailedStep(ctx, id, stepErr)
}

// deferFailedStep is deferStep after a step that has modified the seed's sum.
func (s *stepper) deferFailedStep(ctx context.Context, id uint64, stepErr error) (*ledgerpb.Seed, *ledgerpb.Tally, error) {
	sum, err := s.gatherSum(id)
	if err != nil {
		return nil, nil, err
	}
	return s.deferStep(ctx, id, sum, stepErr)
}

func (s *stepper) deferStep(ctx context.Context, id uint64, sum *seedSum, stepErr error) (*ledgerpb.Seed, *ledgerpb.Tally, error) {
	record, err := s.bufferSeed(ctx, id, sum.vectors)
	if errors.Is(err, catalog.ErrNonFinite) && s.isDiscardAllowed() {
		sum.tally.AppliedCount, sum.tally.DiscardedCount = 0, sum.tally.AppliedCount+sum.tally.DiscardedCount
		record, err = s.bufferSeed(ctx, id, engine.Sums{})
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w; buffer the updates instead: %w", stepErr, err)
	}
	s.reportDeferral(id, stepErr)
	return record, sum.tally, nil
}

func (s *stepper) stepSeed(ctx context.Context, id uint64, sums engine.Sums) (*ledgerpb.Seed, error) {
	seed, group, err := s.plan.StepSeed(ctx, id, sums)
	if err != nil {
		return nil, err
	}
	if err := catalog.CheckFinite(seed, group); err != nil {
		return nil, err
	}
	// Both only save space and traffic. A blob that they cannot read stays as it is.
	if archived, err := s.batch.ArchiveFormerModels(ctx, s.state, id, group); err == nil {
		group = archived
	} else if !s.defersAnyFailure {
		return nil, err
	}
	if err := s.batch.DeriveServedModel(ctx, s.state.Groups[id], group); err != nil && !s.defersAnyFailure {
		return nil, err
	}
	return s.encodeSeed(ctx, seed, group)
}

func (s *stepper) bufferSeed(ctx context.Context, id uint64, sums engine.Sums) (*ledgerpb.Seed, error) {
	seed, group, err := s.plan.BufferSeed(ctx, id, sums, s.isLearnerReset)
	if err != nil {
		return nil, err
	}
	return s.encodeSeed(ctx, seed, group)
}

func (s *stepper) encodeSeed(ctx context.Context, seed *grouping.Seed, group *engine.Group) (*ledgerpb.Seed, error) {
	if group != nil && s.view.Control.GetSealed().GetBackup() {
		seed.GetState().Aggregator.CountBackup()
	}
	var centroidDigest []byte
	if slices.Equal(seed.Centroid, s.state.Pool.GetSeed(seed.ID).Centroid) && !slices.Contains(s.state.ResetSeedIDs, seed.ID) {
		centroidDigest = s.view.FindSeed(seed.ID).GetCentroid()
	}
	return s.batch.AddSeed(ctx, seed, group, centroidDigest)
}
