package tensor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAddProductEqualsTheDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rowCount, columnCount := rapid.IntRange(1, 14).Draw(t, "row count"), rapid.IntRange(1, 50).Draw(t, "column count")
		innerCount, random := rapid.IntRange(1, 3*productPanelLength).Draw(t, "inner count"), rand.New(rand.NewPCG(1, 1))
		left, right := Strided{DrawNormal(random, rowCount*innerCount, 1), innerCount, 1}, DrawNormal(random, innerCount*columnCount, 1)
		if rapid.Bool().Draw(t, "is transposed") {
			left.RowStride, left.ColumnStride = 1, rowCount
		}
		// The values after the matrix must not change.
		sum := DrawNormal(random, rowCount*columnCount+productTileColumns, 1)
		before := slices.Clone(sum)
		AddProduct(sum[:rowCount*columnCount], left, right, columnCount)
		for index, actual := range sum {
			expected, row := float64(before[index]), index/columnCount
			for inner := 0; row < rowCount && inner < innerCount; inner++ {
				expected += float64(left.Values[row*left.RowStride+inner*left.ColumnStride]) * float64(right[inner*columnCount+index%columnCount])
			}
			if math.Abs(float64(actual)-expected) > 1e-3 {
				t.Fatalf("element %d is %v, expected %v", index, actual, expected)
			}
		}
	})
}
