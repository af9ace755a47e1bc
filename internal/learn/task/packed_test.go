package task

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const packedRowLength = 96

// drawRows returns rows whose magnitude falls with their index, as in the delta of an embedding.
// Each value takes one rounded operation, so the test vectors are the same on every CPU.
func drawRows(seed uint64, rowCount int) []float32 {
	random, values := rand.NewPCG(seed, 0), make([]float32, rowCount*packedRowLength)
	for i := range values {
		values[i] = float32(int(int8(random.Uint64()))+int(int8(random.Uint64()))) / float32(64*(4+i/packedRowLength))
	}
	return values
}

// encodeMatrixTask returns a task with the packable tensor "w". Its first row has the largest gradient variance.
func encodeMatrixTask(rowCount int) []byte {
	var builder tensor.Builder
	shape, scales := []int{rowCount, packedRowLength}, slices.Repeat([]float32{1}, rowCount*packedRowLength)
	tensor.Scale(0.25, scales[:packedRowLength])
	builder.AddFloats("w", shape, slices.Repeat(drawRows(0, 1), rowCount), tensor.BF16)
	builder.AddFloats(api.SignatureScalePrefix+"w", shape, scales, tensor.BF16)
	return builder.Encode()
}

func addRows(parameters []float32, seed uint64, coefficient float32) []float32 {
	sum := slices.Clone(parameters)
	tensor.Axpy(coefficient, drawRows(seed, len(sum)/packedRowLength), sum)
	return sum
}

func encodePackedUpdate(task *Task) []byte {
	var builder tensor.Builder
	shape := task.trainable[0].shape
	builder.AddUnbiased([]tensor.Array{{Name: "w", Shape: shape, Values: drawRows(1, shape[0])}}, rand.NewPCG(1, 1))
	builder.AddFloats(api.SignatureTensor, []int{task.SignatureSize}, make([]float32, task.SignatureSize), tensor.I8)
	return builder.Encode()
}

func decodeOffset(task *Task, body []byte, baseOffset []float32) []float32 {
	return require.Value(DecodeOffset(require.Value(ParsePackedModel(body)), "w", task.ParameterCount, tensor.AliasAsFloats(baseOffset)))
}

func TestPackedUpdateHasTheNormAndSketchOfItsValues(t *testing.T) {
	task := require.Value(Parse(encodeMatrixTask(90)))
	update, values := require.Value(task.ParseUpdate(encodePackedUpdate(task))), make([]float32, task.ParameterCount)
	update.AddTo(values, 1)
	if norm := math.Sqrt(float64(tensor.Dot(values, values))); !update.IsPacked || !(math.Abs(float64(update.DeltaNorm)/norm-1) < 1e-5) {
		t.Errorf("IsPacked = %v, DeltaNorm = %v, expected %v", update.IsPacked, update.DeltaNorm, norm)
	}
	expected := task.SketchDelta(values)
	if share := tensor.SquaredDistance(task.SketchUpdate(update), expected) / tensor.Dot(expected, expected); !(share < 1e-10) {
		t.Errorf("the relative squared error of SketchUpdate is %v", share)
	}
}

