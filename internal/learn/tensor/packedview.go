package tensor

import (
	"bytes"
	"slices"

	"github.com/acfl/acfl/api"
)

// Packed is a validated view of a packed tensor. It aliases the parsed body.
// Its methods take time in proportion to its bytes, not to its length.
type Packed struct {
	length, blockLength int
	limits, data        []byte
	scales              []float32
	// blockBytes is the size of a block of blockLength values in each packing, and starts locates its first block.
	blockBytes, blockCounts [len(packings)]int
	starts                  [len(packings)]blockCursor
}

// blockCursor is a position in Packed.scales and Packed.data.
type blockCursor struct{ scaleIndex, byteIndex int }

// HasPacked reports whether the tensor name is stored in packed form.
func (f *File) HasPacked(name string) bool {
	_, found := f.FindTensor(api.PackedPrefix + name)
	return found
}

// GetBytes returns the data of the U8 tensor name. The error is an *api.Problem.
func (f *File) GetBytes(name string) ([]byte, error) {
	t, found := f.FindTensor(name)
	if !found {
		return nil, api.NewProblem(api.CodeMissingTensor, "tensor %q is missing", name)
	}
	if t.DType != U8 {
		return nil, api.NewProblem(api.CodeUnsupportedDType, "tensor %q has dtype %s, expected U8", name, t.DType)
	}
	return t.Data, nil
}

// GetPacked returns the view of the packed tensor name, which must have length values.
// The error is an *api.Problem. It does not inspect the scales.
func (f *File) GetPacked(name string, length int) (_ *Packed, err error) {
	view, limitsName := &Packed{length: length}, api.LimitsPrefix+name
	if view.data, err = f.GetBytes(api.PackedPrefix + name); err != nil {
		return nil, err
	}
	if view.limits, err = f.GetBytes(limitsName); err != nil {
		return nil, err
	}
	view.blockLength = divideRoundingUp(length, max(1, len(view.limits)))
	if view.blockLength > maxBlockLength || divideRoundingUp(length, view.blockLength) != len(view.limits) {
		return nil, api.NewProblem(api.CodeShapeMismatch, "tensor %q has %d elements, but %d values do not fill that many blocks of 1 to %d values",
			limitsName, len(view.limits), length, maxBlockLength)
	}
	end := view.locateBlocks()
	if end.scaleIndex+bytes.Count(view.limits, []byte{0}) != len(view.limits) {
		index := slices.IndexFunc(view.limits, func(limit byte) bool {
			return limit != 0 && packings[packingIndexes[min(limit, maxI8)]].limit != int(limit)
		})
		return nil, api.NewProblem(api.CodeMalformedBody, "tensor %q holds %d at index %d, expected 0, 1, 2, 7 or 127", limitsName, view.limits[index], index)
	}
	if len(view.data) != end.byteIndex {
		return nil, api.NewProblem(api.CodeShapeMismatch, "tensor %q has %d bytes, but its limits require %d", api.PackedPrefix+name, len(view.data), end.byteIndex)
	}
	scales, err := f.GetFloats(api.ScalePrefix+name, []int{end.scaleIndex})
	if err != nil {
		return nil, err
	}
	if scales.DType == I8 {
		return nil, api.NewProblem(api.CodeUnsupportedDType, "tensor %q has dtype I8, expected F32, F16 or BF16", scales.Name)
	}
	view.scales = scales.Decode()
	return view, nil
}

// locateBlocks sets blockBytes and starts, and returns the position after the blocks that have a valid limit.
func (v *Packed) locateBlocks() (end blockCursor) {
	for index, p := range packings {
		limit := []byte{byte(p.limit)}
		blockCount := bytes.Count(v.limits, limit)
		v.blockBytes[index], v.blockCounts[index], v.starts[index] = p.countBytes(v.blockLength), blockCount, end
		end = blockCursor{end.scaleIndex + blockCount, end.byteIndex + blockCount*v.blockBytes[index]}
		if bytes.HasSuffix(v.limits, limit) {
			end.byteIndex -= v.blockBytes[index] - p.countBytes(v.countValues(len(v.limits)-1))
		}
	}
	return end
}

// readBlock returns the next block of a packing, which has length values, and advances that packing's cursor.
func (v *Packed) readBlock(cursor *blockCursor, packingIndex uint8, length int) (data []byte, scale float32) {
	byteCount := v.blockBytes[packingIndex]
	if length < v.blockLength {
		byteCount = packings[packingIndex].countBytes(length)
	}
	data, scale = v.data[cursor.byteIndex:][:byteCount], v.scales[cursor.scaleIndex]
	cursor.scaleIndex++
	cursor.byteIndex += byteCount
	return data, scale
}

func (v *Packed) countValues(blockIndex int) int {
	return min(v.blockLength, v.length-blockIndex*v.blockLength)
}

// Len returns the number of values.
func (v *Packed) Len() int { return v.length }

// GetBlockLength returns the number of values in each block but the last.
func (v *Packed) GetBlockLength() int { return v.blockLength }

// AddTo adds coefficient times the values to sum, which must have length Len.
func (v *Packed) AddTo(sum []float32, coefficient float32) {
	checkLengths(v.length, len(sum))
	v.VisitValues(func(offset int, values []float32) { axpy(coefficient, values, sum[offset:][:len(values)]) })
}

// DecodeBlocks is the inverse of Builder.AddPacked.
func (v *Packed) DecodeBlocks() []Block {
	blocks, storage, cursors := make([]Block, len(v.limits)), make([]int8, v.length+paddedDigitCount), v.starts
	for blockIndex, limit := range v.limits {
		if limit == 0 {
			continue
		}
		integers, packingIndex := storage[blockIndex*v.blockLength:][:v.countValues(blockIndex)], packingIndexes[limit]
		data, scale := v.readBlock(&cursors[packingIndex], packingIndex, len(integers))
		packings[packingIndex].decodeIntegers(storage[blockIndex*v.blockLength:], data)
		blocks[blockIndex] = Block{scale, integers}
	}
	return blocks
}
