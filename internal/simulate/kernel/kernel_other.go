//go:build !amd64

package kernel

func addProductVectorized([]float32, Strided, []float32, int, int, int) int { return 0 }

func exponentiateColumnsVectorized([]float32, *Row) bool { return false }

func scaleColumnsVectorized([]float32, *Row, []float32) bool { return false }
