package grouping

import (
	"math"
	"slices"
)

const (
	// runningMemory is the mass or count that a running statistic remembers.
	runningMemory = 100
	// maxStatistic bounds every number that a client can influence, so that products stay finite.
	maxStatistic = 1e30
	// minDivisor is the floor of every divisor that a client can influence.
	minDivisor = 1e-30
)

// clampStatistic maps value into [low, maxStatistic], and NaN to maxStatistic.
func clampStatistic[T float32 | float64](value T, low float64) float64 {
	if math.IsNaN(float64(value)) {
		return maxStatistic
	}
	return min(max(float64(value), low), maxStatistic)
}

// ComputeMedian returns the lower median of values, or 0 if there are none.
func ComputeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// addValue returns the mean after one more value. The receiver may be nil.
func (m *RunningMean) addValue(value, weight float64) *RunningMean {
	mass := min(m.GetMass(), runningMemory) + weight
	return &RunningMean{Value: m.GetValue() + (value-m.GetValue())*weight/mass, Mass: mass}
}

// getEstimate returns nil if the mean has had no value.
func (m *RunningMean) getEstimate() *float64 {
	if m.GetMass() == 0 {
		return nil
	}
	return new(m.Value)
}

// addBatch returns the median after a batch of count positive values with that median. The receiver may be nil.
// The estimate moves towards the batch's median on a logarithmic scale. A batch that is smaller
// than the remembered count is first limited to a factor of 2, which bounds an outlier's effect.
func (m *RunningMedian) addBatch(median, count float64) *RunningMedian {
	if count > m.GetCount() {
		return &RunningMedian{Value: median, Count: min(count+m.GetCount(), runningMemory)}
	}
	ratio := min(max(median/max(m.Value, minDivisor), 0.5), 2)
	value := max(m.Value, minDivisor) * math.Pow(ratio, count/(count+m.Count/4))
	return &RunningMedian{Value: value, Count: min(count+m.Count, runningMemory)}
}
