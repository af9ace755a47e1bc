package task

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

var wireDTypes = []tensor.DType{tensor.F32, tensor.F16, tensor.BF16, tensor.I8}

// encodeUpdate uses the initial parameters as the delta, and ones as the signature.
func encodeUpdate(task *Task, dtype tensor.DType) []byte {
	builder := tensor.Builder{Metadata: map[string]string{api.MetadataServedLoss: "2.5"}}
	for _, trainable := range task.trainable {
		builder.AddFloats(trainable.name, trainable.shape, task.InitialParameters[trainable.begin:trainable.end], dtype)
	}
	builder.AddFloats(api.SignatureTensor, []int{task.SignatureSize}, slices.Repeat([]float32{1}, task.SignatureSize), dtype)
	return builder.Encode()
}

func TestParseUpdateDecodesEveryEncoding(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	expectedNorm := math.Sqrt(float64(tensor.Dot(task.InitialParameters, task.InitialParameters)))
	for _, dtype := range wireDTypes {
		update := require.Value(task.ParseUpdate(encodeUpdate(task, dtype)))
		residual := slices.Clone(task.InitialParameters)
		update.AddTo(residual, -1)
		if magnitude := tensor.Measure(residual).MaxMagnitude; !(magnitude < 0.02) {
			t.Errorf("%s: the delta is off by %v", dtype, magnitude)
		}
		if math.Abs(float64(update.DeltaNorm)/expectedNorm-1) > 0.01 {
			t.Errorf("%s: DeltaNorm = %v, expected %v", dtype, update.DeltaNorm, expectedNorm)
		}
		if len(update.Signature) != 32 || update.Signature[31] != 1 || *update.ServedLoss != 2.5 || update.LocalLoss != nil {
			t.Errorf("%s: update = %+v", dtype, update)
		}
	}
}

func TestSketchOfUpdateEqualsSignatureOfItsSampledValues(t *testing.T) {
	var builder tensor.Builder
	random := rand.New(rand.NewPCG(1, 1))
	builder.AddFloats("a", []int{30, 19}, tensor.DrawNormal(random, 30*19, 1), tensor.F32)
	builder.AddFloats("b", []int{70, 21}, tensor.DrawNormal(random, 70*21, 1), tensor.F32)
	task := require.Value(Parse(builder.Encode()))
	sampled := make([]float32, task.ParameterCount)
	for _, trainable := range task.trainable {
		for index := trainable.begin; index < trainable.end; index++ {
			if (index-trainable.begin)%512 < 128 {
				sampled[index] = task.InitialParameters[index]
			}
		}
	}
	expected := task.SketchGradient(sampled)
	if !slices.Equal(task.SketchDelta(task.InitialParameters), expected) {
		t.Error("SketchDelta differs from SketchGradient of the sampled values")
	}
	for _, dtype := range wireDTypes {
		actual := task.SketchUpdate(require.Value(task.ParseUpdate(encodeUpdate(task, dtype))))
		if share := tensor.SquaredDistance(actual, expected) / tensor.Dot(expected, expected); !(share < 1e-3) {
			t.Errorf("%s: the relative squared error of SketchUpdate is %v, expected less than 0.001", dtype, share)
		}
	}
}

func TestParseUpdateIgnoresTensorOrder(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	// The builder stores F16 after F32, which moves the first tensor to the end of the body.
	half, _ := require.Value(tensor.Parse(encodeUpdate(task, tensor.F16))).FindTensor("embedding.weight")
	update := require.Value(task.ParseUpdate(applyEdits(encodeUpdate(task, tensor.F32), setTensor(half.Name, half.DType, half.Shape, half.Data))))
	residual := slices.Clone(task.InitialParameters)
	update.AddTo(residual, -1)
	if magnitude := tensor.Measure(residual).MaxMagnitude; !(magnitude < 0.002) {
		t.Errorf("the delta is off by %v", magnitude)
	}
}

