package review

import (
	"math"

	"github.com/acfl/acfl/internal/tensor"
)

// tileRows is the number of rows that stay in the cache while all others stream past them.
const tileRows = 16

// matrix is a dense float32 matrix, by rows. The two cubic operations are written on tensor.Dot
// because gonum's are float64 and use every core, and the reviewer has a budget of half of one.
type matrix [][]float32

func newMatrix(rowCount, columnCount int) matrix {
	values := make([]float32, rowCount*columnCount)
	rows := make(matrix, rowCount)
	for index := range rows {
		rows[index] = values[index*columnCount : (index+1)*columnCount]
	}
	return rows
}

// visitLowerTriangle visits every pair column <= row < size, after all pairs that are above it or
// to its left, in an order that reuses tileRows rows at a time.
func visitLowerTriangle(size int, visit func(row, column int)) {
	for start := 0; start < size; start += tileRows {
		end := min(start+tileRows, size)
		for column := range end {
			for row := max(start, column); row < end; row++ {
				visit(row, column)
			}
		}
	}
}

// computeGram returns the inner products of the rows.
func (m matrix) computeGram() matrix {
	gram := newMatrix(len(m), len(m))
	visitLowerTriangle(len(m), func(row, column int) {
		product := tensor.Dot(m[row], m[column])
		gram[row][column], gram[column][row] = product, product
	})
	return gram
}

// invertInPlace inverts a symmetric matrix whose eigenvalues are at least minEigenvalue > 0,
// through its Cholesky factor L.
func (m matrix) invertInPlace(minEigenvalue float32) {
	visitLowerTriangle(len(m), func(row, column int) {
		remainder := m[row][column] - tensor.Dot(m[row][:column], m[column][:column])
		if row == column {
			m[row][row] = float32(math.Sqrt(float64(max(remainder, minEigenvalue))))
		} else {
			m[row][column] = remainder / m[column][column]
		}
	})
	// transposed[j][i] is element (i, j) of the inverse of L.
	transposed := newMatrix(len(m), len(m))
	visitLowerTriangle(len(m), func(row, column int) {
		if row == column {
			transposed[row][row] = 1 / m[row][row]
		} else {
			transposed[column][row] = -tensor.Dot(m[row][column:row], transposed[column][column:row]) / m[row][row]
		}
	})
	visitLowerTriangle(len(m), func(row, column int) {
		product := tensor.Dot(transposed[row][row:], transposed[column][row:])
		m[row][column], m[column][row] = product, product
	})
}
