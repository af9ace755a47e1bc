package privacy

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

var sampleCount = flag.Int("privacy.samples", 200_000, "sample count of each test of the noise")

func TestEpsilonMatchesPublishedValues(t *testing.T) {
	// Xu et al., arXiv:2305.18465, convert 0.81 to 8.9.
	for rho, expected := range map[float64]float64{0.81: 8.92, 0.125: 3.24} {
		if epsilon := ComputeEpsilon(rho); math.Abs(epsilon-expected) > 0.01 {
			t.Errorf("rho %v gives epsilon %v, expected %v", rho, epsilon, expected)
		}
	}
}

// The continuous Gaussian mechanism has an exact delta (Balle and Wang, arXiv:1805.06530), which no valid conversion can be below.
func TestRhoIsValidForTheGaussianMechanism(t *testing.T) {
	for _, epsilon := range []float64{0.1, 1, 3.3, 20} {
		ratio := math.Sqrt(2 * ComputeRho(epsilon))
		delta := (math.Erfc((epsilon/ratio-ratio/2)/math.Sqrt2) - math.Exp(epsilon)*math.Erfc((epsilon/ratio+ratio/2)/math.Sqrt2)) / 2
		if delta > api.PrivacyDelta || delta < api.PrivacyDelta/20 {
			t.Errorf("epsilon %v has the exact delta %v, expected slightly less than %v", epsilon, delta, api.PrivacyDelta)
		}
	}
}

func TestNoHistoryExceedsEpsilonInAPeriod(t *testing.T) {
	const periodMilliseconds = 1000 * api.PrivacyPeriodSeconds
	for _, windowSeconds := range []uint64{3600, 6 * 3600, 7 * 24 * 3600, api.PrivacyPeriodSeconds} {
		m, random, maxEpsilon := NewMechanism(api.PrivacyOptions{Epsilon: 3.3, WindowSeconds: windowSeconds}), rand.New(rand.NewPCG(1, 1)), 0.0
		for trial := range 100 {
			var lastWindow, gapSum uint64
			start, stepCount := 5*periodMilliseconds+random.Uint64N(periodMilliseconds), uint64(1)<<(trial%12)
			for time := start; time <= start+periodMilliseconds; time += periodMilliseconds / stepCount {
				gapSum += m.ComputeGap(m.GetWindow(time), lastWindow)
				lastWindow = m.GetWindow(time)
			}
			maxEpsilon = max(maxEpsilon, ComputeEpsilon(float64(gapSum)/MaxGap*math.Pow(MaxContributionNorm/float64(m.NoiseDeviation), 2)/2))
		}
		if maxEpsilon > 3.3 || maxEpsilon < 3.29 {
			t.Errorf("with window_s %d the largest epsilon is %v, expected 3.3", windowSeconds, maxEpsilon)
		}
	}
}

func drawNoise(deviation uint64) []int64 {
	samples := make([]int64, *sampleCount)
	(&Mechanism{NoiseDeviation: deviation, GenerateKey: func() [32]byte { return [32]byte{} }}).AddNoise(samples)
	return samples
}

func TestNoiseHasTheDiscreteGaussianProbabilities(t *testing.T) {
	const deviation = 3
	counts := map[int64]float64{}
	for _, sample := range drawNoise(deviation) {
		counts[sample]++
	}
	for value := -4.0 * deviation; value <= 4*deviation; value++ {
		expected := float64(*sampleCount) * math.Exp(-value*value/(2*deviation*deviation)) / (deviation * math.Sqrt(2*math.Pi))
		if count := counts[int64(value)]; math.Abs(count-expected) > 4*math.Sqrt(expected) {
			t.Errorf("value %v has count %v, expected %.0f", value, count, expected)
		}
	}
}

func TestNoiseHasGaussianMomentsOverTheRangeOfOptions(t *testing.T) {
	for _, options := range []api.PrivacyOptions{{Epsilon: 0.1, WindowSeconds: 1}, {Epsilon: 3.3, WindowSeconds: 21600}, {Epsilon: 1e6, WindowSeconds: api.PrivacyPeriodSeconds}} {
		var variance, kurtosis float64
		deviation, count := NewMechanism(options).NoiseDeviation, float64(*sampleCount)
		for _, sample := range drawNoise(deviation) {
			square := math.Pow(float64(sample)/float64(deviation), 2)
			variance, kurtosis = variance+square/count, kurtosis+square*square/count
		}
		t.Logf("deviation %d: variance %.4f, kurtosis %.3f", deviation, variance, kurtosis)
		if math.Abs(variance-1) > 4*math.Sqrt(2/count) || math.Abs(kurtosis-3) > 4*math.Sqrt(96/count) {
			t.Error("expected variance 1 and kurtosis 3")
		}
	}
}

func TestEachReleaseHasNewNoise(t *testing.T) {
	m, first, second := NewMechanism(api.PrivacyOptions{Epsilon: 3.3, WindowSeconds: 21600}), make([]int64, 4), make([]int64, 4)
	m.AddNoise(first)
	if m.AddNoise(second); slices.Equal(first, second) {
		t.Errorf("two releases have the noise %v", first)
	}
}

func TestEmptyWindowOfALargeGroupAddsNoNoise(t *testing.T) {
	for mass, expected := range map[float64]float64{8: 0, 1000: deltaGain + velocityGain} {
		step := Step{DeltaSum: []float32{1000}, Mass: mass, MeanMass: 1000, Model: []float32{0}, Velocity: []float32{0}}
		if step.UpdateModel(); math.Abs(float64(step.Model[0])-expected) > 0.001 {
			t.Errorf("mass %v moves the model by %v, expected %v", mass, step.Model[0], expected)
		}
	}
}

// trainQuadratic returns the mean squared distance from the optimum, which is zero. A client's delta is curvature times the way there.
func trainQuadratic(step *Step, mass, curvature float64, windowCount int) float64 {
	random := rand.New(rand.NewPCG(1, uint64(windowCount)))
	for range windowCount {
		step.Mass, step.MeanMass, step.DeltaSum = mass, mass, tensor.DrawNormal(random, len(step.Model), 1)
		tensor.Axpy(float32(-mass*curvature), step.Model, step.DeltaSum)
		step.UpdateModel()
	}
	return float64(tensor.Dot(step.Model, step.Model)) / float64(len(step.Model))
}

func newQuadraticStep() *Step {
	return &Step{Model: slices.Repeat([]float32{1}, 1024), Velocity: make([]float32, 1024)}
}

func TestStepBacksOffIfClientsReachTheOptimum(t *testing.T) {
	if distance := trainQuadratic(newQuadraticStep(), 1e4, 1, 30); !(distance < 0.01) {
		t.Errorf("the squared distance went from 1 to %v", distance)
	}
}

func TestStepAnnealsUntilTheGroupGrows(t *testing.T) {
	step := newQuadraticStep()
	if early, late := trainQuadratic(step, 128, 0.005, 60), trainQuadratic(step, 128, 0.005, 200); late > early/4 {
		t.Errorf("the squared distance went from %v to %v, expected a quarter at most", early, late)
	}
	if step.MeanMass *= 10; step.updateAnnealing(0) != 1 {
		t.Error("a group of ten times the mass does not take a full step")
	}
}