func TestParseUpdateHasOneCodeForEachDefect(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	valid, quantized := encodeUpdate(task, tensor.F32), encodeUpdate(task, tensor.I8)
	const name, scaleName = "embedding.weight", "__scale__.embedding.weight"
	for _, test := range []struct {
		body   []byte
		code   api.Code
		detail string
	}{
		{nil, api.CodeTruncatedBody, "0 bytes"},
		{valid[:len(valid)-1], api.CodeTruncatedBody, "ends at"},
		{[]byte(`{"delta": [1, 2]}`), api.CodeMalformedBody, "not a safetensors body"},
		{append(slices.Clone(valid), 0), api.CodeMalformedBody, "follow the last tensor"},
		{make([]byte, task.MaxUpdateBytes+1), api.CodeBodyTooLarge, "limit"},
		{applyEdits(valid, removeTensor(name)), api.CodeMissingTensor, name},
		{applyEdits(valid, removeTensor(api.SignatureTensor)), api.CodeMissingTensor, api.SignatureTensor},
		{applyEdits(valid, setFloats("extra", 0, 1)), api.CodeUnknownTensor, "extra"},
		{applyEdits(valid, setFloats("positions", 0, 4)), api.CodeUnknownTensor, "positions"},
		{applyEdits(valid, setFloats(scaleName, 1, 1)), api.CodeUnknownTensor, scaleName},
		{applyEdits(valid, setFloats(name, 0, 16, 12)), api.CodeShapeMismatch, name},
		{applyEdits(valid, setTensor("output.bias", tensor.F64, []int{12}, make([]byte, 96))), api.CodeUnsupportedDType, "output.bias"},
		{applyEdits(valid, setFloats(name, math.NaN(), 12, 16)), api.CodeNaNValue, name},
		{applyEdits(valid, setFloats(name, math.Inf(-1), 12, 16)), api.CodeInfiniteValue, name},
		{applyEdits(valid, setFloats(name, -3e38, 12, 16)), api.CodeValueTooLarge, name},
		{applyEdits(valid, setFloats(api.SignatureTensor, math.NaN(), 32)), api.CodeNaNValue, api.SignatureTensor},
		{applyEdits(valid, setTensor("température", tensor.F16, nil, []byte{0, 0x7c})), api.CodeInfiniteValue, "température"},
		{applyEdits(valid, setMetadata(api.MetadataServedLoss, "low")), api.CodeInvalidMetadata, api.MetadataServedLoss},
		{applyEdits(quantized, removeTensor(scaleName)), api.CodeMissingTensor, scaleName},
		{applyEdits(quantized, setFloats(scaleName, 1, 5)), api.CodeShapeMismatch, scaleName},
		{applyEdits(quantized, setFloats(scaleName, math.NaN(), 12)), api.CodeNaNValue, name},
		{applyEdits(quantized, setFloats(scaleName, 1e5, 1)), api.CodeValueTooLarge, name},
	} {
		_, err := task.ParseUpdate(test.body)
		assertProblem(t, err, test.code, test.detail)
	}
}

func TestParseSignature(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	body := readVector("signature.safetensors")
	if signature := require.Value(task.ParseSignature(applyEdits(body, setFloats(api.SignatureTensor, 3, 32)))); signature[31] != 3 {
		t.Errorf("signature = %v", signature)
	}
	_, err := task.ParseSignature(applyEdits(body, setFloats(api.SignatureTensor, 0, 31)))
	assertProblem(t, err, api.CodeShapeMismatch, api.SignatureTensor)
	_, err = task.ParseSignature(applyEdits(body, setFloats("output.bias", 0, 12)))
	assertProblem(t, err, api.CodeUnknownTensor, "output.bias")
}

func FuzzParseUpdate(f *testing.F) {
	task := require.Value(Parse(readVector("task.safetensors")))
	for _, dtype := range wireDTypes {
		f.Add(encodeUpdate(task, dtype))
	}
	f.Add(readVector("signature.safetensors"))
	f.Add(applyEdits(encodeUpdate(task, tensor.F32), removeTensor("output.bias"), setFloats("__scale__.output.bias", 1, 1),
		setTensor("__limits__.output.bias", tensor.U8, []int{2}, []byte{0, 2}), setTensor("__packed__.output.bias", tensor.U8, []int{2}, []byte{9, 255})))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := task.ParseSignature(body); err != nil {
			assertClientError(t, err)
		}
		update, err := task.ParseUpdate(body)
		if err != nil {
			assertClientError(t, err)
			return
		}
		sum := make([]float32, task.ParameterCount)
		update.AddTo(sum, 1)
		if magnitude := tensor.Measure(slices.Concat(sum, update.Signature)).MaxMagnitude; !(magnitude <= MaxAbsoluteValue) {
			t.Errorf("an accepted update holds a value of magnitude %v", magnitude)
		}
	})
}

func BenchmarkParseUpdate(b *testing.B) {
	var builder tensor.Builder
	for name, shape := range map[string][]int{"embedding": {512, 48}, "output": {512, 48}, "bias": {512}} {
		builder.AddFloats(name, shape, slices.Repeat([]float32{0.01}, tensor.CountElements(shape)), tensor.F32)
	}
	task := require.Value(Parse(builder.Encode()))
	for _, dtype := range wireDTypes {
		body := encodeUpdate(task, dtype)
		b.Run(string(dtype), func(b *testing.B) {
			for b.Loop() {
				require.Value(task.ParseUpdate(body))
			}
		})
		b.Run("SketchUpdate/"+string(dtype), func(b *testing.B) {
			update := require.Value(task.ParseUpdate(body))
			for b.Loop() {
				task.SketchUpdate(update)
			}
		})
	}
}
