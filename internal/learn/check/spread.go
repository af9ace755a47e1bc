package check

import "math"

const (
	// A client can be unrelated to its group below minRelatedProjection. No report corrects that, so it is half of DefaultThreshold.
	// State.Spread leaves those projections out, and limits the others to maxProjection.
	minRelatedProjection, maxProjection = 0.25, 2
	// UnrelatedDeviations is the number of standard deviations by which its projection must also lie below the others'.
	UnrelatedDeviations = 4
	// State.Spread counts from minSpreadWeight, and remembers spreadMemory.
	minSpreadWeight, spreadMemory = 8, 100
	// SpreadSumCount is the length of the sums of AddProjection.
	SpreadSumCount = 3
)

// AddProjection adds the projection of a signature, from an update of that balance, to the sums of an epoch.
func AddProjection(sums []float32, projection, balance float64) {
	if projection >= minRelatedProjection {
		weight, value := math.Sqrt(balance), min(projection, maxProjection)
		sums[0], sums[1], sums[2] = sums[0]+float32(weight), sums[1]+float32(weight*value), sums[2]+float32(weight*value*value)
	}
}

// RecordProjections adds the sums of AddProjection, which may be nil, to Spread.
func (s *State) RecordProjections(sums []float32) {
	if sums == nil || sums[0] == 0 {
		return
	}
	former := s.Spread
	retention := min(spreadMemory/former.GetWeight(), 1)
	s.Spread = &Spread{
		Weight: retention*former.GetWeight() + float64(sums[0]), Sum: retention*former.GetSum() + float64(sums[1]),
		SquareSum: retention*former.GetSquareSum() + float64(sums[2]),
	}
}

// ComputeUnrelatedThreshold returns the projection below which a client is no part of the group's own variation.
// That variation can lie mostly along the centroid, as with label skew, while one model suits all clients.
func (s *State) ComputeUnrelatedThreshold() float64 {
	spread := s.Spread
	if spread.GetWeight() < minSpreadWeight {
		return math.Inf(-1)
	}
	mean := spread.Sum / spread.Weight
	threshold := mean - UnrelatedDeviations*math.Sqrt(max(spread.SquareSum/spread.Weight-mean*mean, 0))
	// A negative threshold shows that the variation reaches the projections that Spread leaves out.
	if threshold < 0 {
		return math.Inf(-1)
	}
	return min(threshold, minRelatedProjection)
}
