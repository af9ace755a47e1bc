package catalog

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRoundingErrorIsRelativeToTheMovementOfEachRow(t *testing.T) {
	const rowLength = 100
	// The first and last rows are statistics, which no tensor of the geometry covers.
	movements := []float32{1e12, 1e-3, 0, 1, 1e-44, math.MaxFloat32}
	random := rand.New(rand.NewPCG(1, 1))
	var initial, values []float32
	for _, movement := range movements {
		for index := range rowLength {
			initial = append(initial, float32(index%2)*random.Float32())
			values = append(values, initial[len(values)]+movement*min(1, 3*random.Float32()-1))
		}
	}
	geometry := &tensor.Geometry{Length: len(values)}
	geometry.AddTensor(rowLength, []int{4, rowLength}, initial[rowLength:5*rowLength])
	blocks := encodeRoundedModel(values, initial, geometry)[len(roundedModelHeader):]
	if expected := 2*len(values) + blockHeaderBytes*len(movements); len(blocks) != expected {
		t.Errorf("the blocks have %d bytes, expected %d", len(blocks), expected)
	}
	for index, actual := range require.Value(decodeRoundedModel(blocks, initial)) {
		// Rounding the result to a float32 can double the error.
		if bound := float64(movements[index/rowLength]) / 32000; !(math.Abs(float64(actual-values[index])) <= bound) {
			t.Errorf("value %d is %g, expected %g within %g", index, actual, values[index], bound)
		}
	}
	_, err := decodeRoundedModel(blocks[:len(blocks)-1], initial)
	require.ErrorContains(t, err, "expected 600 values")
}
