package check

import (
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// Each trial has a new State, so no earlier failure has raised its quorum.
func TestColludingFifthRarelyPassesAFirstBadCandidate(t *testing.T) {
	const trialCount = 10_000
	random, passedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range trialCount {
		result := runTrial(&State{}, func(client int) Report {
			if random.IntN(5) == 0 {
				return newReport(client, -0.01, -0.01, -0.01)
			}
			rise := 0.1 + 0.02*random.NormFloat64()
			return newReport(client, rise/4, rise/2, rise)
		})
		if result.Verdict == Result_VERDICT_PASSED {
			passedCount++
		}
	}
	require.True(t, passedCount <= trialCount/2000, "%d of %d bad candidates passed, expected at most 1 in 2,000", passedCount, trialCount)
}
