package task

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const maskedTensorLength = 16384

func parseTensorTask(shape []int, values []float32) *Task {
	var builder tensor.Builder
	builder.AddFloats("w", shape, values, tensor.F32)
	return require.Value(Parse(builder.Encode()))
}

// decodeServedTensor takes a body of either encoding. baseOffset is nil unless the body names a base.
func decodeServedTensor(task *Task, file *tensor.File, baseOffset []float32) []float32 {
	if !file.HasPacked("w") {
		return require.Value(file.GetFloats("w", task.trainable[0].shape)).Decode()
	}
	values := require.Value(DecodeOffset(file, "w", task.ParameterCount, tensor.AliasAsFloats(baseOffset)))
	tensor.Axpy(1, task.InitialParameters, values)
	return values
}

var lossyRoundTrips = map[string]func(task *Task, parameters []float32) []float32{
	"i8": func(task *Task, parameters []float32) []float32 {
		return decodeServedTensor(task, require.Value(tensor.Parse(require.Value(task.EncodeModel(parameters, api.EncodingI8)))), nil)
	},
	"packed": func(task *Task, parameters []float32) []float32 {
		return decodeServedTensor(task, require.Value(ParsePackedModel(require.Value(task.EncodePackedModel(parameters, "", nil)))), nil)
	},
	"rounded": func(task *Task, parameters []float32) []float32 {
		decoded := slices.Clone(parameters)
		if data := task.GetGeometry().RoundModel(parameters, task.InitialParameters, 1); data != nil {
			visit := func(offset int, run []float32) { copy(decoded[offset:], run) }
			if err := tensor.VisitRoundedModel(data, task.InitialParameters, visit); err != nil {
				panic(err)
			}
		}
		return decoded
	},
}

func TestMaskLowersThePrecisionOfNoOtherValue(t *testing.T) {
	masks := map[string]func(index int) bool{
		"one value":    func(index int) bool { return index == 0 },
		"one column":   func(index int) bool { return index%128 == 5 },
		"nine in ten":  func(index int) bool { return index%10 != 0 },
		"padding tail": func(index int) bool { return index >= maskedTensorLength-50 },
	}
	random := rand.New(rand.NewPCG(1, 1))
	for maskName, isMasked := range masks {
		for _, shape := range [][]int{{maskedTensorLength}, {128, 128}, {4, maskedTensorLength / 4}} {
			for _, deviation := range []float64{0, 2} {
				initial := tensor.DrawNormal(random, maskedTensorLength, deviation)
				learned := tensor.DrawNormal(random, maskedTensorLength, 0.1)
				tensor.Axpy(1, initial, learned)
				// Weight decay moves a mask by a share of its value.
				for _, mask := range []struct{ initial, learned float32 }{{-1e4, -1e4}, {-1e4, -9990}, {-1e4, -5000}, {-1e6, -1e6}} {
					maskedInitial, maskedLearned := slices.Clone(initial), slices.Clone(learned)
					for index := range initial {
						if isMasked(index) {
							maskedInitial[index], maskedLearned[index] = mask.initial, mask.learned
						}
					}
					plain, masked := parseTensorTask(shape, initial), parseTensorTask(shape, maskedInitial)
					for encoding, roundTrip := range lossyRoundTrips {
						name := fmt.Sprint(encoding, ", ", maskName, ", shape ", shape, ", deviation ", deviation, ", mask ", mask)
						assertEqualPrecision(t, name, maskedLearned, roundTrip(masked, maskedLearned), roundTrip(plain, learned), isMasked)
					}
				}
			}
		}
	}
}

// assertEqualPrecision compares the errors of the unmasked values within 128 indexes of a masked one.
func assertEqualPrecision(t *testing.T, name string, expected, masked, plain []float32, isMasked func(int) bool) {
	var maskedError, plainError float64
	for begin := 0; begin < len(expected); begin += 128 {
		if slices.Min(expected[begin:][:128]) > -100 {
			continue
		}
		for index := begin; index < begin+128; index++ {
			difference, plainDifference := float64(masked[index]-expected[index]), float64(plain[index]-expected[index])
			if !isMasked(index) {
				maskedError, plainError = maskedError+difference*difference, plainError+plainDifference*plainDifference
			} else if max(difference, -difference) > -float64(expected[index])/100 {
				t.Fatalf("%s: the mask at index %d is %g, expected %g", name, index, masked[index], expected[index])
			}
		}
	}
	// A step is a power of two, so a slightly larger one has four times the squared error.
	if maskedError > 5*plainError {
		t.Errorf("%s: the squared error is %.3g, and %.3g without the mask", name, maskedError, plainError)
	}
}

func TestOrdinaryInitialModelsHaveNoOutliers(t *testing.T) {
	identity, shape := make([]float32, maskedTensorLength), []int{128, 128}
	for row := range 128 {
		identity[129*row] = 1
	}
	normal := tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), maskedTensorLength, 5)
	pruned := slices.Clone(normal)
	for index, value := range pruned {
		if value < 5 {
			pruned[index] = 0
		}
	}
	tensor.Scale(0.01, pruned)
	for name, values := range map[string][]float32{
		"zeros": make([]float32, maskedTensorLength), "identity": identity, "normal": normal, "pruned": pruned,
	} {
		require.True(t, !parseTensorTask(shape, values).HasOutliers(), "the %s matrix has outliers", name)
	}
}

// The second model holds the tensor in F16, and the others pack it.
func TestModelsWithMovedMaskDecodeEquallyFromAnyBase(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	initial := tensor.DrawNormal(random, maskedTensorLength, 1)
	initial[0] = -1e4
	task := parseTensorTask([]int{maskedTensorLength}, initial)
	var models [][]float32
	for _, maskOffset := range []float32{0, 5000, 1} {
		model := tensor.DrawNormal(random, maskedTensorLength, 0.1)
		model[0] = maskOffset
		tensor.Axpy(1, initial, model)
		models = append(models, model)
	}
	for baseIndex, base := range models {
		baseBody := require.Value(task.EncodePackedModel(base, "", nil))
		baseFile := require.Value(ParsePackedModel(baseBody))
		require.True(t, baseFile.HasPacked("w") == (baseIndex != 1), "model %d has the wrong form", baseIndex)
		var baseOffset []float32
		if baseFile.HasPacked("w") {
			baseOffset = decodeOffset(task, baseBody, nil)
		}
		for index, model := range models {
			bodies := [][]byte{require.Value(task.EncodePackedModel(model, "base", baseBody))}
			if index == baseIndex {
				bodies = append(bodies, require.Value(task.EncodeUnchangedModel(model, "base")))
			}
			for _, body := range bodies {
				actual := decodeServedTensor(task, require.Value(ParsePackedModel(body)), baseOffset)
				require.True(t, slices.Equal(actual, lossyRoundTrips["packed"](task, model)), "model %d differs with base %d", index, baseIndex)
			}
		}
	}
}
