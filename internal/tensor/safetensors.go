package tensor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"unicode/utf8"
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
	I8   DType = "I8"
)

var bitsByDType = map[DType]int{
	"F4": 4, "F6_E2M3": 6, "F6_E3M2": 6,
	"BOOL": 8, "U8": 8, I8: 8, "F8_E5M2": 8, "F8_E4M3": 8, "F8_E8M0": 8, "F8_E4M3FNUZ": 8, "F8_E5M2FNUZ": 8,
	"I16": 16, "U16": 16, F16: 16, BF16: 16,
	I32: 32, "U32": 32, F32: 32,
	"I64": 64, "U64": 64, F64: 64, "C64": 64,
}

// Tensor is a named array in row-major, little-endian layout.
type Tensor struct {
	Name  string
	DType DType
	Shape []int
	Data  []byte
}

// File is a parsed safetensors body.
type File struct {
	// Tensors are sorted by name. Their Data aliases the body.
	Tensors  []Tensor
	Metadata map[string]string
}

type headerEntry struct {
	name        string
	DType       DType `json:"dtype"`
	Shape       []int `json:"shape"`
	DataOffsets []int `json:"data_offsets"`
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

// parseHeader reads the keys as tokens, because decoding into a map would hide duplicate names.
func parseHeader(header []byte) (entries []headerEntry, metadata map[string]string, err error) {
	if !utf8.Valid(header) {
		return nil, nil, errors.New("invalid UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(header))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, nil, errors.New("expected a JSON object")
	}
	seen := map[string]bool{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, nil, err
		}
		name, _ := token.(string) // Decoder.Token returns only strings in key position.
		if seen[name] {
			return nil, nil, fmt.Errorf("duplicate key %.200q", name)
		}
		seen[name] = true
		if name == metadataKey {
			err = decoder.Decode(&metadata)
		} else {
			entry := headerEntry{name: name}
			if err = decoder.Decode(&entry); err == nil {
				err = entry.validate()
			}
			entries = append(entries, entry)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("key %.200q: %w", name, err)
		}
	}
	if _, err := decoder.Token(); err != nil {
		return nil, nil, fmt.Errorf("unterminated JSON object: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, nil, errors.New("unexpected data after the JSON object")
	}
	return entries, metadata, nil
}

func (e *headerEntry) validate() error {
	bitCount, known := bitsByDType[e.DType]
	if !known {
		return fmt.Errorf("unknown dtype %.20q", e.DType)
	}
	if e.Shape == nil || len(e.DataOffsets) != 2 || e.DataOffsets[0] < 0 || e.DataOffsets[1] < e.DataOffsets[0] {
		return errors.New("expected a shape and data_offsets [begin, end] with 0 <= begin <= end")
	}
	for _, dimension := range e.Shape {
		if dimension < 0 || (dimension > 0 && bitCount > math.MaxInt/dimension) {
			return fmt.Errorf("dimension %d is negative or overflows the tensor size", dimension)
		}
		bitCount *= dimension
	}
	if byteCount := e.DataOffsets[1] - e.DataOffsets[0]; bitCount%8 != 0 || bitCount/8 != byteCount {
		return fmt.Errorf("data_offsets span %d bytes, but the dtype and shape require %d bits", byteCount, bitCount)
	}
	return nil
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
