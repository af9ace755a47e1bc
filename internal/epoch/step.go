package epoch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/aggregator"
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
	defersAnyFailure, isDiscardAllowed bool
	// deferralCause, if set, is the failure of an earlier step of these seeds, which is not repeated.
	deferralCause error
	// gatherSum returns a seed's sum again, since a step modifies it.
	gatherSum       func(seed uint64) (*seedSum, error)
	reportDeferral  func(seed uint64, cause error)
	confirmBlobLoss func(ctx context.Context, readError error, voters []uint64) error

	voters, reachableVoters []uint64
	// loss and isMarked are the results of findLoss for the seed of the last advanceSeed.
	loss     *epochpb.Loss
	isMarked bool
}

// advanceSeed steps the seed id. If that fails, it only buffers the seed's updates, so that one group does not stop the epoch.
func (s *stepper) advanceSeed(ctx context.Context, id uint64, sum *seedSum) (*ledgerpb.Seed, *ledgerpb.Tally, error) {
	// An interrupted check is incomplete, and a later attempt would reuse its step.
	if s.loss, s.isMarked = s.findLoss(ctx, id); s.isDiscardAllowed && ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	if s.loss != nil {
		return s.deferStep(ctx, id, sum, fmt.Errorf("%w: vectors %q", blob.ErrNotFound, slices.Concat(s.loss.ReplacedNames, s.loss.KeptNames)))
	}
	if s.deferralCause != nil {
		return s.deferStep(ctx, id, sum, s.deferralCause)
	}
	record, stepErr := s.stepSeed(ctx, id, sum.vectors)
	if stepErr == nil || ctx.Err() != nil || !s.defersAnyFailure && !errors.Is(stepErr, catalog.ErrNonFinite) {
		return record, sum.tally, stepErr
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
	if err != nil && s.isDiscardAllowed {
		sum.tally.AppliedCount, sum.tally.DiscardedCount = 0, sum.tally.AppliedCount+sum.tally.DiscardedCount
		record, err = s.discardUpdates(ctx, id, err)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w; buffer the updates instead: %w", stepErr, err)
	}
	s.reportDeferral(id, stepErr)
	return record, sum.tally, nil
}

// discardUpdates returns the record of the seed id without the epoch's updates, if bufferError is permanent.
func (s *stepper) discardUpdates(ctx context.Context, id uint64, bufferError error) (*ledgerpb.Seed, error) {
	if errors.Is(bufferError, catalog.ErrNonFinite) {
		return s.bufferSeed(ctx, id, engine.Sums{})
	}
	if !errors.Is(bufferError, blob.ErrNotFound) || !slices.ContainsFunc(s.loss.GetKeptNames(), aggregator.IsUpdateSum) {
		return nil, bufferError
	}
	if err := s.confirmBlobLoss(ctx, bufferError, s.reachableVoters); err != nil {
		return nil, err
	}
	seed, group, err := s.plan.SkipSeed(ctx, id, s.loss.GetReplacedNames())
	if err != nil {
		return nil, err
	}
	return s.encodeSeed(seed, group)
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
	return s.encodeSeed(seed, group)
}

func (s *stepper) bufferSeed(ctx context.Context, id uint64, sums engine.Sums) (*ledgerpb.Seed, error) {
	seed, group, err := s.plan.BufferSeed(ctx, id, sums, s.loss.GetReplacedNames())
	if err != nil {
		return nil, err
	}
	return s.encodeSeed(seed, group)
}

func (s *stepper) encodeSeed(seed *grouping.Seed, group *engine.Group) (*ledgerpb.Seed, error) {
	if buffer := seed.GetState().GetAggregator().GetBuffer(); buffer != nil {
		buffer.IsLost = s.isMarked
	}
	if group != nil && s.view.Control.GetSealed().GetBackup() {
		seed.GetState().Aggregator.CountBackup()
	}
	var centroidDigest []byte
	if slices.Equal(seed.Centroid, s.state.Pool.GetSeed(seed.ID).Centroid) && !slices.Contains(s.state.ResetSeedIDs, seed.ID) {
		centroidDigest = s.view.FindSeed(seed.ID).GetCentroid()
	}
	return s.batch.AddSeed(seed, group, centroidDigest)
}