func TestPackedUpdateHasOneCodeForEachDefect(t *testing.T) {
	task := require.Value(Parse(encodeMatrixTask(90)))
	setBytes := func(name string, data ...byte) edit { return setTensor(name, tensor.U8, []int{len(data)}, data) }
	setLimits := func(blockCount int, last byte) edit {
		return setBytes("__limits__.w", append(make([]byte, blockCount-1), last)...)
	}
	valid := applyEdits(encodePackedUpdate(task), setLimits(90, 7), setBytes("__packed__.w", make([]byte, 48)...), setFloats("__scale__.w", 1, 1))
	require.Value(task.ParseUpdate(valid))
	for _, test := range []struct {
		change edit
		code   api.Code
		detail string
	}{
		{removeTensor("__limits__.w"), api.CodeMissingTensor, "__limits__.w"},
		{removeTensor("__scale__.w"), api.CodeMissingTensor, "__scale__.w"},
		{removeTensor("__packed__.w"), api.CodeMissingTensor, `"w"`},
		{setBytes("__limits__.w"), api.CodeShapeMismatch, "0 elements"},
		{setLimits(8, 7), api.CodeShapeMismatch, "8 elements"},
		{setLimits(5000, 7), api.CodeShapeMismatch, "5000 elements"},
		{setLimits(90, 3), api.CodeMalformedBody, "holds 3 at index 89"},
		{setLimits(90, 200), api.CodeMalformedBody, "holds 200 at index 89"},
		{setLimits(90, 1), api.CodeShapeMismatch, "require 20"},
		{setFloats("__limits__.w", 7, 90), api.CodeUnsupportedDType, "expected U8"},
		{setFloats("__scale__.w", 1, 2), api.CodeShapeMismatch, "__scale__.w"},
		{setFloats("__scale__.w", math.NaN(), 1), api.CodeNaNValue, `"w"`},
		{setFloats("__scale__.w", math.Inf(-1), 1), api.CodeInfiniteValue, `"w"`},
		{setFloats("__scale__.w", -2e5, 1), api.CodeValueTooLarge, `"w"`},
		{setFloats("w", 0, 90, packedRowLength), api.CodeUnknownTensor, "also present in packed form"},
		{setBytes("__packed__.other"), api.CodeUnknownTensor, "__packed__.other"},
		{setBytes("__limits__.__signature__"), api.CodeUnknownTensor, "__limits__.__signature__"},
		{setBytes("__adds_base__.w"), api.CodeUnknownTensor, "__adds_base__.w"},
	} {
		_, err := task.ParseUpdate(applyEdits(valid, test.change))
		assertProblem(t, err, test.code, test.detail)
	}
}

func TestChainOfDifferencesDecodesToTheWholeModel(t *testing.T) {
	task := require.Value(Parse(encodeMatrixTask(200)))
	parameters := task.InitialParameters
	base := require.Value(task.EncodePackedModel(parameters, "", nil))
	offset := decodeOffset(task, base, nil)
	if tensor.Measure(offset).MaxMagnitude != 0 {
		t.Error("the initial model differs from the reference")
	}
	for index, coefficient := range []float32{4, 0, 0.25, 1, 16, 1e4, 1e-3} {
		parameters = addRows(parameters, uint64(index+1), coefficient)
		whole, difference := require.Value(task.EncodePackedModel(parameters, "", nil)), require.Value(task.EncodePackedModel(parameters, "base", base))
		if !slices.Equal(require.Value(task.EncodePackedModel(parameters, "base", base)), difference) {
			t.Fatalf("step %d: the difference changes when its decoded base is reused", index)
		}
		if offset = decodeOffset(task, difference, offset); !slices.Equal(offset, decodeOffset(task, whole, nil)) {
			t.Fatalf("step %d: the difference decodes to other values than the whole model", index)
		}
		if coefficient < 1 && len(difference) > len(whole)/2 {
			t.Errorf("step %d: the difference has %d bytes, and the whole model %d", index, len(difference), len(whole))
		}
		decoded := slices.Clone(task.InitialParameters)
		tensor.Axpy(1, offset, decoded)
		// A step of at most 0.25 * sqrt(2) times a row's size has a relative squared error of about 0.01.
		for length, maxShare := range map[int]float32{len(decoded): 0.011, packedRowLength: 0.001} {
			if share := tensor.SquaredDistance(decoded[:length], parameters[:length]) / tensor.Measure(parameters[:length]).SumOfSquares; share > maxShare {
				t.Errorf("step %d: the first %d values have a relative squared error of %v, expected at most %v", index, length, share, maxShare)
			}
		}
		base = whole
	}
}

func TestUnchangedModelDecodesToItsBase(t *testing.T) {
	task := require.Value(Parse(encodeMatrixTask(200)))
	parameters := addRows(task.InitialParameters, 1, 1)
	expected := decodeOffset(task, require.Value(task.EncodePackedModel(parameters, "", nil)), nil)
	if actual := decodeOffset(task, require.Value(task.EncodeUnchangedModel(parameters, "base")), expected); slices.Max(expected) == 0 || !slices.Equal(actual, expected) {
		t.Error("the offset differs from the base's, or is zero")
	}
}

