package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// sketchChunkLength is the number of parameters whose buckets and weights are read at a time.
const sketchChunkLength = 8192

// sketch has the bucket and the weight of each element of one trainable tensor. They take up to 1.5 times the tensor's
// memory, and a round uses them once, so they stay in the cache file of the reference if there is one.
type sketch struct {
	buckets, weights sketchVector
	// weightDecoder has no data.
	weightDecoder tensor.Floats
}

// sketchVector is the data of one tensor of the reference.
type sketchVector struct {
	content *io.SectionReader
	// checksum is the XXH3 of content.
	checksum     uint64
	elementBytes int
}

// referenceSource is the body of the reference, and the cache file that may hold it from bodyOffset on.
type referenceSource struct {
	body []byte
	// file is nil if it could not be opened.
	file       *os.File
	bodyOffset int64
}

// newVector takes the length elements of a tensor of r.body. It copies them unless r.file has the same bytes.
func (r referenceSource) newVector(data []byte, length int) sketchVector {
	v := sketchVector{checksum: xxh3.Hash(data), elementBytes: len(data) / length}
	if r.file != nil {
		offset := uintptr(unsafe.Pointer(&data[0])) - uintptr(unsafe.Pointer(&r.body[0]))
		v.content = io.NewSectionReader(r.file, r.bodyOffset+int64(offset), int64(len(data)))
		if hasContent(io.NewSectionReader(v.content, 0, v.content.Size()), data) {
			return v
		}
	}
	v.content = io.NewSectionReader(bytes.NewReader(bytes.Clone(data)), 0, int64(len(data)))
	return v
}

// parsedSketch is a validated view of the reference.
type parsedSketch struct {
	buckets []byte
	weights tensor.Floats
}

func parseSketch(file *tensor.File, t api.TensorSchema, signatureSize int) (parsedSketch, error) {
	weights, err := file.GetFloats(api.WeightPrefix+t.Name, t.Shape)
	if err != nil {
		return parsedSketch{}, err
	}
	source, _ := file.FindTensor(api.BucketPrefix + t.Name)
	if (source.DType != tensor.U16 && source.DType != tensor.I32) || !slices.Equal(source.Shape, t.Shape) || weights.Len() == 0 {
		return parsedSketch{}, fmt.Errorf("expected a U16 or I32 tensor %q of shape %v", api.BucketPrefix+t.Name, t.Shape)
	}
	for offset, elementBytes := 0, len(source.Data)/weights.Len(); offset < len(source.Data); offset += elementBytes {
		// A signature has at most 2^16 elements.
		if bucket := binary.LittleEndian.Uint16(source.Data[offset:]); int(bucket) >= signatureSize {
			return parsedSketch{}, fmt.Errorf("tensor %q holds bucket %d, but the signature size is %d", source.Name, bucket, signatureSize)
		}
	}
	return parsedSketch{source.Data, weights}, nil
}

// newSketch returns a sketch that does not retain r.body.
func (r referenceSource) newSketch(parsed parsedSketch) sketch {
	length := parsed.weights.Len()
	return sketch{r.newVector(parsed.buckets, length), r.newVector(parsed.weights.Data, length), parsed.weights.DetachData()}
}

var errReferenceModified = errors.New("it was modified after Connect")

// addGradient adds each weighted element of gradient to the sum of its bucket.
func (s *sketch) addGradient(sums []float64, gradient []float32) error {
	chunkLength, bucketBytes := min(len(gradient), sketchChunkLength), s.buckets.elementBytes
	bucketBuffer, weightBuffer := make([]byte, chunkLength*bucketBytes), make([]byte, chunkLength*s.weights.elementBytes)
	weights := make([]float32, chunkLength)
	var bucketHash, weightHash xxh3.Hasher
	for offset := 0; offset < len(gradient); offset += chunkLength {
		values := gradient[offset:min(offset+chunkLength, len(gradient))]
		buckets, bucketErr := s.buckets.readChunk(bucketBuffer, offset, len(values), &bucketHash)
		weightData, weightErr := s.weights.readChunk(weightBuffer, offset, len(values), &weightHash)
		if err := errors.Join(bucketErr, weightErr); err != nil {
			return err
		}
		s.weightDecoder.DecodePart(weights[:len(values)], weightData, offset)
		for i, value := range values {
			bucket := int(binary.LittleEndian.Uint16(buckets[i*bucketBytes:]))
			if bucket >= len(sums) {
				return errReferenceModified
			}
			sums[bucket] += float64(weights[i]) * float64(value)
		}
	}
	if bucketHash.Sum64() != s.buckets.checksum || weightHash.Sum64() != s.weights.checksum {
		return errReferenceModified
	}
	return nil
}

// readChunk reads length elements from index offset on into buffer, and adds them to hash.
func (v sketchVector) readChunk(buffer []byte, offset, length int, hash *xxh3.Hasher) ([]byte, error) {
	data := buffer[:length*v.elementBytes]
	if byteCount, err := v.content.ReadAt(data, int64(offset*v.elementBytes)); byteCount < len(data) {
		return nil, err
	}
	_, _ = hash.Write(data) // A hash returns no error.
	return data, nil
}
