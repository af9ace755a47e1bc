package kernel

import "golang.org/x/sys/cpu"

const (
	// tileRowCount divides the row count that the assembly routines accept.
	tileRowCount = 8
	floatBytes   = 4
)

var (
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasFMA
	hasAVX512 = cpu.X86.HasAVX512F
)

// addProductVectorized returns the number of leading rows of c that it computed.
func addProductVectorized(c []float32, a Strided, b []float32, rowCount, depth, columnCount int) int {
	rowCount -= rowCount % tileRowCount
	if !hasAVX2 || rowCount == 0 {
		return 0
	}
	addPanel := addPanelAVX2
	if hasAVX512 {
		addPanel = addPanelAVX512
	}
	for column := 0; column < columnCount; column += Lanes {
		addPanel(&c[column], &a.Data[0], &b[column], rowCount, depth,
			a.RowStride*floatBytes, a.ColumnStride*floatBytes, columnCount*floatBytes)
	}
	return rowCount
}

func exponentiateColumnsVectorized(block []float32, sums *Row) bool {
	if hasAVX2 {
		exponentiateColumnsAVX2(&block[0], len(block)/Lanes, sums)
	}
	return hasAVX2
}

func scaleColumnsVectorized(block []float32, factors *Row, rowSums []float32) bool {
	if hasAVX2 {
		scaleColumnsAVX2(&block[0], len(rowSums), factors, &rowSums[0])
	}
	return hasAVX2
}

// The addPanel routines compute Lanes columns of c += a b. Strides are in bytes.
// Both sum in the same order, so their results are identical.

//go:noescape
func addPanelAVX2(c, a, b *float32, rowCount, depth, aRowStride, aColumnStride, stride int)

//go:noescape
func addPanelAVX512(c, a, b *float32, rowCount, depth, aRowStride, aColumnStride, stride int)

//go:noescape
func exponentiateColumnsAVX2(block *float32, rowCount int, sums *Row)

//go:noescape
func scaleColumnsAVX2(block *float32, rowCount int, factors *Row, rowSums *float32)
