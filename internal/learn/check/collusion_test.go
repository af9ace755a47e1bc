package check

import (
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// Each trial has a new State, so no earlier failure has raised its quorum.
func TestColludingFifthPassesNoFirstBadCandidate(t *testing.T) {
	random, passedIndex := rand.New(rand.NewPCG(1, 2)), -1
	for index := 0; index < 100_000 && passedIndex < 0; index++ {
		result := runTrial(&State{}, func(client int) Report {
			if random.IntN(5) == 0 {
				return newReport(client, -0.01, -0.01, -0.01)
			}
			rise := 0.1 + 0.02*random.NormFloat64()
			return newReport(client, rise/4, rise/2, rise)
		})
		if result.Verdict == Result_VERDICT_PASSED {
			passedIndex = index
		}
	}
	require.True(xfail.Mark(t), passedIndex < 0, "bad candidate %d passed", passedIndex)
}
