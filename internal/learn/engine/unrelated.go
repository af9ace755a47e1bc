package engine

import (
	"math"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// unrelatedMass replaces the BaseMass of an update that State.isUnrelated accepts. Such an update has little weight.
const unrelatedMass = -2

// isUnrelated reports whether a client of the group id lies outside the variation of its clients, and undoes what they have learned.
// The first alone is no harm: a client with another vocabulary or a rare label trains other parameters.
func (s *State) isUnrelated(id uint64, signature, deltaSketch []float32) bool {
	seed, threshold := s.Pool.GetSeed(id), s.Groups[id].Check.ComputeUnrelatedThreshold()
	if math.IsInf(threshold, -1) {
		return false
	}
	centroid, squaredNorm := seed.GetCentroid(), s.measureReliableNorm(seed)
	projection := float64(tensor.Dot(signature, centroid)) / squaredNorm
	if squaredNorm == 0 || projection >= threshold {
		return false
	}
	// A vector's deviation along the centroid, relative to its norm, is this if the vector is isotropic noise.
	chanceCosine := 1 / math.Sqrt(float64(min(len(signature), s.Layout.ParameterCount)))
	exceedsChance := func(component float64, squaredLength float32) bool {
		return component > check.UnrelatedDeviations*chanceCosine*math.Sqrt(float64(squaredLength))
	}
	// The centroid is a gradient at the initial model, so a delta along it leads back there.
	norm := math.Sqrt(squaredNorm)
	return exceedsChance((1-projection)*norm, tensor.SquaredDistance(signature, centroid)) &&
		exceedsChance(float64(tensor.Dot(deltaSketch, centroid))/norm, tensor.Dot(deltaSketch, deltaSketch))
}

// measureReliableNorms returns the result of measureReliableNorm for each group.
func (s *State) measureReliableNorms() map[uint64]float64 {
	squaredNorms := map[uint64]float64{}
	for _, seed := range s.Pool.ListGroups() {
		squaredNorms[seed.ID] = s.measureReliableNorm(seed)
	}
	return squaredNorms
}

// measureReliableNorm returns the squared norm of the centroid without its estimation noise, or 0 if the centroid does not locate the group's clients.
func (s *State) measureReliableNorm(seed *grouping.Seed) float64 {
	state := seed.GetState()
	if s.Privacy != nil || state.CentroidMass == 0 || state.Composite || seed.HasDominantClient() || s.Pool.IsAnchored(seed) || s.Groups[seed.ID].Check.HasDrifted(s.TaskTime) {
		return 0
	}
	squaredNorm := float64(tensor.Dot(seed.GetCentroid(), seed.GetCentroid())) - state.CentroidNoise
	if squaredNorm < max(maxNoisyNormShare*state.SquaredRadius.GetValue(), state.CentroidNoise) {
		return 0
	}
	return squaredNorm
}
