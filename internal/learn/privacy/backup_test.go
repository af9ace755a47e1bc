package privacy

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestBackupsAndOriginalShareOneBudget(t *testing.T) {
	m := NewMechanism(api.PrivacyOptions{Epsilon: 3.3, WindowSeconds: 21600})
	computeShare := func(derived *Mechanism) float64 {
		return math.Pow(float64(m.NoiseDeviation)/float64(derived.NoiseDeviation), 2)
	}
	total := computeShare(m.DeriveForOriginal())
	for number := range uint64(10_000) {
		total += computeShare(m.DeriveForBackup(1+number, [32]byte{}))
	}
	if total > 1 || total < 0.999 {
		t.Errorf("the releases of one sum use %v of its rho, expected just under 1", total)
	}
}

// A backup can be restored by any later release.
func TestBackupNoiseNeverChanges(t *testing.T) {
	noise := make([]int64, 4)
	NewMechanism(api.PrivacyOptions{Epsilon: 3.3, WindowSeconds: 21600}).DeriveForBackup(2, [32]byte{1}).AddNoise(noise)
	if expected := []int64{-6861056, 65495570, 61795881, 19124140}; !slices.Equal(noise, expected) {
		t.Errorf("the noise is %v, expected %v", noise, expected)
	}
}
