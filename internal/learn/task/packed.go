package task

import (
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// PackedModelVersion is a part of the name of a packed model. A client adds a difference to a base that it stored
// earlier, so any change in how EncodePackedModel rounds requires a new version.
const PackedModelVersion = 1

// PackedBodyVersion is a part of the ETag of a packed model. A client resumes a download on any node, so
// other bytes for the same values require a new version.
const PackedBodyVersion = 2

// maxPackedModelBytes bounds a decompressed model. It fits every parameter in F32, and the header.
const maxPackedModelBytes = 8 * MaxParameterCount

// EncodePackedModel returns the gzip-compressed safetensors body of parameters. A large tensor is stored as its
// rounded offset from the reference model, or as F16 if an outlier has moved too far for that.
// The others are as in an I8 model. Frozen tensors are absent.
//
// baseBody is nil, or the unmodified result of a call without a base. Offsets are then stored as differences from
// those of the model baseName, if that has them all. They decode to the same values with any base or none.
func (t *Task) EncodePackedModel(parameters []float32, baseName string, baseBody []byte) (_ []byte, err error) {
	if err := t.checkParameterCount(parameters); err != nil {
		return nil, err
	}
	var builder tensor.Builder
	var baseBlocks [][]tensor.Block
	if baseBody != nil {
		builder.Metadata = map[string]string{api.MetadataBase: baseName}
		base := t.bases.findOrAdd(baseBody, t.decodeBlocks)
		defer runtime.KeepAlive(base)
		if baseBlocks, err = base.getBlocks(); err != nil {
			return nil, err
		}
	}
	for index, trainable := range t.trainable {
		if t.addUnpackedTensor(&builder, index, parameters) {
			continue
		}
		if baseBlocks != nil && baseBlocks[index] == nil {
			return t.EncodePackedModel(parameters, "", nil)
		}
		blocks := tensor.RoundOffset(parameters[trainable.begin:trainable.end], t.InitialParameters[trainable.begin:trainable.end],
			t.getStepFactors()[index], t.getOutliers().packedIndexes[index])
		if baseBlocks != nil {
			builder.AddBytes(api.AddsBasePrefix+trainable.name, tensor.SubtractBlocks(blocks, baseBlocks[index]))
		}
		builder.AddPacked(trainable.name, blocks)
	}
	return compressModel(builder.EncodeParts()), nil
}

// addUnpackedTensor adds the trainable tensor of index, unless the model parameters has it in packed form.
func (t *Task) addUnpackedTensor(builder *tensor.Builder, index int, parameters []float32) (isAdded bool) {
	begin, end, blockCount := t.trainable[index].begin, t.trainable[index].end, len(t.getStepFactors()[index])
	switch {
	case blockCount == 0:
		t.addValues(builder, index, parameters, tensor.I8)
	case !tensor.CanRoundOffset(parameters[begin:end], t.InitialParameters[begin:end], blockCount, t.getOutliers().packedIndexes[index]):
		t.addValues(builder, index, parameters, tensor.F16)
	default:
		return false
	}
	return true
}

// decodeBlocks returns the blocks of each packed tensor of a whole model's body, parallel to Task.trainable.
func (t *Task) decodeBlocks(body []byte) ([][]tensor.Block, error) {
	file, err := ParsePackedModel(body)
	if err != nil {
		return nil, err
	}
	blocks := make([][]tensor.Block, len(t.trainable))
	for index, trainable := range t.trainable {
		if file.HasPacked(trainable.name) {
			packed, err := file.GetPacked(trainable.name, trainable.end-trainable.begin)
			if err != nil {
				return nil, err
			}
			blocks[index] = packed.DecodeBlocks()
		}
	}
	return blocks, nil
}

// EncodeUnchangedModel returns a body that decodes like the result of EncodePackedModel if parameters are those of the model baseName.
// It reads only the tensors that are not packed, and the blocks with outliers.
func (t *Task) EncodeUnchangedModel(parameters []float32, baseName string) ([]byte, error) {
	if err := t.checkParameterCount(parameters); err != nil {
		return nil, err
	}
	builder := tensor.Builder{Metadata: map[string]string{api.MetadataBase: baseName}}
	for index, trainable := range t.trainable {
		if !t.addUnpackedTensor(&builder, index, parameters) {
			blockCount := len(t.getStepFactors()[index])
			builder.AddBytes(api.AddsBasePrefix+trainable.name, slices.Repeat([]byte{1}, blockCount))
			builder.AddPacked(trainable.name, make([]tensor.Block, blockCount))
		}
	}
	return compressModel(builder.EncodeParts()), nil
}

// compressModel returns a gzip file of the header and the tensors of a model.
func compressModel(parts [][]byte) []byte {
	// The distribution of the bytes changes with the tensor, the limit and the rows. A code table takes about 1% of a chunk.
	const chunkBytes = 8 << 10
	var chunks [][]byte
	var byteCount int
	for _, part := range parts {
		chunks, byteCount = slices.AppendSeq(chunks, slices.Chunk(part, chunkBytes)), byteCount+len(part)
	}
	compressed := compressParts(gzip.HuffmanOnly, chunks...)
	// The integers are independent, so repeated strings help only near a Huffman code's minimum of one bit a byte.
	if len(compressed) > byteCount/4 {
		return compressed
	}
	return selectShorter(compressed, compressParts(gzip.DefaultCompression, parts...))
}

// computeStepFactors returns, for each trainable tensor that is packed, a factor of at most 1 for each block.
// The loss is more sensitive to each value of a small tensor, and to the blocks with a large gradient variance, such
// as the embeddings of frequent words. The inverse square of a signature scale is that variance plus a constant.
func (t *Task) computeStepFactors() [][]float64 {
	factors := make([][]float64, len(t.trainable))
	minVariance, varianceSum, blockCount, maxLength := math.Inf(1), 0.0, 0, 0
	for index, trainable := range t.trainable {
		if trainable.isStatistic || !tensor.IsPackable(trainable.shape) {
			continue
		}
		maxLength = max(maxLength, trainable.end-trainable.begin)
		for scales := range slices.Chunk(t.signatureScales[trainable.begin:trainable.end], tensor.SelectBlockLength(trainable.shape)) {
			variance := 0.0
			for _, scale := range scales {
				if scale != 0 {
					variance += 1 / (float64(scale) * float64(scale))
				}
			}
			variance /= float64(len(scales))
			factors[index] = append(factors[index], variance)
			minVariance, varianceSum, blockCount = min(minVariance, variance), varianceSum+variance, blockCount+1
		}
	}
	// The lower bound keeps the rounding errors of equal scales from counting as variance.
	meanExcess := max(varianceSum/float64(blockCount)-minVariance, minVariance/100)
	for index, trainable := range t.trainable {
		sizeFactor := math.Sqrt(math.Sqrt(float64(trainable.end-trainable.begin) / float64(maxLength)))
		for blockIndex, variance := range factors[index] {
			factors[index][blockIndex] = sizeFactor
			if variance > minVariance {
				factors[index][blockIndex] = min(sizeFactor, math.Sqrt(meanExcess/(variance-minVariance)))
			}
		}
	}
	return factors
}

// ParsePackedModel decompresses and parses a result of EncodePackedModel.
func ParsePackedModel(body []byte) (*tensor.File, error) {
	body, err := decompressBytes(body, maxPackedModelBytes)
	if err != nil {
		return nil, fmt.Errorf("decompress the model: %w", err)
	}
	return tensor.Parse(body)
}

// DecodeOffset returns the length values by which the packed tensor name of model differs from the reference.
// baseOffset is the same tensor's offset in the model's base, if it has one.
func DecodeOffset(model *tensor.File, name string, length int, baseOffset tensor.Floats) ([]float32, error) {
	packed, err := model.GetPacked(name, length)
	if err != nil {
		return nil, err
	}
	offset := make([]float32, length)
	if model.Metadata[api.MetadataBase] != "" {
		addsBase, err := model.GetBytes(api.AddsBasePrefix + name)
		if err != nil {
			return nil, err
		}
		blockLength := packed.GetBlockLength()
		if blockCount := (baseOffset.Len() + blockLength - 1) / blockLength; baseOffset.Len() != length || len(addsBase) != blockCount {
			return nil, fmt.Errorf("tensor %q has %d values in %d blocks, but its base has %d in %d", name, length, len(addsBase), baseOffset.Len(), blockCount)
		}
		for index, isAdded := range addsBase {
			if begin := index * blockLength; isAdded != 0 {
				baseOffset.DecodeRange(offset[begin:min(begin+blockLength, length)], begin)
			}
		}
	}
	packed.AddTo(offset, 1)
	return offset, nil
}
