package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// roundedModelHeader starts the blob of a snapshot, which has half the size of a vector. It is followed by blocks, with little-endian numbers:
//
//	value count (2) | step (float32) | each value's offset from the task's initial model, in steps (int16)
//
// A snapshot only estimates the model that a stale update was trained from. The error of a value is at most 1/65534
// of the largest offset in its block, which is far below that of the interpolation between snapshots.
var roundedModelHeader = []byte{'r', 'n', 'd', 1}

const (
	blockHeaderBytes = 6
	// A block is one row of a tensor, within these lengths. It never spans two optimized tensors, whose scales are unrelated.
	minBlockLength, maxBlockLength = 32, 256
)

func encodeRoundedModel(values, initial []float32, geometry *tensor.Geometry) []byte {
	data, begin := slices.Grow(slices.Clone(roundedModelHeader), 2*len(values)+len(values)/4), 0
	appendBlocks := func(end, blockLength int) {
		for begin < end {
			blockEnd := min(begin+blockLength, end)
			data, begin = appendRoundedBlock(data, values[begin:blockEnd], initial[begin:blockEnd]), blockEnd
		}
	}
	for matrix := range geometry.ListTensors() {
		appendBlocks(matrix.Begin, maxBlockLength)
		appendBlocks(matrix.End, min(max(matrix.ColumnCount, minBlockLength), maxBlockLength))
	}
	appendBlocks(len(values), maxBlockLength)
	return data
}

func appendRoundedBlock(data []byte, values, initial []float32) []byte {
	var maxOffset float64
	for index, value := range values {
		maxOffset = max(maxOffset, math.Abs(float64(value)-float64(initial[index])))
	}
	// Rounding the step up makes it positive, and keeps every quotient within an int16.
	step := math.Nextafter32(float32(maxOffset/math.MaxInt16), math.MaxFloat32)
	data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(data, uint16(len(values))), math.Float32bits(step))
	for index, value := range values {
		data = binary.LittleEndian.AppendUint16(data, uint16(int16(math.RoundToEven((float64(value)-float64(initial[index]))/float64(step)))))
	}
	return data
}

// decodeRoundedModel takes the bytes after roundedModelHeader.
func decodeRoundedModel(blocks []byte, initial []float32) ([]float32, error) {
	values := make([]float32, 0, len(initial))
	for len(blocks) >= blockHeaderBytes {
		count, step := int(binary.LittleEndian.Uint16(blocks)), float64(math.Float32frombits(binary.LittleEndian.Uint32(blocks[2:])))
		if blockHeaderBytes+2*count > len(blocks) || len(values)+count > len(initial) {
			break
		}
		for index := range count {
			value := float64(initial[len(values)]) + step*float64(int16(binary.LittleEndian.Uint16(blocks[blockHeaderBytes+2*index:])))
			values = append(values, float32(min(max(value, -math.MaxFloat32), math.MaxFloat32)))
		}
		blocks = blocks[blockHeaderBytes+2*count:]
	}
	if len(blocks) > 0 || len(values) != len(initial) {
		return nil, fmt.Errorf("rounded model has %d values and %d further bytes, expected %d values", len(values), len(blocks), len(initial))
	}
	return values, nil
}
