package grouping

import "github.com/acfl/acfl/internal/learn/tensor"

const (
	// OutlierSquaredRatio is the ratio of a squared norm or distance to the typical one from which its influence stops growing.
	OutlierSquaredRatio = 16
	// maxNoiseRatio is the largest valid ratio of CentroidNoise to SquaredRadius, which includes that noise.
	maxNoiseRatio = 4
)

// getNoiseCorrection returns what is subtracted from the centroid's squared distance to a point with squaredNorm.
// Without the limit, a seed whose only signature is an outlier would be nearest to every point on its side of the origin.
func (s *SeedState) getNoiseCorrection(squaredNorm float64) float64 {
	return min(s.CentroidNoise, OutlierSquaredRatio*squaredNorm)
}

// CorrectDistance returns the centroid's squaredDistance from a point with squaredNorm, without its estimation noise.
func (s *Seed) CorrectDistance(squaredDistance float32, squaredNorm float64) float64 {
	return clampStatistic(squaredDistance, 0) - s.state.getNoiseCorrection(squaredNorm)
}

// repairNoise replaces an invalid CentroidNoise, with which the seed would win the clients of all others.
func (s *SeedState) repairNoise() {
	if radius := s.SquaredRadius; radius != nil && s.CentroidNoise > maxNoiseRatio*radius.Value {
		s.CentroidNoise = radius.Value / max(s.CentroidMass, 1)
	}
}

// getOutlierLimit returns the squared norm from which a vector is far larger than the seed's signatures.
func (s *SeedState) getOutlierLimit(squaredCentroidNorm float64) float64 {
	return OutlierSquaredRatio * (squaredCentroidNorm + s.SquaredRadius.GetValue())
}

func computeSquaredNorm(vector []float32) float64 {
	return clampStatistic(tensor.Dot(vector, vector), 0)
}
