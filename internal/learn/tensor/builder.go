package tensor

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
)

const (
	maxF16 = 65504
	maxI8  = 127
	// minScaledRowLength is the shortest row that gets an I8 scale of its own. It bounds the
	// size of the scales to a quarter of the size of the data.
	minScaledRowLength = 16
	// minI8Scale keeps the reciprocal of a scale finite.
	minI8Scale = 1e-30
	// maxZeroedShare of normally distributed elements round to zero when rounding adds 3% to their variance.
	maxZeroedShare = 0.25
)

// GetDType returns the element type of the tensors that a wire encoding does not pack. The empty encoding is F32.
func GetDType(encoding api.Encoding) (DType, error) {
	switch encoding {
	case api.EncodingF32, "":
		return F32, nil
	case api.EncodingF16:
		return F16, nil
	case api.EncodingBF16:
		return BF16, nil
	case api.EncodingI8, api.EncodingPacked:
		return I8, nil
	}
	return "", fmt.Errorf("unknown encoding %.20q: expected one of %v", encoding, api.ListEncodings())
}

// SelectModelDType returns the element type of a tensor in a model that is served as dtype.
// Biases and normalization statistics are F16 in an I8 model: they are a negligible share of the bytes,
// and one scale for the whole vector would round a small variance to zero.
// So is a tensor for which HasRowOutliers is true of the initial values.
func SelectModelDType(dtype DType, shape []int, hasRowOutliers bool) DType {
	if dtype == I8 && (!hasRowScales(shape) || hasRowOutliers) {
		return F16
	}
	return dtype
}

// HasRowOutliers reports whether an outlier of values would set the I8 scale of a row.
func HasRowOutliers(shape []int, values []float32) bool {
	return hasRowScales(shape) && len(FindOutliers(values, len(values)/shape[0])) > 0
}

// SelectSignatureDType returns the element type of a signature that is sent as dtype.
// It is F32 if I8 would round more than maxZeroedShare of the nonzero elements to zero,
// which means that a few outliers set the scale.
func SelectSignatureDType(dtype DType, signature []float32) DType {
	if dtype != I8 {
		return dtype
	}
	zeroCount := countMagnitudesUpTo(signature, 0)
	smallCount := countMagnitudesUpTo(signature, computeI8Scale(Measure(signature).MaxMagnitude)/2)
	if float64(smallCount-zeroCount) > maxZeroedShare*float64(len(signature)-zeroCount) {
		return F32
	}
	return I8
}

// SelectExactDType returns the smallest wire element type that holds each of values exactly.
func SelectExactDType(values []float32) DType {
	if !slices.ContainsFunc(values, func(value float32) bool { return value != 0 && value != 1 && value != -1 }) {
		return I8
	}
	if isExactlyEncoded(values, encodeBF16, decodeBF16) {
		return BF16
	}
	if isExactlyEncoded(values, encodeF16, decodeF16) {
		return F16
	}
	return F32
}

// isExactlyEncoded takes the kernels of a 16-bit type.
func isExactlyEncoded(values []float32, encode func([]byte, []float32), decode func([]float32, []byte)) bool {
	data, decoded := make([]byte, 2*chunkLength), make([]float32, chunkLength)
	for chunk := range slices.Chunk(values, chunkLength) {
		encode(data[:2*len(chunk)], chunk)
		if decode(decoded[:len(chunk)], data[:2*len(chunk)]); !slices.Equal(decoded[:len(chunk)], chunk) {
			return false
		}
	}
	return true
}

func hasRowScales(shape []int) bool {
	return len(shape) > 1 && shape[0] > 0 && CountElements(shape[1:]) >= minScaledRowLength
}

// Builder assembles a safetensors body. It retains the added slices until Encode, which converts
// them directly into the output. Names must be unique. The zero value is ready to use.
type Builder struct {
	Metadata map[string]string
	entries  []builderEntry
}

type builderEntry struct {
	headerEntry
	byteCount int
	writeData func(destination []byte)
	// verbatim is the data of a tensor from AddTensor.
	verbatim []byte
}

// AddTensor adds t verbatim.
func (b *Builder) AddTensor(t Tensor) {
	b.addEntry(t.Name, t.DType, t.Shape, len(t.Data), func(destination []byte) { copy(destination, t.Data) })
	b.entries[len(b.entries)-1].verbatim = t.Data
}

// AddDeferred adds a tensor whose data writeData puts into a zeroed part of the output.
func (b *Builder) AddDeferred(name string, dtype DType, shape []int, writeData func(destination []byte)) {
	b.addEntry(name, dtype, shape, CountElements(shape)*bitsByDType[dtype]/8, writeData)
}

