package catalog

import (
	"bytes"
	"fmt"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// vectorHeader starts the blob of a centroid or a model:
//
//	"vec" | format version (1) | little-endian float32 values
var vectorHeader = []byte{'v', 'e', 'c', 1}

// archivedVectorHeader differs only so that the same values get another digest.
var archivedVectorHeader = []byte{'a', 'r', 'c', 1}

func encodeVector(header []byte, values []float32) []byte {
	return bytes.Join([][]byte{header, tensor.AliasFloats(values)}, nil)
}

func decodeVector(data []byte) ([]float32, error) {
	values, found := bytes.CutPrefix(data, vectorHeader)
	if !found {
		values, found = bytes.CutPrefix(data, archivedVectorHeader)
	}
	if !found {
		return nil, fmt.Errorf("vector blob does not start with %q", vectorHeader)
	}
	return tensor.DecodeFloats(values)
}
