package task

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/klauspost/compress/gzip"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// planeCount is the number of bytes in a float32. Plane i holds byte i of every value, so that the exponents,
// and the digits that many signature scales share, are compressed apart from the random low digits.
const planeCount = 4

// planeCompressionLevel bounds the search for matches. gzip.BestCompression takes up to 100 times as long on a plane with few distinct bytes.
const planeCompressionLevel = 7

// EncodeReference returns the trainable tensors of the initial model, with the sketch that defines signatures.
func (t *Task) EncodeReference(form api.ReferenceForm) []byte {
	var builder tensor.Builder
	if form == api.ReferenceCompressed {
		builder.AddBytes(api.SketchSeedTensor, compressParts(gzip.NoCompression, t.digest[:]))
		addPlanes(&builder, api.ParameterPlanePrefix, t.InitialParameters)
		addPlanes(&builder, api.ScalePlanePrefix, t.signatureScales)
		return builder.Encode()
	}
	buckets, weights := t.getSketch()
	return encodeWithSketch(t, form, buckets, weights)
}

func encodeWithSketch[Bucket uint16 | uint32](t *Task, form api.ReferenceForm, buckets []Bucket, allWeights []float32) []byte {
	var builder tensor.Builder
	selectDType, bucketDType, bucketBytes := func([]float32) tensor.DType { return tensor.F32 }, tensor.I32, 4
	if form == api.ReferenceCompact {
		selectDType, bucketDType, bucketBytes = tensor.SelectExactDType, tensor.U16, 2
	}
	for _, trainable := range t.trainable {
		values, weights := t.InitialParameters[trainable.begin:trainable.end], allWeights[trainable.begin:trainable.end]
		builder.AddFloats(trainable.name, trainable.shape, values, selectDType(values))
		builder.AddDeferred(api.BucketPrefix+trainable.name, bucketDType, trainable.shape, func(data []byte) {
			for i, bucket := range buckets[trainable.begin:trainable.end] {
				// MaxSignatureSize keeps the high half of an I32 bucket zero.
				binary.LittleEndian.PutUint16(data[bucketBytes*i:], uint16(bucket))
			}
		})
		builder.AddFloats(api.WeightPrefix+trainable.name, trainable.shape, weights, selectDType(weights))
	}
	return builder.Encode()
}

func addPlanes(builder *tensor.Builder, prefix string, values []float32) {
	plane := make([]byte, len(values))
	for planeIndex := range planeCount {
		for i, value := range values {
			plane[i] = byte(math.Float32bits(value) >> (8 * planeIndex))
		}
		// Matches shorten a plane with long runs, but lengthen one of independent bytes.
		compressed := selectShorter(compressParts(gzip.HuffmanOnly, plane), compressParts(planeCompressionLevel, plane))
		builder.AddBytes(prefix+strconv.Itoa(planeIndex), compressed)
	}
}

// ExpandReference converts the api.ReferenceCompressed of the task schema to its api.ReferenceCompact. It returns another form unchanged.
func ExpandReference(body []byte, schema *api.Task) ([]byte, error) {
	file, err := tensor.Parse(body)
	if err != nil {
		return nil, err
	}
	if _, isCompressed := file.FindTensor(api.SketchSeedTensor); !isCompressed {
		return body, nil
	}
	if schema.SignatureSize < 1 || schema.SignatureSize > MaxSignatureSize {
		return nil, fmt.Errorf("signature_size %d is outside [1, %d]", schema.SignatureSize, MaxSignatureSize)
	}
	t := &Task{SignatureSize: schema.SignatureSize}
	for _, source := range schema.Tensors {
		if source.Trainable {
			begin, length := t.ParameterCount, tensor.CountElements(source.Shape)
			if length < 1 || length > MaxParameterCount-begin {
				return nil, fmt.Errorf("tensor %q has shape %v, expected 1 to %d parameters in all", source.Name, source.Shape, MaxParameterCount)
			}
			t.ParameterCount += length
			t.trainable = append(t.trainable, trainableTensor{name: source.Name, shape: source.Shape, begin: begin, end: t.ParameterCount})
		}
	}
	var seed [sha256.Size]byte
	if err := decompressTensor(file, api.SketchSeedTensor, seed[:]); err != nil {
		return nil, err
	}
	if t.InitialParameters, err = decodePlanes(file, api.ParameterPlanePrefix, t.ParameterCount); err != nil {
		return nil, err
	}
	weights, err := decodePlanes(file, api.ScalePlanePrefix, t.ParameterCount)
	if err != nil {
		return nil, err
	}
	return encodeWithSketch(t, api.ReferenceCompact, drawSketch[uint16](seed, t.SignatureSize, weights), weights), nil
}

func decodePlanes(file *tensor.File, prefix string, length int) ([]float32, error) {
	values, plane := make([]float32, length), make([]byte, length)
	for planeIndex := range planeCount {
		if err := decompressTensor(file, prefix+strconv.Itoa(planeIndex), plane); err != nil {
			return nil, err
		}
		for i, digit := range plane {
			values[i] = math.Float32frombits(math.Float32bits(values[i]) | uint32(digit)<<(8*planeIndex))
		}
	}
	if !tensor.IsFinite(values) {
		return nil, fmt.Errorf("the tensors %q hold a value that is not finite", prefix+"*")
	}
	return values, nil
}

// decompressTensor requires that the tensor name decompresses to the length of destination.
func decompressTensor(file *tensor.File, name string, destination []byte) error {
	data, err := file.GetBytes(name)
	if err != nil {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return fmt.Errorf("decompress tensor %q: %w", name, err)
	}
	// The additional byte makes the reader reach the checksum. Unlike ReadFrom, Write does not grow a buffer that fits.
	buffer := bytes.NewBuffer(destination[:0])
	byteCount, err := io.Copy(struct{ io.Writer }{buffer}, io.LimitReader(reader, int64(len(destination))+1))
	if err != nil {
		return fmt.Errorf("decompress tensor %q: %w", name, err)
	}
	if byteCount != int64(len(destination)) {
		return fmt.Errorf("tensor %q does not decompress to %d bytes", name, len(destination))
	}
	return nil
}
