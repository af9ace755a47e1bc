package epoch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// stepper computes the next records of an owner's seeds, and adds their new blobs to batch.
type stepper struct {
	*sealedEpoch
	store *catalog.Store
	batch *catalog.Batch
	mode  epochpb.StepMode
	// gatherSum returns a seed's sum again, since a step modifies it.
	gatherSum      func(seed uint64) (*seedSum, error)
	reportDeferral func(seed uint64, cause error)
	isLearnerLost  func(group *engine.Group, readError error) bool
}

// stepResult is what an epoch has made of one seed.
type stepResult struct {
	record         *ledgerpb.Seed
	tally          *ledgerpb.Tally
	isLearnerReset bool
}

// advanceSeed steps the seed id. If that fails for good, it only buffers the seed's updates, so that one group does not stop the epoch.
func (s *stepper) advanceSeed(ctx context.Context, id uint64, sum *seedSum) (stepResult, error) {
	if recovery, isRecovered := s.state.Recoveries[id]; isRecovered {
		return s.deferStep(ctx, id, sum, fmt.Errorf("a discard has replaced the lost units %q", recovery.Units))
	}
	if s.mode == epochpb.StepMode_STEP_MODE_DEFER_ALL {
		return s.deferStep(ctx, id, sum, errors.New("no majority of the nodes can store the epoch's blobs"))
	}
	record, stepErr := s.stepSeed(ctx, id, sum.vectors)
	switch {
	case stepErr == nil || ctx.Err() != nil:
		return stepResult{record: record, tally: sum.tally}, stepErr
	case errors.Is(stepErr, blob.ErrNotFound) && s.isLearnerLost(s.state.Groups[id], stepErr):
		stepErr = fmt.Errorf("%w: %w", errLearnerLost, stepErr)
	case s.mode == epochpb.StepMode_STEP_MODE_STRICT && !errors.Is(stepErr, catalog.ErrNonFinite) &&
		!errors.Is(stepErr, syncutil.ErrPanic):
		return stepResult{}, stepErr
	}
	sum, err := s.gatherSum(id)
	if err != nil {
		return stepResult{}, err
	}
	return s.deferStep(ctx, id, sum, stepErr)
}

var errLearnerLost = errors.New("a vector of the group's learner is lost")

// deferStep only buffers the updates of the seed id, because of cause. With a discard, it drops them if even that is not finite.
func (s *stepper) deferStep(ctx context.Context, id uint64, sum *seedSum, cause error) (stepResult, error) {
	resetsLearner := errors.Is(cause, errLearnerLost)
	record, err := s.bufferSeed(ctx, id, sum.vectors, resetsLearner)
	if errors.Is(err, catalog.ErrNonFinite) && s.isDiscardAllowed() {
		sum.tally.AppliedCount, sum.tally.DiscardedCount = 0, sum.tally.AppliedCount+sum.tally.DiscardedCount
		record, err = s.bufferSeed(ctx, id, engine.Sums{}, resetsLearner)
	}
	if err != nil {
		return stepResult{}, fmt.Errorf("%w; buffer the updates instead: %w", cause, err)
	}
	s.reportDeferral(id, cause)
	return stepResult{record, sum.tally, resetsLearner}, nil
}

func (s *stepper) stepSeed(ctx context.Context, id uint64, sums engine.Sums) (_ *ledgerpb.Seed, err error) {
	defer syncutil.RecoverPanic(&err)
	seed, group, err := s.plan.StepSeed(ctx, id, sums)
	if err != nil {
		return nil, err
	}
	if err := catalog.CheckFinite(seed, group); err != nil {
		return nil, err
	}
	return s.encodeSeed(ctx, seed, group)
}

func (s *stepper) bufferSeed(ctx context.Context, id uint64, sums engine.Sums, resetsLearner bool) (_ *ledgerpb.Seed, err error) {
	defer syncutil.RecoverPanic(&err)
	seed, group, err := s.plan.BufferSeed(ctx, id, sums, resetsLearner)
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
	record, err := s.batch.AddSeed(ctx, seed, group, centroidDigest)
	if err != nil {
		return nil, err
	}
	mayWrite := s.mode != epochpb.StepMode_STEP_MODE_DEFER_ALL && (s.plan.MayWriteModel(seed.ID) || seed.ID == s.groupWithoutBase)
	s.store.UpdateBases(ctx, catalog.BaseUpdate{
		Batch: s.batch, Record: record, Group: group, Previous: s.state,
		TaskTimeMilliseconds: s.view.GetSealedTaskTime(), MayWrite: mayWrite,
	})
	return record, nil
}
