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
	// rows share the matrix's memory.
	rows [][]float32
	// basis holds orthonormal or zero vectors, and projections the product of the matrix with each of them.
	basis, projections [][]float32
	// values are in ascending order. Column i of vectors is the right singular vector of values[i], in basis.
	values  []float64
	vectors mat.Dense
}

// computeSpectrum returns nil if the squares of matrix are outside the range of float32.
func computeSpectrum(matrix []float32, columnCount int) *spectrum {
	s := &spectrum{rows: slices.Collect(slices.Chunk(matrix, columnCount))}
	random := rand.New(rand.NewPCG(1, 1))
	for range min(maxRank, len(s.rows), columnCount) {
		s.basis = append(s.basis, make([]float32, columnCount))
		s.projections = append(s.projections, tensor.DrawNormal(random, len(s.rows), 1))
	}
	s.refineBasis()
	s.refineBasis()

	gram := mat.NewSymDense(len(s.basis), nil)
	for left, projection := range s.projections {
		for right := range left + 1 {
			gram.SetSym(left, right, float64(tensor.Dot(projection, s.projections[right])))
		}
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

// visitPairs calls visit for each row and each vector of basis.
func (s *spectrum) visitPairs(visit func(row, vector []float32, projection *float32)) {
	for rowIndex, row := range s.rows {
		for index, vector := range s.basis {
			visit(row, vector, &s.projections[index][rowIndex])
		}
	}
}

// refineBasis is one step of subspace iteration.
func (s *spectrum) refineBasis() {
	orthonormalize(s.projections)
	for _, vector := range s.basis {
		clear(vector)
	}
	s.visitPairs(func(row, vector []float32, projection *float32) { tensor.Axpy(*projection, row, vector) })
	orthonormalize(s.basis)
	s.visitPairs(func(row, vector []float32, projection *float32) { *projection = tensor.Dot(row, vector) })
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
	if len(s.basis) < min(len(s.rows), len(s.rows[0])) {
		level = max(limit, s.values[oversampling])
	}
	var weighted, removal mat.Dense
	weighted.Apply(func(_, column int, value float64) float64 { return value * (1 - level/max(s.values[column], level)) }, &s.vectors)
	removal.Mul(&weighted, s.vectors.T())
	basis := slices.Clone(s.basis)
	for index := range basis {
		s.basis[index] = make([]float32, len(basis[index]))
		for other, vector := range basis {
			tensor.Axpy(float32(removal.At(index, other)), vector, s.basis[index])
		}
	}
	s.visitPairs(func(row, vector []float32, projection *float32) { tensor.Axpy(-*projection, vector, row) })
	for _, row := range s.rows {
		tensor.Scale(float32(limit/level), row)
	}
}
