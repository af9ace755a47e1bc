package task

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func describeTask(task *Task) *api.Task {
	return &api.Task{Tensors: slices.Clone(task.Tensors), SignatureSize: task.SignatureSize}
}

// The bytes depend on the release of the compressor, so only the expanded form must match.
func TestCompressedReferenceExpandsToTheCompactVector(t *testing.T) {
	task, expected := require.Value(Parse(readVector("task.safetensors"))), readVector("reference-compact.safetensors")
	compressed := task.EncodeReference(api.ReferenceCompressed)
	if *rewrite {
		assertVector(t, "reference-compressed.safetensors", compressed)
	}
	for name, body := range map[string][]byte{"encoded": compressed, "stored": readVector("reference-compressed.safetensors"), "compact": expected} {
		if !bytes.Equal(require.Value(ExpandReference(body, describeTask(task))), expected) {
			t.Errorf("the %s reference does not expand to the compact vector", name)
		}
	}
}

func TestCompressedReferenceTakesUnderHalfTheBytes(t *testing.T) {
	const length = 100_000
	random := rand.New(rand.NewPCG(1, 1))
	scales := make([]float32, length)
	for i := range scales {
		// Gradient variances fall with the square of a word's rank, and the scales add a floor to them.
		scales[i] = float32(1 / math.Sqrt(random.Float64()*math.Pow(float64(1+i/10), -2)+1.6e-3))
	}
	var builder tensor.Builder
	builder.AddFloats("w", []int{length}, tensor.DrawNormal(random, length, 0.1), tensor.F32)
	builder.AddFloats(api.SignatureScalePrefix+"w", []int{length}, scales, tensor.F32)
	task := require.Value(Parse(builder.Encode()))
	compressed, compact := task.EncodeReference(api.ReferenceCompressed), task.EncodeReference(api.ReferenceCompact)
	if len(compressed) > len(compact)/2 || !bytes.Equal(require.Value(ExpandReference(compressed, describeTask(task))), compact) {
		t.Errorf("the reference has %d bytes, expected a lossless form of under half of %d", len(compressed), len(compact))
	}
}

func TestCompressedReferenceAvoidsSlowestCompression(t *testing.T) {
	var builder tensor.Builder
	addPlanes(&builder, "plane", make([]float32, 10_000))
	plane := require.Value(require.Value(tensor.Parse(builder.Encode())).GetBytes("plane0"))
	// See the field XFL in RFC 1952.
	const extraFlagsOffset, slowestAlgorithm = 8, 2
	require.True(t, plane[extraFlagsOffset] != slowestAlgorithm, "the gzip header names the slowest algorithm, which can take minutes")
}

func TestExpandReferenceRefusesAnInvalidSchema(t *testing.T) {
	task := require.Value(Parse(encodeMatrixTask(2)))
	body := task.EncodeReference(api.ReferenceCompressed)
	for name, change := range map[string]func(*api.Task){
		"no signature":    func(schema *api.Task) { schema.SignatureSize = 0 },
		"large signature": func(schema *api.Task) { schema.SignatureSize = MaxSignatureSize + 1 },
		"negative shape":  func(schema *api.Task) { schema.Tensors[0].Shape = []int{-1} },
		"huge shape":      func(schema *api.Task) { schema.Tensors[0].Shape = []int{math.MaxInt32} },
		"other shape":     func(schema *api.Task) { schema.Tensors[0].Shape = []int{3} },
	} {
		schema := describeTask(task)
		change(schema)
		if _, err := ExpandReference(body, schema); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
