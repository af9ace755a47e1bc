// Package privacy holds the arithmetic of a task with user-level differential privacy. docs/privacy.md states the guarantee.
//
// The argument has four steps, and each has one implementation:
//
//  1. A client has at most one update in a window. Its gap is the number of windows since its last one, at most MaxGap.
//     So in any n consecutive windows its gaps add up to at most n + MaxGap - 1 (Schedule, which the ledger enforces).
//  2. An update adds an integer vector of norm at most MaxContributionNorm * sqrt(gap / MaxGap) to the exact sum
//     of one group and one window (aggregator.Private). Other updates affect that vector and that group only through earlier releases.
//  3. Every such sum, even an empty one, is published at most once, with discrete Gaussian noise (Mechanism.AddNoise).
//     The update therefore costs gap times the rho of one window, in zero-concentrated differential privacy.
//     A sum that backups hold divides that cost between its release and theirs (backup.go).
//  4. All else that clients see is a function of the noisy sums and of the grouping cohort (engine/private.go).
//
// Gaps and groups depend on earlier releases. The bound of step 1 holds for every history, so the costs still add:
// Feldman and Zrnic, "Individual Privacy Accounting via a Renyi Filter", arXiv:2008.11193.
package privacy

import (
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"

	"github.com/acfl/acfl/api"
)

// MaxContributionNorm bounds the norm of the integer vector of an update whose gap is MaxGap.
const MaxContributionNorm = 1 << 20

// Mechanism is the calibration of one private task. It is immutable.
type Mechanism struct {
	Schedule
	Options api.PrivacyOptions
	// NoiseDeviation is the parameter sigma of the discrete Gaussian distribution.
	NoiseDeviation uint64
	// GenerateKey returns the key of one release's noise. Only a test replaces it.
	GenerateKey func() [32]byte
}

// NewMechanism returns the mechanism of a task that was never restored. options are those of a task.Task.
func NewMechanism(options api.PrivacyOptions) *Mechanism {
	// A period that starts within a window overlaps one more.
	windowCount := math.Ceil(api.PrivacyPeriodSeconds/float64(options.WindowSeconds)) + 1
	windowRho := ComputeRho(options.Epsilon) / (windowCount + MaxGap - 1)
	return &Mechanism{
		Schedule: Schedule{DurationMilliseconds: 1000 * options.WindowSeconds}, Options: options,
		NoiseDeviation: uint64(math.Ceil(MaxContributionNorm / math.Sqrt(2*MaxGap*windowRho))), GenerateKey: generateKey,
	}
}

func generateKey() (key [32]byte) {
	cryptorand.Read(key[:])
	return key
}

// AddNoise adds independent noise to each of sums. The key is never stored, so no state or backup can reproduce the noise.
func (m *Mechanism) AddNoise(sums []int64) {
	source := sampler{rand.New(rand.NewChaCha8(m.GenerateKey()))}
	for index := range sums {
		sums[index] += source.drawGaussian(m.NoiseDeviation)
	}
}

// DescribeBudget returns the status at a task time.
func (m *Mechanism) DescribeBudget(taskTimeMilliseconds uint64) *api.PrivacyStatus {
	window, ratio := m.GetWindow(taskTimeMilliseconds), MaxContributionNorm/float64(m.NoiseDeviation)
	return &api.PrivacyStatus{
		PrivacyOptions: m.Options, Delta: api.PrivacyDelta, Window: window,
		WindowRemainingSeconds: float64(m.CountRemainingMilliseconds(taskTimeMilliseconds)) / 1000,
		SpentEpsilon:           ComputeEpsilon(float64(window) * ratio * ratio / (2 * MaxGap)),
	}
}

// ExceedsNoise reports whether a group's mean noisy mass shows that it has clients.
func ExceedsNoise(meanMass float64) bool { return meanMass > noiseMass }
