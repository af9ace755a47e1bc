package tensor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The safetensors layout:
//
//	| header length N (u64, little-endian) | N bytes of JSON, padded with spaces | tensor data |
//
// The header maps each name to {"dtype", "shape", "data_offsets": [begin, end]}, and metadataKey
// to an object of strings. The data ranges cover the rest of the file without gaps or overlaps.
const (
	lengthBytes    = 8
	maxHeaderBytes = 8 << 20
	metadataKey    = "__metadata__"
)

// ErrTruncated is wrapped by Parse if the body ends before the length that it declares.
var ErrTruncated = errors.New("truncated safetensors body")

// DType is a safetensors element type.
type DType string

// The element types that this package converts. Parse also accepts the other keys of bitsByDType.
const (
	F64  DType = "F64"
	F32  DType = "F32"
	F16  DType = "F16"
	BF16 DType = "BF16"
	I32  DType = "I32"
	U16  DType = "U16"
	I8   DType = "I8"
	U8   DType = "U8"
)

var bitsByDType = map[DType]int{
	"F4": 4, "F6_E2M3": 6, "F6_E3M2": 6,
	"BOOL": 8, U8: 8, I8: 8, "F8_E5M2": 8, "F8_E4M3": 8, "F8_E8M0": 8, "F8_E4M3FNUZ": 8, "F8_E5M2FNUZ": 8,
	"I16": 16, U16: 16, F16: 16, BF16: 16,
	I32: 32, "U32": 32, F32: 32,
	"I64": 64, "U64": 64, F64: 64, "C64": 64,
}

// IsKnown reports whether Parse accepts d.
func (d DType) IsKnown() bool { return bitsByDType[d] > 0 }

// Tensor is a named array in row-major, little-endian layout.
type Tensor struct {
	Name  string
	DType DType
	Shape []int
	Data  []byte
}

// Validate refuses an unknown dtype, and data whose length does not match the shape.
func (t Tensor) Validate() error {
	entry := headerEntry{DType: t.DType, Shape: append([]int{}, t.Shape...), DataOffsets: []int{0, len(t.Data)}}
	return entry.validate()
}

// File is a parsed safetensors body.
type File struct {
	// Tensors are sorted by name. Their Data aliases the body.
	Tensors  []Tensor
	Metadata map[string]string
}

// CountElements returns the number of elements of a tensor with the given shape.
func CountElements(shape []int) int {
	count := 1
	for _, dimension := range shape {
		count *= dimension
	}
	return count
}

// Parse validates the structure of body. It neither copies nor inspects the tensor data.
func Parse(body []byte) (*File, error) {
	if len(body) < lengthBytes {
		return nil, fmt.Errorf("%w: %d bytes cannot hold the header length", ErrTruncated, len(body))
	}
	headerLength := binary.LittleEndian.Uint64(body)
	if headerLength > maxHeaderBytes {
		return nil, fmt.Errorf("not a safetensors body: header length %d exceeds %d", headerLength, maxHeaderBytes)
	}
	dataOffset := lengthBytes + int(headerLength)
	if dataOffset > len(body) {
		return nil, fmt.Errorf("%w: the header ends at byte %d of %d", ErrTruncated, dataOffset, len(body))
	}
	entries, metadata, err := parseHeader(body[lengthBytes:dataOffset])
	if err != nil {
		return nil, fmt.Errorf("safetensors header: %w", err)
	}
	tensors, err := sliceData(entries, body[dataOffset:])
	if err != nil {
		return nil, err
	}
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Name, b.Name) })
	return &File{Tensors: tensors, Metadata: metadata}, nil
}

// FindTensor returns the tensor with the given name.
func (f *File) FindTensor(name string) (Tensor, bool) {
	index, found := slices.BinarySearchFunc(f.Tensors, name, func(t Tensor, name string) int {
		return cmp.Compare(t.Name, name)
	})
	if !found {
		return Tensor{}, false
	}
	return f.Tensors[index], true
}

func sliceData(entries []headerEntry, data []byte) ([]Tensor, error) {
	slices.SortFunc(entries, func(a, b headerEntry) int { return slices.Compare(a.DataOffsets, b.DataOffsets) })
	tensors := make([]Tensor, len(entries))
	offset := 0
	for i, entry := range entries {
		begin, end := entry.DataOffsets[0], entry.DataOffsets[1]
		if begin != offset {
			return nil, fmt.Errorf("tensor %.200q begins at data offset %d, expected %d", entry.name, begin, offset)
		}
		if end > len(data) {
			return nil, fmt.Errorf("%w: tensor %.200q ends at data offset %d of %d", ErrTruncated, entry.name, end, len(data))
		}
		tensors[i] = Tensor{Name: entry.name, DType: entry.DType, Shape: entry.Shape, Data: data[begin:end:end]}
		offset = end
	}
	if offset != len(data) {
		return nil, fmt.Errorf("%d bytes follow the last tensor", len(data)-offset)
	}
	return tensors, nil
}
