package epoch

import (
	"errors"
	"testing"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestFirstAttemptDefersFailedReleaseOfMarkedGroup(t *testing.T) {
	isStepDeferred := func(defersAnyFailure bool) bool {
		s := newDiscardStepper(t, []uint64{1, 2}, nil)
		s.isDiscardAllowed, s.defersAnyFailure = false, defersAnyFailure
		s.state.Groups[1].Vectors[engine.ReleasedSum] = missingVector{}
		s.state.Pool.GetSeed(1).GetState().Aggregator.Buffer.IsLost = true
		// Only deferFailedStep calls gatherSum.
		errDeferred := errors.New("the step was deferred")
		s.gatherSum = func(uint64) (*seedSum, error) { return nil, errDeferred }
		sum := seedSums{}.getSum(1)
		for index := range s.updates {
			s.plan.AddDelta(sum.vectors, index, fillVector(1))
		}
		_, _, err := s.advanceSeed(t.Context(), 1, sum)
		require.True(t, errors.Is(err, errDeferred) || errors.Is(err, blob.ErrNotFound), "advanceSeed returned %v, expected errDeferred or blob.ErrNotFound", err)
		return errors.Is(err, errDeferred)
	}
	require.True(t, isStepDeferred(true), "advanceSeed did not defer the failed step with defersAnyFailure")
	isDeferred := isStepDeferred(false)
	require.True(xfail.Mark(t), isDeferred, "advanceSeed did not defer the failed step of a marked group without defersAnyFailure")
}
