package task

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const vectorDirectory = "../../../api/testdata"

var rewrite = flag.Bool("rewrite", false, "regenerate the test vectors in api/testdata")

func readVector(name string) []byte {
	return require.Value(os.ReadFile(filepath.Join(vectorDirectory, name)))
}

// edit changes a parsed body.
type edit func(*tensor.File)

func applyEdits(body []byte, edits ...edit) []byte {
	file := require.Value(tensor.Parse(body))
	for _, apply := range edits {
		apply(file)
	}
	builder := tensor.Builder{Metadata: file.Metadata}
	for _, t := range file.Tensors {
		builder.AddTensor(t)
	}
	return builder.Encode()
}

func removeTensor(name string) edit {
	return func(file *tensor.File) {
		file.Tensors = slices.DeleteFunc(file.Tensors, func(t tensor.Tensor) bool { return t.Name == name })
	}
}

func setTensor(name string, dtype tensor.DType, shape []int, data []byte) edit {
	return func(file *tensor.File) {
		removeTensor(name)(file)
		file.Tensors = append(file.Tensors, tensor.Tensor{Name: name, DType: dtype, Shape: shape, Data: data})
	}
}

// setFloats sets an F32 tensor that is zero except for its last element.
func setFloats(name string, last float64, shape ...int) edit {
	values := make([]float32, tensor.CountElements(shape))
	values[len(values)-1] = float32(last)
	return setTensor(name, tensor.F32, shape, tensor.EncodeFloats(values))
}

func setMetadata(key, value string) edit {
	return func(file *tensor.File) { file.Metadata = map[string]string{key: value} }
}

func assertProblem(t *testing.T, err error, code api.Code, detail string) {
	t.Helper()
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != code || !strings.Contains(problem.Detail, detail) {
		t.Errorf("error = %v, expected code %s and detail %q", err, code, detail)
	}
}

func TestOutputMatchesVectors(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	addFrozen := func(body []byte) []byte { return slices.Concat(require.Value(task.AddFrozenTensors(body))...) }
	outputs := map[string][]byte{
		"reference.safetensors":         addFrozen(task.EncodeReference(api.ReferencePlain)),
		"reference-compact.safetensors": task.EncodeReference(api.ReferenceCompact),
		"frozen.safetensors":            addFrozen(nil),
		"task.json": append(require.Value(json.MarshalIndent(api.Task{
			TaskID: task.ID, Tensors: task.Tensors, ParameterCount: task.ParameterCount,
			SignatureSize: task.SignatureSize, ClientConfig: task.ClientConfig,
			Limits: api.Limits{MaxUpdateBytes: task.MaxUpdateBytes, MaxAbsoluteValue: MaxAbsoluteValue},
		}, "", "  ")), '\n'),
	}
	for _, encoding := range []api.Encoding{api.EncodingF16, api.EncodingBF16, api.EncodingI8} {
		outputs["model-"+string(encoding)+".safetensors"] = addFrozen(require.Value(task.EncodeModel(task.InitialParameters, encoding)))
	}
	for name, output := range outputs {
		assertVector(t, name, output)
	}
}

func assertVector(t *testing.T, name string, output []byte) {
	t.Helper()
	if *rewrite {
		require.NoError(t, os.WriteFile(filepath.Join(vectorDirectory, name), output, 0o644))
	}
	if !bytes.Equal(output, readVector(name)) {
		t.Errorf("%s differs from its vector", name)
	}
}

func TestIDDependsOnContentOnly(t *testing.T) {
	body := readVector("task.safetensors")
	id := require.Value(Parse(body)).ID
	reordered := setMetadata("acfl", `{"client_config": { "learning_rate" : 0.1 }, "signature_size": 32,
		"aliases": {"output.weight": "embedding.weight"}, "frozen": ["mask", "positions"]}`)
	if actual := require.Value(Parse(applyEdits(body, reordered))).ID; actual != id {
		t.Errorf("equivalent task has ID %s, expected %s", actual, id)
	}
	for name, change := range map[string]edit{
		"parameter": setFloats("output.bias", 1, 12),
		"frozen":    setFloats("positions", 1, 4),
		"scale":     setFloats("__signature_scale__.output.bias", 1, 12),
		"options":   setMetadata("acfl", `{"signature_size": 32}`),
	} {
		if require.Value(Parse(applyEdits(body, change))).ID == id {
			t.Errorf("a change of %s kept the ID", name)
		}
	}
}

func TestI8ModelKeepsSmallElementsOfVectors(t *testing.T) {
	var builder tensor.Builder
	builder.AddFloats("variance", []int{2}, []float32{512, 0x1p-10}, tensor.F32)
	task := require.Value(Parse(builder.Encode()))
	model := require.Value(tensor.Parse(require.Value(task.EncodeModel(task.InitialParameters, api.EncodingI8))))
	if served := require.Value(model.GetFloats("variance", []int{2})).Decode(); !slices.Equal(served, task.InitialParameters) {
		t.Errorf("served = %v, expected %v", served, task.InitialParameters)
	}
}

