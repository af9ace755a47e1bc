package tensor

import (
	"slices"
	"testing"
)

func TestSquaresDoNotDependOnTheRunLength(t *testing.T) {
	// Indexes 40 to 44 belong to no tensor.
	delta := slices.Repeat([]float32{3}, 65)
	var g Geometry
	g.AddTensor(0, []int{2, 20}, delta[:40])
	g.AddTensor(45, []int{20}, delta[45:])
	expected := []float32{180, 180, 144, 36}
	for runLength := 1; runLength <= len(delta); runLength++ {
		sums := make([]float32, g.CountRows())
		for offset := 0; offset < len(delta); offset += runLength {
			g.AddSquares(sums, offset, delta[offset:min(offset+runLength, len(delta))])
		}
		if !slices.Equal(sums, expected) {
			t.Errorf("runs of %d give %v, expected %v", runLength, sums, expected)
		}
	}
}

func TestRowSquaresMatchThePortableKernel(t *testing.T) {
	for rowLength := 1; rowLength < 40; rowLength++ {
		values, actual, expected := generateValues(1, 3*rowLength), []float32{1, 2, 3}, []float32{1, 2, 3}
		addRowSquares(actual, values)
		addRowSquaresPortable(expected, values)
		for row := range expected {
			assertNear(t, "addRowSquares", actual[row], float64(expected[row]))
		}
	}
}
