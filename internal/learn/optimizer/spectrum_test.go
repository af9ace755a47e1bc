package optimizer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/mat"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// drawMatrix returns a sum of rank outer products, whose norms fall by Zipf's law from about 1.
func drawMatrix(rowCount, columnCount, rank int) []float32 {
	random, matrix := rand.New(rand.NewPCG(2, 2)), make([]float32, rowCount*columnCount)
	for index := range rank {
		direction := tensor.DrawNormal(random, columnCount, 1/float64(1+index)/math.Sqrt(float64(len(matrix))))
		for row := range slices.Chunk(matrix, columnCount) {
			tensor.Axpy(float32(random.NormFloat64()), direction, row)
		}
	}
	return matrix
}

func computeExactValues(matrix []float32, columnCount int) []float64 {
	dense := mat.NewDense(len(matrix)/columnCount, columnCount, nil)
	dense.Apply(func(row, column int, _ float64) float64 { return float64(matrix[row*columnCount+column]) }, dense)
	var decomposition mat.SVD
	decomposition.Factorize(dense, mat.SVDNone)
	return decomposition.Values(nil)
}

func TestClippingOfALowRankMatrixIsExact(t *testing.T) {
	const limit = 0.2
	for _, test := range []struct{ rowCount, columnCount, rank, rowStride int }{
		{1, 50, 3, 1}, {50, 1, 3, 1}, {8, 300, 20, 1}, {300, 8, 20, 1}, {200, 100, 1, 1}, {200, 100, 10, 1}, {320, 40, 5, maxRank},
	} {
		matrix := drawMatrix(test.rowCount, test.columnCount, test.rank)
		tensor.Scale(float32(test.rowStride), matrix)
		for row := range test.rowCount {
			if row%test.rowStride != 0 {
				clear(matrix[row*test.columnCount:][:test.columnCount])
			}
		}
		original := computeExactValues(matrix, test.columnCount)
		computeSpectrum(matrix, test.columnCount).clipValues(limit)
		for index, actual := range computeExactValues(matrix, test.columnCount) {
			if expected := min(original[index], limit); math.Abs(actual-expected) > 1e-3 {
				t.Errorf("%+v: singular value %d is %v, expected %v", test, index, actual, expected)
			}
		}
	}
}

func TestClippingBoundsTheSpectralNormAtFullRank(t *testing.T) {
	for _, limit := range []float64{0.3, 0.1, 0.01} {
		matrix := drawMatrix(400, 100, 100)
		computeSpectrum(matrix, 100).clipValues(limit)
		expectWithin(t, fmt.Sprint("the spectral norm over ", limit), computeExactValues(matrix, 100)[0]/limit, 0.99, 1.5)
	}
}

func BenchmarkClipEmbedding(b *testing.B) {
	matrix := drawMatrix(15000, 96, 96)
	for b.Loop() {
		computeSpectrum(slices.Clone(matrix), 96).clipValues(0.1)
	}
}
