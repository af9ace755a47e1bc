// Package tensor implements the safetensors format, the wire encodings and the vector kernels.
//
// Kernel results depend on the CPU in their last bits (summation order, fused multiply-add),
// so replicated state must never be derived from them on more than one node.
// Conversions between encodings are bit-identical on every CPU.
package tensor

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// Norms summarizes a vector.
type Norms struct {
	// MaxMagnitude is the largest absolute value. It is NaN if any value is NaN.
	MaxMagnitude float32
	SumOfSquares float32
}

// Combine returns the norms of the concatenation of two vectors.
func (n Norms) Combine(other Norms) Norms {
	return Norms{max(n.MaxMagnitude, other.MaxMagnitude), n.SumOfSquares + other.SumOfSquares}
}

// Measure returns the norms of x in one pass.
func Measure(x []float32) Norms {
	magnitudeBits, sumOfSquares := measure(x)
	return Norms{math.Float32frombits(magnitudeBits), sumOfSquares}
}

// IsFinite reports whether x holds neither a NaN nor an infinity.
func IsFinite(x []float32) bool {
	return isFiniteValue(Measure(x).MaxMagnitude)
}

// Dot returns the inner product of a and b, which must have equal lengths.
func Dot(a, b []float32) float32 {
	checkLengths(len(a), len(b))
	return dot(a, b)
}

// DotWide is Dot for values whose products can be outside the range of float32.
func DotWide(a, b []float32) (sum float64) {
	// Products that have underflowed are negligible in a sum of this magnitude.
	const minMagnitude = 0x1p-100
	if narrow := float64(Dot(a, b)); minMagnitude <= math.Abs(narrow) && math.Abs(narrow) <= math.MaxFloat32 {
		return narrow
	}
	if Measure(a).MaxMagnitude == 0 || Measure(b).MaxMagnitude == 0 {
		return 0
	}
	for i, value := range a {
		sum += float64(value) * float64(b[i])
	}
	return sum
}

// The dimensions of a Tile. Its 12 sums and 4 operands fill the AVX2 registers.
const (
	TileRows    = 3
	TileColumns = 4
)

// Tile holds the inner products of TileRows vectors with TileColumns others.
type Tile [TileRows][TileColumns]float32

// DotTile returns the inner product of each of rows with each of columns. All must have equal lengths.
// It loads 7 vectors where separate calls of Dot would load 24.
func DotTile(rows *[TileRows][]float32, columns *[TileColumns][]float32) (tile Tile) {
	for _, row := range rows {
		for _, column := range columns {
			checkLengths(len(row), len(column))
		}
	}
	if n := dotTilePrefix(&tile, rows, columns); n < len(rows[0]) {
		for i, row := range rows {
			for j, column := range columns {
				tile[i][j] += dotPortable(row[n:], column[n:])
			}
		}
	}
	return tile
}

// ScaleI8 sets destination to scale times the signed bytes of data. Both must have equal lengths.
func ScaleI8(destination []float32, data []byte, scale float32) {
	checkLengths(len(destination), len(data))
	decodeI8(destination, data, []float32{scale})
}

// SquaredDistance returns the squared Euclidean distance of a and b, which must have equal lengths.
func SquaredDistance(a, b []float32) float32 {
	checkLengths(len(a), len(b))
	return squaredDistance(a, b)
}

// Axpy adds alpha*x to y. x and y must have equal lengths.
func Axpy(alpha float32, x, y []float32) {
	checkLengths(len(x), len(y))
	axpy(alpha, x, y)
}

// AxpyWide is Axpy for an alpha that can be outside the range of float32, although its products with x are not.
func AxpyWide(alpha float64, x, y []float32) {
	if magnitude := math.Abs(alpha); 0x1p-126 <= magnitude && magnitude <= math.MaxFloat32 {
		Axpy(float32(alpha), x, y)
		return
	}
	for i, value := range x {
		y[i] += float32(alpha * float64(value))
	}
}

// prefetch starts to load x into the CPU's cache. The CPU cannot predict the rows that a sparse delta touches.
func prefetch[Element any](x []Element) {
	prefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(x))), len(x)*int(unsafe.Sizeof(x[0]))))
}

// Scale multiplies x by alpha in place.
func Scale(alpha float32, x []float32) {
	scale(alpha, x)
}

// EncodeFloats returns a little-endian copy of x.
func EncodeFloats(x []float32) []byte {
	data := make([]byte, 4*len(x))
	encodeF32(data, x)
	return data
}

// AliasFloats is EncodeFloats without the copy: the result may share the memory of x.
func AliasFloats(x []float32) []byte {
	if cpu.IsBigEndian {
		return EncodeFloats(x)
	}
	return viewBytes(x)
}

// AddEncodedFloats adds the little-endian values in data to sum.
func AddEncodedFloats(sum []float32, data []byte) error {
	if len(data) != 4*len(sum) {
		return fmt.Errorf("float32 data has %d bytes, expected %d", len(data), 4*len(sum))
	}
	Floats{Tensor: Tensor{DType: F32, Data: data}, length: len(sum)}.AddTo(sum, 1)
	return nil
}

// DecodeFloats returns a copy of the little-endian values in data.
func DecodeFloats(data []byte) ([]float32, error) {
	if len(data)%4 != 0 {
		return nil, fmt.Errorf("float32 data length %d is not a multiple of 4", len(data))
	}
	x := make([]float32, len(data)/4)
	decodeF32(x, data)
	return x, nil
}

// ShareFloats is DecodeFloats without the copy: the result may share the memory of data.
func ShareFloats(data []byte) ([]float32, error) {
	if x := viewFloats(data); x != nil && len(data)%4 == 0 {
		return x, nil
	}
	return DecodeFloats(data)
}

func encodeF32(destination []byte, x []float32) {
	if !cpu.IsBigEndian {
		copy(destination, viewBytes(x))
		return
	}
	for i, value := range x {
		binary.LittleEndian.PutUint32(destination[4*i:], math.Float32bits(value))
	}
}

func decodeF32(destination []float32, data []byte) {
	if !cpu.IsBigEndian {
		copy(viewBytes(destination), data)
		return
	}
	for i := range destination {
		destination[i] = math.Float32frombits(binary.LittleEndian.Uint32(data[4*i:]))
	}
}

func viewBytes(x []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(x))), 4*len(x))
}

// viewFloats returns the little-endian values in data without a copy, or nil if the byte order or the alignment requires one.
func viewFloats(data []byte) []float32 {
	first := unsafe.Pointer(unsafe.SliceData(data))
	if cpu.IsBigEndian || uintptr(first)%4 != 0 {
		return nil
	}
	return unsafe.Slice((*float32)(first), len(data)/4)
}

func checkLengths(first, second int) {
	if first != second {
		panic(fmt.Sprintf("tensor: operand lengths %d and %d differ", first, second))
	}
}
