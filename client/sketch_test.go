package client

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSketchInChunksEqualsDecodedSketch(t *testing.T) {
	// Rows with their own I8 scales cross the boundaries of chunks, of which the last is shorter.
	const signatureSize, rowCount, rowLength = 300, 21, 1000
	schema, random := api.TensorSchema{Name: "w", Shape: []int{rowCount, rowLength}}, rand.New(rand.NewPCG(1, 1))
	gradient, buckets := tensor.DrawNormal(random, rowCount*rowLength, 1), random.Perm(rowCount*rowLength)
	for _, weightDType := range []tensor.DType{tensor.F32, tensor.F16, tensor.BF16, tensor.I8} {
		for bucketDType, bucketBytes := range map[tensor.DType]int{tensor.U16: 2, tensor.I32: 4} {
			var builder tensor.Builder
			builder.AddFloats(api.WeightPrefix+"w", schema.Shape, tensor.DrawNormal(random, len(gradient), 1), weightDType)
			builder.AddDeferred(api.BucketPrefix+"w", bucketDType, schema.Shape, func(data []byte) {
				for i, bucket := range buckets {
					binary.LittleEndian.PutUint16(data[bucketBytes*i:], uint16(bucket%signatureSize))
				}
			})
			body := builder.Encode()
			parsed := require.Value(parseSketch(require.Value(tensor.Parse(body)), schema, signatureSize))
			expected, actual := make([]float64, signatureSize), make([]float64, signatureSize)
			for i, weight := range parsed.weights.Decode() {
				expected[buckets[i]%signatureSize] += float64(weight) * float64(gradient[i])
			}
			sketch := referenceSource{body: body}.newSketch(parsed)
			clear(body)
			require.NoError(t, sketch.addGradient(actual, gradient))
			require.True(t, slices.Equal(actual, expected), "the sums differ for %s weights and %s buckets", weightDType, bucketDType)
		}
	}
}

func TestSignatureAfterChangeOfCacheFile(t *testing.T) {
	runWithHarness(t, Options{CacheDirectory: t.TempDir()}, func(h *harness) {
		path := filepath.Join(h.options.CacheDirectory, referenceFileName)
		gradient, expected := readFloatVectors("gradient.safetensors"), h.newUpdate().Signature
		content := require.Value(os.ReadFile(path))
		require.NoError(h, os.WriteFile(path, make([]byte, len(content)), 0o600))
		_, err := h.cluster.ComputeSignature(gradient)
		require.True(h, errors.Is(err, errReferenceModified),
			"the error is %v for an overwritten file, expected %v", err, errReferenceModified)

		require.NoError(h, os.WriteFile(path, content, 0o600))
		require.NoError(h, os.RemoveAll(h.options.CacheDirectory))
		require.True(h, slices.Equal(h.newUpdate().Signature, expected), "the signature differs after the removal of the cache")
	})
}
