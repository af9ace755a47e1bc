package privacy

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// A few rows, such as those of the frequent tokens, have most of a delta's norm, while every row gets the same noise.
// Scaling them down before the clipping leaves more of the norm to the other rows. The scales are AdaGrad's, from the noisy sums.

const (
	// energyMemory is the number of releases that a row's energy remembers.
	energyMemory = 120
	// minScaledEnergy is the energy, relative to the mean, above which a row is scaled down.
	minScaledEnergy = 0.5
)

// UpdateRowEnergies adds to each row's energy the excess of its mean square in noisySum over that of noise with the given deviation.
func UpdateRowEnergies(geometry *tensor.Geometry, energies, noisySum []float32, deviation float64) {
	for index, row := range geometry.ListRows() {
		meanSquare := row.ComputeDot(noisySum, noisySum) / float64(row.End-row.Begin) / (deviation * deviation)
		energies[index] = (1-1.0/energyMemory)*energies[index] + float32(meanSquare-1)
	}
}

// ComputeRowScales returns a factor in (0, 1] for each row. It is 1 unless the row's energy exceeds two deviations of what noise alone gives.
func ComputeRowScales(geometry *tensor.Geometry, energies []float32) []float32 {
	scales, meanEnergy := make([]float32, len(energies)), geometry.ComputeMean(func(index int) float64 { return float64(energies[index]) })
	for index, row := range geometry.ListRows() {
		threshold := max(2*math.Sqrt(energyMemory/float64(row.End-row.Begin)), minScaledEnergy*meanEnergy)
		scales[index] = float32(math.Sqrt(threshold / max(float64(energies[index]), threshold)))
	}
	return scales
}