func TestCompactReferenceHasTheSameValues(t *testing.T) {
	var builder tensor.Builder
	for _, dtype := range []tensor.DType{tensor.F32, tensor.F16, tensor.BF16} {
		builder.AddFloats(string(dtype), []int{2, packedRowLength}, drawRows(1, 2), dtype)
	}
	task := require.Value(Parse(builder.Encode()))
	plain, compact := require.Value(tensor.Parse(task.EncodeReference(api.ReferencePlain))), require.Value(tensor.Parse(task.EncodeReference(api.ReferenceCompact)))
	for _, schema := range task.Tensors {
		for name, dtype := range map[string]tensor.DType{schema.Name: tensor.DType(schema.Name), api.WeightPrefix + schema.Name: tensor.I8} {
			actual, expected := require.Value(compact.GetFloats(name, schema.Shape)), require.Value(plain.GetFloats(name, schema.Shape))
			if actual.DType != dtype || !slices.Equal(actual.Decode(), expected.Decode()) {
				t.Errorf("tensor %q has dtype %s, expected %s with the values of the plain reference", name, actual.DType, dtype)
			}
		}
	}
}

func TestParseConvertsF64(t *testing.T) {
	var builder tensor.Builder
	builder.AddTensor(tensor.Tensor{Name: "w", DType: tensor.F64, Data: binary.LittleEndian.AppendUint64(nil, math.Float64bits(1.5))})
	task := require.Value(Parse(builder.Encode()))
	if !slices.Equal(task.InitialParameters, []float32{1.5}) || task.SignatureSize != DefaultSignatureSize || string(task.ClientConfig) != "{}" {
		t.Errorf("task = %v, %d, %s", task.InitialParameters, task.SignatureSize, task.ClientConfig)
	}
}

func TestSketchFillsBucketsEvenly(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	buckets, weights := task.computeSketch()
	counts, negativeCount := make([]int, task.SignatureSize), 0
	for i, bucket := range buckets {
		counts[bucket]++
		if weights[i] < 0 {
			negativeCount++
		}
	}
	if slices.Max(counts)-slices.Min(counts) > 1 || negativeCount < len(weights)/3 || negativeCount > 2*len(weights)/3 {
		t.Errorf("bucket counts = %v, with %d of %d negative weights", counts, negativeCount, len(weights))
	}
}

func TestDescentTimesASignatureIsTheFirstOrderGain(t *testing.T) {
	task := require.Value(Parse(readVector("task.safetensors")))
	_, weights := task.getSketch()
	for index, weight := range weights {
		gradient, model := make([]float32, task.ParameterCount), slices.Clone(task.InitialParameters)
		gradient[index], model[index] = 3, model[index]-2
		if gain := tensor.Dot(task.SketchGradient(gradient), task.SketchDescent(model)); weight != 0 && !(gain > 5.99 && gain < 6.01) {
			t.Fatalf("the gain in parameter %d is %v, expected 6", index, gain)
		}
	}
}

func TestParseRefusesInvalidTasks(t *testing.T) {
	for _, test := range []struct {
		change edit
		code   api.Code
		detail string
	}{
		{setFloats("output.bias", math.NaN(), 12), api.CodeNaNValue, "output.bias"},
		{setFloats("output.bias", 1e7, 12), api.CodeValueTooLarge, "output.bias"},
		{setFloats("__bucket__.x", 1, 1), api.CodeUnknownTensor, "__bucket__.x"},
		{setFloats("__signature_scale__.mask", 1, 3, 3), api.CodeUnknownTensor, "mask"},
		{setFloats("__signature_scale__.output.bias", 1, 11), api.CodeShapeMismatch, "output.bias"},
		{setFloats("__signature_scale__.output.bias", math.Inf(1), 12), api.CodeInfiniteValue, "output.bias"},
		{setFloats("output.weight", 1, 1), api.CodeInvalidMetadata, "output.weight"},
		{removeTensor("positions"), api.CodeMissingTensor, "positions"},
		{setMetadata("acfl", `{"aliases": {"a": "absent"}}`), api.CodeMissingTensor, "absent"},
		{setMetadata("acfl", `{"signature_length": 8}`), api.CodeInvalidMetadata, "signature_length"},
		{setMetadata("acfl", `{"signature_size": -1}`), api.CodeInvalidMetadata, "signature_size"},
		{func(file *tensor.File) { file.Tensors = nil }, api.CodeMissingTensor, "no trainable tensor"},
	} {
		_, err := Parse(applyEdits(readVector("task.safetensors"), test.change))
		assertProblem(t, err, test.code, test.detail)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(readVector("task.safetensors"))
	f.Fuzz(func(t *testing.T, body []byte) {
		task, err := Parse(body)
		if err != nil {
			assertClientError(t, err)
			return
		}
		if _, err := tensor.Parse(task.EncodeReference(api.ReferenceCompact)); err != nil {
			t.Errorf("the reference of an accepted task is invalid: %v", err)
		}
	})
}

func assertClientError(t *testing.T, err error) {
	t.Helper()
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Status/100 != 4 {
		t.Errorf("error = %v, expected a 4xx problem", err)
	}
}
