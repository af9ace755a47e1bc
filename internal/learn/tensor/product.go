package tensor

// Strided is a view of a matrix, whose element (row, column) is Values[row*RowStride+column*ColumnStride].
type Strided struct {
	Values                  []float32
	RowStride, ColumnStride int
}

// The tile of the product that the vector kernel keeps in registers.
const productTileRows, productTileColumns = 4, 16

// productPanelLength is the number of rows of the right factor that stay in the cache for all tiles.
const productPanelLength = 128

// AddProduct adds the matrix product of left and right to sum. sum and right are in row-major order, with columnCount columns.
func AddProduct(sum []float32, left Strided, right []float32, columnCount int) {
	rowCount, innerCount := len(sum)/columnCount, len(right)/columnCount
	_ = left.Values[(rowCount-1)*left.RowStride+(innerCount-1)*left.ColumnStride]
	for inner := 0; inner < innerCount; inner += productPanelLength {
		panel := right[inner*columnCount : min(inner+productPanelLength, innerCount)*columnCount]
		factors := Strided{left.Values[inner*left.ColumnStride:], left.RowStride, left.ColumnStride}
		for row := addProductPrefix(sum, factors, panel, columnCount); row < rowCount; row++ {
			for index := range len(panel) / columnCount {
				factor := factors.Values[row*left.RowStride+index*left.ColumnStride]
				axpy(factor, panel[index*columnCount:][:columnCount], sum[row*columnCount:][:columnCount])
			}
		}
	}
}
