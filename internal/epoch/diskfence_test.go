package epoch

import (
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestOwnerKeepsNoStepAfterFenceOfDisk(t *testing.T) {
	runner := &Runner{planning: semaphore.NewWeighted(1), sealed: &sealedEpoch{steps: map[uint64]seedStep{1: {voters: []uint64{1, 2, 3}}}}}
	require.Value(runner.handleForgetSteps(t.Context(), 3, nil))
	require.True(t, len(runner.sealed.steps) == 0, "%d steps remain, expected 0", len(runner.sealed.steps))
}
