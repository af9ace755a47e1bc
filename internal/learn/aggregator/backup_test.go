package aggregator

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// releaseClosedMass returns the mass of a closed window over the deviation of its noise, which is under a thousandth of it.
func releaseClosedMass(state *State) float64 {
	rule, vectors := newPrivateRule(1, 1), Sums{}
	rule.Mechanism.NoiseDeviation = 1000
	rule.Mechanism.GenerateKey = func() [32]byte { return [32]byte{1} }
	limbs{vectors.AllocateVector(ClosedSum, rule.CountSumValues()), windowLowBitCount}.addInteger(1, 1<<30)
	return rule.Release(state, vectors).Mass
}

// expectNoiseVariance compares the variance of the release of state with that of a sum without backups.
func expectNoiseVariance(t *testing.T, state *State, expectedRatio float64) {
	t.Helper()
	ordinary := NewState()
	ordinary.CloseWindow(0)
	ratio := math.Pow(releaseClosedMass(ordinary)/releaseClosedMass(state), 2)
	require.True(t, math.Abs(ratio/expectedRatio-1) < 0.01, "the noise has %.2f times the ordinary variance, expected %.2f", ratio, expectedRatio)
}

// The original has 0.8 of a sum's rho, and its first and second backup have 0.1 and 1/30.
const originalVariance, firstBackupVariance, secondBackupVariance = 1.25, 10, 30

func TestBackupOfClosedWindowAddsNoise(t *testing.T) {
	for isRestored, expectedRatio := range map[bool]float64{false: originalVariance, true: originalVariance + firstBackupVariance} {
		state := NewState()
		state.CloseWindow(0)
		state.CountBackup()
		if isRestored {
			state.AddBackupNoise()
		}
		expectNoiseVariance(t, state, expectedRatio)
	}
}

func TestMergeKeepsBackupsOfBothGroups(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		successor, folded := NewState(), NewState()
		folded.CountBackup()
		for _, state := range []*State{successor, folded} {
			state.CountBackup()
			state.AddBackupNoise()
			if isClosed {
				state.CloseWindow(0)
			}
		}
		newPrivateRule(1, 1).FoldBuffer(successor, Sums{}, folded, Sums{}, 1)
		if !isClosed {
			successor.CloseWindow(0)
		}
		backupCount := successor.ClosedWindow.Backups.GetCount()
		require.True(t, backupCount == 2, "the merged sum has %d backups, expected 2", backupCount)
		expectNoiseVariance(t, successor, originalVariance+firstBackupVariance+secondBackupVariance)
	}
}
