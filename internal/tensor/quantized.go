package tensor

import "math"

// QuantizedMatrix is a contiguous I8 copy of equally long rows. Scanning it reads a quarter of
// the bytes, and bounds the dot products with the original rows.
type QuantizedMatrix struct {
	rowLength int
	data      []byte
	scales    []float32
	// errorNorms[i] times the norm of x bounds the difference between the two products of x with row i.
	errorNorms []float64
}

// NewQuantizedMatrix copies rows, which must be finite and have equal lengths.
func NewQuantizedMatrix(rows [][]float32) *QuantizedMatrix {
	m := &QuantizedMatrix{scales: make([]float32, len(rows)), errorNorms: make([]float64, len(rows))}
	if len(rows) > 0 {
		m.rowLength = len(rows[0])
	}
	m.data = make([]byte, len(rows)*m.rowLength)
	decoded := make([]float32, m.rowLength)
	// The worst relative rounding error of the two float32 products together.
	roundingError := float64(m.rowLength+8) * 0x1p-23
	for i, row := range rows {
		checkLengths(len(row), m.rowLength)
		norms := Measure(row)
		m.scales[i] = computeI8Scale(norms)
		encodeI8(m.getRow(i), row, 1/m.scales[i])
		decodeI8(decoded, m.getRow(i), m.scales[i:i+1])
		m.errorNorms[i] = math.Sqrt(float64(SquaredDistance(row, decoded))) + roundingError*math.Sqrt(float64(norms.SumOfSquares))
	}
	return m
}

func (m *QuantizedMatrix) getRow(index int) []byte { return m.data[index*m.rowLength:][:m.rowLength] }

// AppendUpperBounds appends, for each row, a value that is at least Dot(x, row), by the Cauchy-Schwarz inequality.
func (m *QuantizedMatrix) AppendUpperBounds(bounds []float64, x []float32) []float64 {
	checkLengths(len(x), m.rowLength)
	norm := math.Sqrt(float64(dot(x, x)))
	for i, scale := range m.scales {
		bounds = append(bounds, float64(scale)*float64(dotI8(x, m.getRow(i)))+norm*m.errorNorms[i])
	}
	return bounds
}
