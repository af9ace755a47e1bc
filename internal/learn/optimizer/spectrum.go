package optimizer

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/mat"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// maxRank is the number of singular values that are computed. Each costs 5 multiplications for each parameter.
	maxRank = 20
	// oversampling is the number of the smallest of them that are too inaccurate to bound the remaining ones.
	oversampling = 4
)

// spectrum is a matrix with its largest singular values, from randomized subspace iteration
// (Halko, Martinsson and Tropp). It is exact for a matrix whose rank is less than maxRank - oversampling.
type spectrum struct {
	matrix                      []float32
	rowCount, columnCount, rank int
	// basis has rank orthonormal or zero rows, and projections is the product of matrix with its transpose.
	basis, projections []float32
	// values are in ascending order. Column i of vectors is the right singular vector of values[i], in basis.
	values  []float64
	vectors mat.Dense
}

// computeSpectrum returns nil if the squares of matrix are outside the range of float32. The result shares matrix.
func computeSpectrum(matrix []float32, columnCount int) *spectrum {
	s := &spectrum{matrix: matrix, rowCount: len(matrix) / columnCount, columnCount: columnCount}
	s.rank = min(maxRank, s.rowCount, columnCount)
	s.basis, s.projections = make([]float32, s.rank*columnCount), make([]float32, s.rowCount*s.rank)
	random := rand.NewPCG(1, 1)
	for index := range s.projections {
		s.projections[index] = float32(int32(random.Uint64()))
	}
	s.refineBasis()
	s.refineBasis()

	products, gram := make([]float32, s.rank*s.rank), mat.NewSymDense(s.rank, nil)
	tensor.AddProduct(products, s.transposeProjections(), s.projections, s.rank)
	for index, product := range products {
		gram.SetSym(index/s.rank, index%s.rank, float64(product))
	}
	var eigen mat.EigenSym
	if trace := gram.Trace(); !(trace > 0 && trace < math.MaxFloat32) || !eigen.Factorize(gram, true) {
		return nil
	}
	eigen.VectorsTo(&s.vectors)
	for _, value := range eigen.Values(nil) {
		s.values = append(s.values, math.Sqrt(max(value, 0)))
	}
	return s
}

func (s *spectrum) transposeProjections() tensor.Strided {
	return tensor.Strided{Values: s.projections, RowStride: 1, ColumnStride: s.rank}
}

// refineBasis is one step of subspace iteration.
func (s *spectrum) refineBasis() {
	// At norm 1, the squares of the basis are in the range of those of the matrix.
	tensor.Scale(float32(1/math.Sqrt(float64(tensor.Dot(s.projections, s.projections)))), s.projections)
	clear(s.basis)
	tensor.AddProduct(s.basis, s.transposeProjections(), s.matrix, s.columnCount)
	orthonormalize(slices.Collect(slices.Chunk(s.basis, s.columnCount)))
	transposed := make([]float32, len(s.basis))
	for index, value := range s.basis {
		transposed[index%s.columnCount*s.rank+index/s.columnCount] = value
	}
	clear(s.projections)
	tensor.AddProduct(s.projections, tensor.Strided{Values: s.matrix, RowStride: s.columnCount, ColumnStride: 1}, transposed, s.rank)
}

// orthonormalize is Gram-Schmidt with reorthogonalization. A vector that depends on the earlier ones becomes zero.
func orthonormalize(vectors [][]float32) {
	for index, vector := range vectors {
		var norms [2]float64
		for pass := range norms {
			for _, earlier := range vectors[:index] {
				tensor.Axpy(-tensor.Dot(earlier, vector), earlier, vector)
			}
			norms[pass] = math.Sqrt(float64(tensor.Dot(vector, vector)))
		}
		// If the second pass shortens it much, the first left only rounding errors.
		if norms[1] > norms[0]/2 {
			tensor.Scale(float32(1/norms[1]), vector)
		} else {
			clear(vector)
		}
	}
}

func (s *spectrum) getLargestValue() float64 { return s.values[len(s.values)-1] }

// clipValues lowers the matrix's singular values to at most limit.
func (s *spectrum) clipValues(limit float64) {
	// The values that were not computed can be as large as the smallest accurate one, so the whole matrix is then scaled.
	level := limit
	if s.rank < min(s.rowCount, s.columnCount) {
		level = max(limit, s.values[oversampling])
	}
	var weighted, removal mat.Dense
	weighted.Apply(func(_, column int, value float64) float64 { return value * (1 - level/max(s.values[column], level)) }, &s.vectors)
	removal.Mul(&weighted, s.vectors.T())
	factors, removed := make([]float32, s.rank*s.rank), make([]float32, len(s.basis))
	for index := range factors {
		factors[index] = -float32(removal.At(index/s.rank, index%s.rank))
	}
	tensor.AddProduct(removed, tensor.Strided{Values: factors, RowStride: s.rank, ColumnStride: 1}, s.basis, s.columnCount)
	tensor.AddProduct(s.matrix, tensor.Strided{Values: s.projections, RowStride: s.rank, ColumnStride: 1}, removed, s.columnCount)
	if level > limit {
		tensor.Scale(float32(limit/level), s.matrix)
	}
}
