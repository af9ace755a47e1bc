package tensor

import (
	"iter"
	"math"
	"sort"
)

// minRowLength joins shorter rows. The moment of a few parameters would show their error more than their curvature.
const minRowLength = 16

// Geometry divides the optimized parameters into rows, each of which has one second moment.
// A row is a slice along a tensor's first dimension: a token's embedding, a unit's weights, or a run of biases.
type Geometry struct {
	// Length is that of the parameter vector, which also holds the running statistics.
	Length int

	tensors                               []tensorRows
	rowCount, parameterCount, matrixCount int
	initialSquaredNorm                    float64
	// roundedSpans are the ascending parts of the parameter vector that RoundModel rounds.
	roundedSpans []Span
	hasOutliers  bool
}

// Span is a range of indexes in the parameter vector.
type Span struct{ Begin, End int }

// ComputeDot returns the dot product of two parameter vectors within s.
func (s Span) ComputeDot(left, right []float32) float64 {
	return float64(Dot(left[s.Begin:s.End], right[s.Begin:s.End]))
}

// Slice returns the part of a parameter vector within s.
func (s Span) Slice(vector []float32) []float32 { return vector[s.Begin:s.End] }

// Matrix is an optimized tensor. A vector is a matrix of one row.
type Matrix struct {
	Span
	ColumnCount  int
	StartsAtZero bool
	// masks is the result of FindMasks.
	masks []int
}

type tensorRows struct {
	Matrix
	rowLength, firstRow int
}

// AddTensor adds the tensor whose initial values start at offset in the parameter vector, after all earlier tensors.
func (g *Geometry) AddTensor(offset int, shape []int, initialValues []float32) {
	length := len(initialValues)
	if length == 0 {
		return
	}
	rowLength, columnCount := 1, length
	if len(shape) > 1 {
		rowLength, columnCount = length/shape[0], length/shape[0]
		g.matrixCount++
	}
	rowLength *= (minRowLength + rowLength - 1) / rowLength
	masks := FindMasks(initialValues)
	squaredNorm := Matrix{Span: Span{0, length}, masks: masks}.ComputeSquaredNorm(initialValues)
	matrix := Matrix{Span{offset, offset + length}, columnCount, squaredNorm == 0, masks}
	g.tensors = append(g.tensors, tensorRows{matrix, rowLength, g.rowCount})
	g.rowCount += (length + rowLength - 1) / rowLength
	g.parameterCount += length
	g.initialSquaredNorm += squaredNorm
	g.addRoundedSpans(offset, initialValues)
}

// CountParameters returns the number of optimized parameters.
func (g *Geometry) CountParameters() int { return g.parameterCount }

// CountMatrices returns the number of optimized tensors that have at least two dimensions.
func (g *Geometry) CountMatrices() int { return g.matrixCount }

// CountRows returns the length of a vector of moments.
func (g *Geometry) CountRows() int { return g.rowCount }

// ListRows yields each row with its index.
func (g *Geometry) ListRows() iter.Seq2[int, Span] {
	return func(yield func(int, Span) bool) {
		index := 0
		for _, rows := range g.tensors {
			for begin := rows.Begin; begin < rows.End; begin, index = begin+rows.rowLength, index+1 {
				if !yield(index, Span{begin, min(begin+rows.rowLength, rows.End)}) {
					return
				}
			}
		}
	}
}

// ListTensors yields each optimized tensor.
func (g *Geometry) ListTensors() iter.Seq[Matrix] {
	return func(yield func(Matrix) bool) {
		for _, rows := range g.tensors {
			if !yield(rows.Matrix) {
				return
			}
		}
	}
}

// AddSquares adds the square of each of values to its row's element of sums.
// values is the part of a delta that starts at offset.
func (g *Geometry) AddSquares(sums []float32, offset int, values []float32) {
	end := offset + len(values)
	for _, rows := range g.tensors[g.findTensor(offset):] {
		if rows.Begin >= end {
			return
		}
		begin, limit := max(offset, rows.Begin), min(end, rows.End)
		// At most three parts: the end of a row, whole rows, and the start of a row.
		for row := (begin - rows.Begin) / rows.rowLength; begin < limit; {
			rowCount := 1
			if begin == rows.Begin+row*rows.rowLength {
				rowCount = max(1, (limit-begin)/rows.rowLength)
			}
			part := values[begin-offset : min(limit, rows.Begin+(row+rowCount)*rows.rowLength)-offset]
			addRowSquares(sums[rows.firstRow+row:][:rowCount], part)
			begin, row = begin+len(part), row+rowCount
		}
	}
}

// AddRows adds coefficient times values, the part of a delta that starts at offset, to sum. It calls AddSquares with squareSums.
func (g *Geometry) AddRows(sum, squareSums []float32, coefficient float32, offset int, values []float32) {
	Axpy(coefficient, values, sum[offset:][:len(values)])
	g.AddSquares(squareSums, offset, values)
}

// findTensor returns the index of the first tensor that ends after offset.
func (g *Geometry) findTensor(offset int) int {
	return sort.Search(len(g.tensors), func(index int) bool { return g.tensors[index].End > offset })
}

// ComputeMean returns the mean, over the parameters, of a function of their row.
func (g *Geometry) ComputeMean(getValue func(index int) float64) (mean float64) {
	for index, row := range g.ListRows() {
		mean += getValue(index) * float64(row.End-row.Begin) / float64(g.parameterCount)
	}
	return mean
}

// MeasureScale returns the root mean square of the optimized parameters of model.
func (g *Geometry) MeasureScale(model []float32) float64 {
	var squaredNorm float64
	for _, rows := range g.tensors {
		squaredNorm += rows.ComputeSquaredNorm(model)
	}
	return math.Sqrt(squaredNorm / float64(g.parameterCount))
}

// GetInitialScale returns the root mean square of the initial parameters.
func (g *Geometry) GetInitialScale() float64 {
	return math.Sqrt(g.initialSquaredNorm / float64(g.parameterCount))
}
