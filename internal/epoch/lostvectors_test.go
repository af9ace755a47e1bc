package epoch

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

type missingVector struct{}

func (missingVector) ReadValues(context.Context) ([]float32, error) { return nil, blob.ErrNotFound }

// newDiscardStepper returns the stepper of a discard among 3 voters, whose confirmBlobLoss returns confirmationError.
func newDiscardStepper(t *testing.T, reachableVoters []uint64, confirmationError error) *stepper {
	return &stepper{
		sealedEpoch: planReleasingEpoch(t), isDiscardAllowed: true, voters: []uint64{1, 2, 3}, reachableVoters: reachableVoters,
		confirmBlobLoss: func(context.Context, error, []uint64) error { return confirmationError },
	}
}

func TestLostModelsAreKeptUntilEveryVoterIsReachable(t *testing.T) {
	s := newDiscardStepper(t, []uint64{1, 2}, nil)
	group := s.state.Groups[1]
	auxiliaryNames := []string{"frozen", "moments", "velocity"}
	keptNames := []string{"buffer", "candidate", "closed_window", "open_window", "squares", "working"}
	for _, name := range slices.Concat(auxiliaryNames, keptNames) {
		group.Vectors[name] = missingVector{}
	}
	lostEntry := &registry.Entry{Model: missingVector{}}
	group.Head, group.FormerEntries = lostEntry, []*registry.Entry{lostEntry}
	group.Checkpoints = []*engine.Checkpoint{{Entry: lostEntry, Fold: &engine.Fold{Entry: lostEntry, Seed: engine.SavedSeed{Centroid: missingVector{}}}}}
	keptNames = append(keptNames, "served", "former_model_0", "checkpoint_model_0", "checkpoint_folded_model_0", "checkpoint_folded_centroid_0")
	slices.Sort(keptNames)

	loss, isMarked := s.findLoss(t.Context(), 1)
	require.True(t, isMarked && slices.Equal(loss.GetReplacedNames(), auxiliaryNames) && slices.Equal(loss.GetKeptNames(), keptNames),
		"the loss is %v and isMarked is %t without voter 3, expected the replaced names %q, the kept names %q and true", loss, isMarked, auxiliaryNames, keptNames)

	s.reachableVoters = s.voters
	loss, isMarked = s.findLoss(t.Context(), 1)
	require.True(t, !isMarked && len(loss.GetReplacedNames()) == len(auxiliaryNames)+len(keptNames) && len(loss.GetKeptNames()) == 0,
		"the loss is %v and isMarked is %t with every voter, expected only replaced names and false", loss, isMarked)
}

func TestVectorIsNotLostWithoutConfirmation(t *testing.T) {
	for _, wasMarked := range []bool{false, true} {
		s := newDiscardStepper(t, []uint64{1, 2, 3}, errors.New("node 3 may hold the blob"))
		s.state.Groups[1].Head = &registry.Entry{Model: missingVector{}}
		s.state.Pool.GetSeed(1).GetState().Aggregator.Buffer.IsLost = wasMarked
		loss, isMarked := s.findLoss(t.Context(), 1)
		require.True(t, loss == nil && isMarked == wasMarked, "the loss is %v and isMarked is %t, expected nil and %t", loss, isMarked, wasMarked)
	}
}
