// Package tensor implements the safetensors format, the wire encodings and the vector kernels.
//
// Kernel results depend on the CPU in their last bits (summation order, fused multiply-add),
// so replicated state must never be derived from them on more than one node.
package tensor

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Dot returns the inner product of a and b, which must have equal lengths.
func Dot(a, b []float32) float32 {
	checkLengths(len(a), len(b))
	var s0, s1, s2, s3 float32
	for ; len(a) >= 4 && len(b) >= 4; a, b = a[4:], b[4:] {
		s0 += a[0] * b[0]
		s1 += a[1] * b[1]
		s2 += a[2] * b[2]
		s3 += a[3] * b[3]
	}
	for i := range a {
		s0 += a[i] * b[i]
	}
	return s0 + s1 + s2 + s3
}

// SquaredDistance returns the squared Euclidean distance of a and b, which must have equal lengths.
func SquaredDistance(a, b []float32) float32 {
	checkLengths(len(a), len(b))
	var sum float32
	for i := range a {
		difference := a[i] - b[i]
		sum += difference * difference
	}
	return sum
}

// Axpy adds alpha*x to y. x and y must have equal lengths.
func Axpy(alpha float32, x, y []float32) {
	checkLengths(len(x), len(y))
	for i, value := range x {
		y[i] += alpha * value
	}
}

// Scale multiplies x by alpha in place.
func Scale(alpha float32, x []float32) {
	for i := range x {
		x[i] *= alpha
	}
}

// IsFinite reports whether x holds neither a NaN nor an infinity.
func IsFinite(x []float32) bool {
	for _, value := range x {
		if value-value != 0 {
			return false
		}
	}
	return true
}

// EncodeFloats returns a little-endian copy of x.
func EncodeFloats(x []float32) []byte {
	data := make([]byte, 4*len(x))
	for i, value := range x {
		binary.LittleEndian.PutUint32(data[4*i:], math.Float32bits(value))
	}
	return data
}

// DecodeFloats returns a copy of the little-endian values in data.
func DecodeFloats(data []byte) ([]float32, error) {
	if len(data)%4 != 0 {
		return nil, fmt.Errorf("float32 data length %d is not a multiple of 4", len(data))
	}
	x := make([]float32, len(data)/4)
	for i := range x {
		x[i] = math.Float32frombits(binary.LittleEndian.Uint32(data[4*i:]))
	}
	return x, nil
}

func checkLengths(first, second int) {
	if first != second {
		panic(fmt.Sprintf("tensor: operand lengths %d and %d differ", first, second))
	}
}
