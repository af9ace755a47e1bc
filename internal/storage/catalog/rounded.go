package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
)

// roundedModelHeader starts a snapshot that an upgrade has kept until the group replaces it. Nothing writes one.
// It is followed by blocks, with little-endian numbers:
//
//	value count (2) | step (float32) | each value's offset from the task's initial model, in steps (int16)
var roundedModelHeader = []byte{'r', 'n', 'd', 1}

const blockHeaderBytes = 6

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
		return nil, fmt.Errorf("rounded model has %d values and %d further bytes, expected %d values",
			len(values), len(blocks), len(initial))
	}
	return values, nil
}