// AddFloats adds values as dtype, which is a result of GetDType, rounding to nearest even.
// Values that dtype cannot represent (beyond the F16 range, or non-finite) keep the tensor in F32,
// so that an encoding never saturates a value or hides a NaN.
func (b *Builder) AddFloats(name string, shape []int, values []float32, dtype DType) {
	checkLengths(CountElements(shape), len(values))
	var scales []float32
	if dtype == I8 {
		if scales = computeI8Scales(shape, values); !IsFinite(scales) {
			dtype = F32
		}
	} else if dtype != F32 {
		if magnitude := Measure(values).MaxMagnitude; !isFiniteValue(magnitude) || (dtype == F16 && magnitude > maxF16) {
			dtype = F32
		}
	}
	var writeData func([]byte)
	switch dtype {
	case F32:
		writeData = func(destination []byte) { encodeF32(destination, values) }
	case F16:
		writeData = func(destination []byte) { encodeF16(destination, values) }
	case BF16:
		writeData = func(destination []byte) { encodeBF16(destination, values) }
	case I8:
		b.AddFloats(api.ScalePrefix+name, []int{len(scales)}, scales, F32)
		writeData = func(destination []byte) { encodeI8(destination, values, scales) }
	default:
		panic(fmt.Sprintf("tensor: dtype %q is not a wire encoding", dtype))
	}
	b.AddDeferred(name, dtype, shape, writeData)
}

// computeI8Scales returns one scale, or one for each row. The scale of a row with a non-finite value is not finite.
func computeI8Scales(shape []int, values []float32) []float32 {
	rowCount := 1
	if hasRowScales(shape) {
		rowCount = shape[0]
	}
	scales := make([]float32, rowCount)
	findMaxMagnitudes(scales, values)
	for row, magnitude := range scales {
		scales[row] = computeI8Scale(magnitude)
	}
	return scales
}

func computeI8Scale(maxMagnitude float32) float32 { return max(maxMagnitude/maxI8, minI8Scale) }

func (b *Builder) addEntry(name string, dtype DType, shape []int, byteCount int, writeData func([]byte)) {
	if shape == nil {
		shape = []int{} // A scalar's shape is [], not null.
	}
	b.entries = append(b.entries, builderEntry{headerEntry: headerEntry{name: name, DType: dtype, Shape: shape}, byteCount: byteCount, writeData: writeData})
}

// Encode returns the body. It does not depend on the order in which tensors were added:
// like the reference implementation, it sorts them by descending element size and then by name,
// which also aligns every tensor.
func (b *Builder) Encode() []byte {
	header, dataLength := b.encodeHeader()
	body := make([]byte, len(header)+dataLength)
	data := body[copy(body, header):]
	for _, entry := range b.entries {
		entry.writeData(data[entry.DataOffsets[0]:entry.DataOffsets[1]])
	}
	return body
}

// EncodeParts returns the result of Encode in consecutive parts, which alias the data of verbatim tensors.
func (b *Builder) EncodeParts() [][]byte {
	header, _ := b.encodeHeader()
	parts := [][]byte{header}
	for _, entry := range b.entries {
		data := entry.verbatim
		if data == nil {
			data = make([]byte, entry.byteCount)
			entry.writeData(data)
		}
		parts = append(parts, data)
	}
	return parts
}

// encodeHeader sorts the entries and assigns their offsets. The result includes the header's length field.
func (b *Builder) encodeHeader() (_ []byte, dataLength int) {
	slices.SortFunc(b.entries, func(x, y builderEntry) int {
		return cmp.Or(cmp.Compare(bitsByDType[y.DType], bitsByDType[x.DType]), cmp.Compare(x.name, y.name))
	})
	fields := make(map[string]any, len(b.entries)+1)
	if len(b.Metadata) > 0 {
		fields[metadataKey] = b.Metadata
	}
	for i := range b.entries {
		entry := &b.entries[i]
		entry.DataOffsets = []int{dataLength, dataLength + entry.byteCount}
		fields[entry.name] = &entry.headerEntry
		dataLength += entry.byteCount
	}
	header, _ := json.Marshal(fields) // Strings and integers always marshal.
	for len(header)%lengthBytes != 0 {
		header = append(header, ' ')
	}
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), dataLength
}

func isFiniteValue(value float32) bool {
	return value >= -math.MaxFloat32 && value <= math.MaxFloat32
}