func TestDifferenceIsNearItsEntropy(t *testing.T) {
	const rowCount, changeStride = 4000, 20
	task, random := require.Value(Parse(encodeMatrixTask(rowCount))), rand.New(rand.NewPCG(1, 1))
	// Every row has a root mean square of about 4, and so a step of 1.
	parameters := slices.Clone(task.InitialParameters)
	for i := range parameters {
		parameters[i] += float32(8*random.IntN(2) - 4)
	}
	base := require.Value(task.EncodePackedModel(parameters, "", nil))
	if length := len(require.Value(task.EncodePackedModel(parameters, "base", base))); length > rowCount/8 {
		t.Errorf("the empty difference has %d bytes, expected under a bit a row", length)
	}
	for i := range parameters {
		if random.IntN(changeStride) == 0 {
			parameters[i] += float32(2*random.IntN(2) - 1)
		}
	}
	const share = 1.0 / changeStride
	entropyBytes := float64(len(parameters)) * (share - share*math.Log2(share) - (1-share)*math.Log2(1-share)) / 8
	if length := len(require.Value(task.EncodePackedModel(parameters, "base", base))); float64(length) > 1.45*entropyBytes {
		t.Errorf("the difference has %d bytes, and an entropy of %.0f", length, entropyBytes)
	}
}

// Raise PackedBodyVersion before rewriting the vectors. If the offset differs, stored bases are invalid: raise PackedModelVersion.
func TestPackedModelsMatchVectors(t *testing.T) {
	task := require.Value(Parse(encodeMatrixTask(86)))
	parameters := addRows(task.InitialParameters, 1, 4)
	base := require.Value(task.EncodePackedModel(parameters, "", nil))
	difference := require.Value(task.EncodePackedModel(addRows(parameters, 2, 1), "packed-base", base))
	for name, body := range map[string][]byte{"packed-base.safetensors": base, "packed-difference.safetensors": difference} {
		assertVector(t, name, require.Value(io.ReadAll(require.Value(gzip.NewReader(bytes.NewReader(body))))))
	}
	var builder tensor.Builder
	builder.AddFloats("w", task.trainable[0].shape, decodeOffset(task, difference, decodeOffset(task, base, nil)), tensor.BF16)
	assertVector(t, "packed-offset.safetensors", builder.Encode())
}

func BenchmarkPacked(b *testing.B) {
	task := require.Value(Parse(encodeMatrixTask(14_800)))
	var builder tensor.Builder
	delta, random := drawRows(1, 14_800), rand.NewPCG(1, 1)
	for row := range 14_800 {
		// This flattens the rows' magnitudes until the update has the size of an LSTM's.
		tensor.Scale(float32(math.Pow(float64(row+4), 0.1)), delta[row*packedRowLength:][:packedRowLength])
	}
	arrays := []tensor.Array{{Name: "w", Shape: task.trainable[0].shape, Values: delta}}
	builder.AddUnbiased(arrays, random)
	builder.AddFloats(api.SignatureTensor, []int{task.SignatureSize}, make([]float32, task.SignatureSize), tensor.I8)
	body, sum := builder.Encode(), make([]float32, task.ParameterCount)
	update, parameters := require.Value(task.ParseUpdate(body)), tensor.DrawNormal(rand.New(random), task.ParameterCount, 0.2)
	tensor.Axpy(1, task.InitialParameters, parameters)
	base := require.Value(task.EncodePackedModel(parameters, "", nil))
	tensor.Axpy(1, tensor.DrawNormal(rand.New(random), task.ParameterCount, 0.03), parameters)
	b.Logf("the update has %d bytes, and the model %d", len(body), len(base))
	for name, run := range map[string]func(){
		"AddUnbiased":  func() { new(tensor.Builder).AddUnbiased(arrays, random) },
		"ParseUpdate":  func() { require.Value(task.ParseUpdate(body)) },
		"SketchUpdate": func() { task.SketchUpdate(update) },
		"AddTo":        func() { update.AddTo(sum, 1) },
		"EncodeModel":  func() { require.Value(task.EncodePackedModel(parameters, "", nil)) },
		"EncodeDifference": func() {
			task.bases.bases = nil
			require.Value(task.EncodePackedModel(parameters, "base", base))
		},
		"EncodeDifferenceFromLastBase": func() { require.Value(task.EncodePackedModel(parameters, "base", base)) },
		"DecodeModel":                  func() { decodeOffset(task, base, nil) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
