package engine

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestUnitSignatureWithZeroHalfIsTracked(t *testing.T) {
	for name, test := range map[string]struct {
		signatures    [2][]float32
		expectedShare float64
	}{
		"new data in the second half":      {[2][]float32{{0, 0, 0.6, 0.8}, {0, 0, 0.8, 0.6}}, 0},
		"new data in the first half":       {[2][]float32{{0.6, 0.8, 0, 0}, {0.8, 0.6, 0, 0}}, 0},
		"new data in the last quarter":     {[2][]float32{{0, 0, 0, 0, 0, 0, 0.6, 0.8}, {0, 0, 0, 0, 0, 0, 0.8, 0.6}}, 0},
		"repeated data in the second half": {[2][]float32{{0, 0, 0.6, 0.8}, {0, 0, 0.6, 0.8}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestTask(t, Values{0}, test.signatures[0])
			updates := c.newUpdates(1, 1, c.GetBase(1), Values{1})
			updates[0].Winner = 1
			for _, signature := range test.signatures {
				c.TaskTime += secondsPerDay
				epoch, sums := c.planEpoch(updates), Sums{}
				epoch.AddSignature(func(uint64) Sums { return sums }, 0, signature)
				epoch.recordSignatureNorms(1, c.Groups[1], sums)
			}
			state := c.Groups[1].Check
			require.True(t, len(state.TrackedClients) == 1 && state.EstimateRepeatingShare() == test.expectedShare,
				"%d clients are tracked with the repeating share %v, expected 1 with %v", len(state.TrackedClients), state.EstimateRepeatingShare(), test.expectedShare)
		})
	}
}
