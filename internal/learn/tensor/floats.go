package tensor

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bufferpool"
)

// chunkLength is the number of values that are decoded at a time into a stack buffer,
// which stays in the L1 cache for the kernel that consumes it.
const chunkLength = 1024

// Floats is a validated view of a floating-point or scaled I8 tensor. It aliases the parsed body.
type Floats struct {
	Tensor
	length int
	// scales has one element for each run of rowLength values of an I8 tensor.
	scales    []float32
	rowLength int
}

// GetFloats returns the view of the tensor name, which must have the given shape and a wire
// encoding. The error is an *api.Problem. It does not inspect the values.
func (f *File) GetFloats(name string, shape []int) (Floats, error) {
	t, found := f.FindTensor(name)
	if !found {
		return Floats{}, api.NewProblem(api.CodeMissingTensor, "tensor %q is missing", name)
	}
	if !slices.Equal(t.Shape, shape) {
		const maxReportedRank = 16
		return Floats{}, api.NewProblem(api.CodeShapeMismatch, "tensor %q has shape %v, expected %v",
			name, t.Shape[:min(len(t.Shape), maxReportedRank)], shape)
	}
	view := Floats{Tensor: t, length: CountElements(shape)}
	switch t.DType {
	case F32, F16, BF16:
		return view, nil
	case I8:
		return f.attachScales(view)
	}
	return Floats{}, api.NewProblem(api.CodeUnsupportedDType, "tensor %q has dtype %s, expected F32, F16, BF16 or I8", name, t.DType)
}

func (f *File) attachScales(view Floats) (Floats, error) {
	name := api.ScalePrefix + view.Name
	scales, found := f.FindTensor(name)
	if !found {
		return Floats{}, api.NewProblem(api.CodeMissingTensor, "tensor %q is missing: I8 tensor %q requires it", name, view.Name)
	}
	if scales.DType != F32 {
		return Floats{}, api.NewProblem(api.CodeUnsupportedDType, "tensor %q has dtype %s, expected F32", name, scales.DType)
	}
	count := CountElements(scales.Shape)
	if count != 1 && (count == 0 || len(view.Shape) == 0 || count != view.Shape[0]) {
		return Floats{}, api.NewProblem(api.CodeShapeMismatch,
			"tensor %q has %d elements, expected 1 or the first dimension of shape %v", name, count, view.Shape)
	}
	if view.scales = viewFloats(scales.Data); view.scales == nil {
		view.scales, _ = scales.ConvertToFloats()
	}
	view.rowLength = view.length / count
	return view, nil
}

// AliasAsFloats returns the view of a vector of values.
func AliasAsFloats(values []float32) Floats {
	return Floats{Tensor: Tensor{DType: F32, Shape: []int{len(values)}, Data: AliasFloats(values)}, length: len(values)}
}

// ConvertToFloats returns the values of an F64, F32, F16 or BF16 tensor, and false for any other dtype.
func (t Tensor) ConvertToFloats() ([]float32, bool) {
	switch t.DType {
	case F32, F16, BF16:
		return Floats{Tensor: t, length: CountElements(t.Shape)}.Decode(), true
	case F64:
		values := make([]float32, CountElements(t.Shape))
		for i := range values {
			values[i] = float32(math.Float64frombits(binary.LittleEndian.Uint64(t.Data[8*i:])))
		}
		return values, true
	}
	return nil, false
}

// Len returns the number of values.
func (v Floats) Len() int { return v.length }

// Decode returns a copy of the values.
func (v Floats) Decode() []float32 {
	values := make([]float32, v.length)
	v.DecodeRange(values, 0)
	return values
}

// Measure returns the norms of the values without materializing them.
func (v Floats) Measure() Norms {
	var buffer [chunkLength]float32
	var norms Norms
	for offset := 0; offset < v.length; offset += chunkLength {
		norms = norms.Combine(Measure(v.readChunk(&buffer, offset)))
	}
	return norms
}

// AddTo adds coefficient times the values to sum, which must have length Len.
func (v Floats) AddTo(sum []float32, coefficient float32) {
	checkLengths(v.length, len(sum))
	v.VisitValues(func(offset int, values []float32) { Axpy(coefficient, values, sum[offset:][:len(values)]) })
}

// VisitValues calls visit for consecutive runs of the values. visit must neither keep nor modify them.
func (v Floats) VisitValues(visit func(offset int, values []float32)) {
	buffer := bufferpool.GetFloats(chunkLength)
	defer bufferpool.PutFloats(buffer)
	for offset := 0; offset < v.length; offset += chunkLength {
		visit(offset, v.readChunk((*[chunkLength]float32)(buffer), offset))
	}
}

// readChunk returns up to chunkLength values from index offset on: in place if it can, and otherwise in buffer.
func (v *Floats) readChunk(buffer *[chunkLength]float32, offset int) []float32 {
	chunk := buffer[:min(chunkLength, v.length-offset)]
	if v.DType == F32 {
		if values := viewFloats(v.Data[4*offset:][:4*len(chunk)]); values != nil {
			return values
		}
	}
	v.DecodeRange(chunk, offset)
	return chunk
}

// prefetchRange starts to load length values from index offset on, if the tensor has them.
func (v *Floats) prefetchRange(offset, length int) {
	if offset+length <= v.length {
		size := len(v.Data) / v.length
		prefetch(v.Data[size*offset:][:size*length])
	}
}

// DecodeRange fills destination with the values from index offset on.
func (v *Floats) DecodeRange(destination []float32, offset int) {
	v.decodeData(destination, v.Data, offset, offset)
}

// DetachData returns a view that does not alias the parsed body, and supports only Len and DecodePart.
func (v Floats) DetachData() Floats {
	v.Data, v.scales = nil, slices.Clone(v.scales)
	return v
}

// DecodePart is DecodeRange for a caller that has read the data of those values.
func (v *Floats) DecodePart(destination []float32, data []byte, offset int) {
	v.decodeData(destination, data, 0, offset)
}

// decodeData is DecodeRange, with the first value at element dataIndex of data.
func (v *Floats) decodeData(destination []float32, data []byte, dataIndex, offset int) {
	end := offset + len(destination)
	switch v.DType {
	case F32:
		decodeF32(destination, data[4*dataIndex:][:4*len(destination)])
	case F16:
		decodeF16(destination, data[2*dataIndex:][:2*len(destination)])
	case BF16:
		decodeBF16(destination, data[2*dataIndex:][:2*len(destination)])
	case I8:
		// At most three runs: the end of a row, whole rows, and the start of a row.
		for begin := offset; begin < end; {
			row, rowCount := begin/v.rowLength, 1
			if begin%v.rowLength == 0 {
				rowCount = max(1, (end-begin)/v.rowLength)
			}
			runEnd := min((row+rowCount)*v.rowLength, end)
			decodeI8(destination[begin-offset:runEnd-offset], data[dataIndex+begin-offset:][:runEnd-begin], v.scales[row:row+rowCount])
			begin = runEnd
		}
	}
}
