package check

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRepeatingShareFollowsChangesOfSignatures(t *testing.T) {
	state := &State{}
	for _, step := range []struct {
		name                     string
		day                      float64
		firstClient, clientCount uint64
		norm                     float32
		expectedShare            float64
	}{
		{"no client has returned", 0, 0, 20, 1, 1},
		{"rounding errors", 1, 0, 20, 1.0001, 1},
		{"two clients have new data", 2, 0, 2, 2, 0.75},
		{"they repeat it for a day", 3, 0, 2, 2, 0.75},
		{"they repeat it for over a week", 10, 0, 2, 2, 1},
		{"other clients replace the departed ones", 40, 100, 20, 1, 1},
		{"the only one that returns has new data", 41, 100, 1, 2, 0},
	} {
		for index := range step.clientCount {
			state.RecordSignatureNorm(step.firstClient+index, step.norm, step.day*24*3600)
		}
		require.True(t, state.EstimateRepeatingShare() == step.expectedShare, "%s: the share is %v, expected %v", step.name, state.EstimateRepeatingShare(), step.expectedShare)
	}
}

func TestOneRepeatingClientDoesNotSetRepeatingShare(t *testing.T) {
	state := &State{}
	for client := range uint64(maxTrackedClientCount) {
		state.RecordSignatureNorm(client, 1, 0)
	}
	// Of those, only client 0 returns. It repeats its data, and 20 other clients have new data each day.
	for day := 1.0; day <= 20; day++ {
		state.RecordSignatureNorm(0, 1, day*24*3600)
		for index := range uint64(20) {
			state.RecordSignatureNorm(100+index, float32(day), day*24*3600)
		}
	}
	share := state.EstimateRepeatingShare()
	require.True(t, share <= 0.25, "the share is %v with 1 repeating client of 21, expected at most 0.25", share)
}

func TestErasureRemovesTrackedClient(t *testing.T) {
	state := &State{}
	state.RecordSignatureNorm(1, 1, 0)
	state.RecordSignatureNorm(2, 1, 0)
	state.EraseClient(1)
	require.True(t, len(state.TrackedClients) == 1 && state.TrackedClients[0].Client == 2, "the tracked clients are %v, expected only client 2", state.TrackedClients)
}
