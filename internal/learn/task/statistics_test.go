package task

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// encodeVectorTask returns a model with the I64 scalar "5", and the vector [1, 1] under each of names.
func encodeVectorTask(overrides map[string]api.Statistic, names ...string) []byte {
	options := require.Value(json.Marshal(api.TaskOptions{SignatureSize: 4, Statistics: overrides}))
	builder := tensor.Builder{Metadata: map[string]string{api.MetadataTaskOptions: string(options)}}
	builder.AddTensor(tensor.Tensor{Name: "5", DType: "I64", Shape: []int{}, Data: make([]byte, 8)})
	for _, name := range names {
		builder.AddFloats(name, []int{2}, []float32{1, 1}, tensor.F32)
	}
	return builder.Encode()
}

func TestStatisticsAreRecognized(t *testing.T) {
	overrides := map[string]api.Statistic{"custom": api.StatisticVariance, "head.running_mean": api.StatisticNone}
	expected := map[string]api.Statistic{
		"bn.running_mean": "mean", "bn.running_var": "variance", "running_var": "variance",
		"norm/moving_mean:0": "mean", "norm/moving_variance": "variance",
		"batch_stats.BatchNorm_0.mean": "mean", "batch_stats/BatchNorm_0/var": "variance",
		"1": "", "2": "", "3": "unknown", "4": "unknown",
		"custom": "variance", "head.running_mean": "", "encoder.mean": "", "running_var.weight": "",
	}
	parsed := require.Value(Parse(encodeVectorTask(overrides, slices.Collect(maps.Keys(expected))...)))
	for _, schema := range parsed.Tensors {
		if schema.Statistic != expected[schema.Name] {
			t.Errorf("tensor %q has statistic %q, expected %q", schema.Name, schema.Statistic, expected[schema.Name])
		}
	}
	overrides["1"], overrides["2"] = api.StatisticNone, api.StatisticNone
	if actual := ListStatisticOverrides(parsed.Tensors); !maps.Equal(actual, overrides) {
		t.Errorf("the overrides are %v, expected %v", actual, overrides)
	}
}

// encodeIndexedTask names the vectors by their index. A nil vector stands for an I64 scalar.
func encodeIndexedTask(options string, vectors ...[]float32) []byte {
	builder := tensor.Builder{Metadata: map[string]string{api.MetadataTaskOptions: options}}
	for index, values := range vectors {
		if values == nil {
			builder.AddTensor(tensor.Tensor{Name: strconv.Itoa(index), DType: "I64", Shape: []int{}, Data: make([]byte, 8)})
		} else {
			builder.AddFloats(strconv.Itoa(index), []int{len(values)}, values, tensor.F32)
		}
	}
	return builder.Encode()
}

func TestEveryPossibleStatisticIsAveragedAndNoneIsBounded(t *testing.T) {
	zeros, ones, bias := []float32{0, 0}, []float32{1, 1}, []float32{-0.7, 0.2}
	for name, test := range map[string]struct {
		vectors  [][]float32
		expected []string
	}{
		"PyTorch BatchNorm":                    {[][]float32{ones, bias, zeros, {0, 3}, nil}, []string{"2", "3"}},
		"PyTorch BatchNorm without statistics": {[][]float32{ones, bias, nil}, nil},
		"the same, untrained":                  {[][]float32{ones, zeros, nil}, nil},
		"Keras BatchNorm and PReLU":            {[][]float32{ones, zeros, zeros, ones, zeros}, []string{"2", "3"}},
		"Keras BatchNorm without weights":      {[][]float32{{1}, bias, ones}, []string{"1", "2"}},
	} {
		body := encodeIndexedTask("", test.vectors...)
		_, definition, err := ParseNew(body)
		require.NoError(t, err)
		created, storedByEarlierRelease := require.Value(Parse(definition)), require.Value(Parse(body))
		var actual []string
		for _, schema := range created.Tensors {
			if schema.Statistic != "" {
				actual = append(actual, schema.Name)
			}
		}
		if !slices.Equal(actual, test.expected) || created.ID != storedByEarlierRelease.ID {
			t.Errorf("%s: task %s averages %q, expected %s and %q", name, created.ID, actual, storedByEarlierRelease.ID, test.expected)
		}
		if slices.ContainsFunc(slices.Concat(created.Statistics, storedByEarlierRelease.Statistics), func(s StatisticRange) bool { return s.IsVariance }) {
			t.Errorf("%s: an undeclared tensor is a variance", name)
		}
	}
}

func TestNegativeVarianceIsRefused(t *testing.T) {
	_, _, err := ParseNew(encodeIndexedTask(`{"statistics":{"0":"variance"}}`, []float32{-0.7, 0.2}))
	require.ErrorContains(t, err, `variance "0" has the negative element -0.7`)
}

func TestInvalidStatisticsOptionIsRefused(t *testing.T) {
	_, err := Parse(encodeVectorTask(map[string]api.Statistic{"5": api.StatisticMean}, "w"))
	require.ErrorContains(t, err, `statistic "5" is not a trainable tensor`)
	_, err = Parse(encodeVectorTask(map[string]api.Statistic{"w": "median"}, "w"))
	require.ErrorContains(t, err, `kind "median"`)
}

func TestOnlyExplicitStatisticsChangeTheTaskID(t *testing.T) {
	const idInRelease011 = "9527823655abf06e1e9ec9901e395b9b"
	if id := require.Value(Parse(encodeVectorTask(nil, "running_var", "w"))).ID; id != idInRelease011 {
		t.Errorf("the ID is %s, expected %s", id, idInRelease011)
	}
	if require.Value(Parse(encodeVectorTask(map[string]api.Statistic{"running_var": api.StatisticNone}, "running_var", "w"))).ID == idInRelease011 {
		t.Error("two tasks with different sketches have one ID")
	}
}

func TestStatisticIsSeparateFromTheDeltaAndServedExactly(t *testing.T) {
	parsed := require.Value(Parse(encodeVectorTask(nil, "running_var", "w")))
	var builder tensor.Builder
	builder.AddFloats("running_var", []int{2}, []float32{100, 200}, tensor.F32)
	builder.AddFloats("w", []int{2}, []float32{3, 4}, tensor.F32)
	builder.AddFloats(api.SignatureTensor, []int{4}, []float32{1, 1, 1, 1}, tensor.F32)
	update, deltaSum, statisticsSum := require.Value(parsed.ParseUpdate(builder.Encode())), make([]float32, 4), make([]float32, 2)
	update.AddTo(deltaSum, 2)
	update.AddStatisticsTo(statisticsSum)
	if update.DeltaNorm != 5 || !slices.Equal(deltaSum, []float32{0, 0, 6, 8}) || !slices.Equal(statisticsSum, []float32{100, 200}) {
		t.Errorf("the norm is %v and the sums are %v and %v, expected 5, [0 0 6 8] and [100 200]", update.DeltaNorm, deltaSum, statisticsSum)
	}
	if signature := parsed.SketchGradient([]float32{7, 7, 0, 0}); !slices.Equal(signature, make([]float32, 4)) {
		t.Errorf("the signature of a statistic's gradient is %v, expected zeros", signature)
	}
	model := []float32{1e-9, 70001, 0, 0}
	for _, encoding := range []api.Encoding{api.EncodingF16, api.EncodingBF16, api.EncodingI8} {
		file := require.Value(tensor.Parse(require.Value(parsed.EncodeModel(model, encoding))))
		if served := require.Value(file.GetFloats("running_var", []int{2})).Decode(); !slices.Equal(served, model[:2]) {
			t.Errorf("the %s model has the variance %v, expected %v", encoding, served, model[:2])
		}
	}
}

func TestStatisticMayReachTheSquareOfTheValueLimit(t *testing.T) {
	parsed := require.Value(Parse(encodeVectorTask(nil, "running_var", "w")))
	for values, isValid := range map[[2]float32]bool{{9e6, 1}: true, {9e11, 1}: true, {2e12, 1}: false, {1, 9e6}: false} {
		var builder tensor.Builder
		builder.AddFloats("running_var", []int{2}, []float32{1, values[0]}, tensor.F32)
		builder.AddFloats("w", []int{2}, []float32{1, values[1]}, tensor.F32)
		_, taskErr := Parse(builder.Encode())
		builder.AddFloats(api.SignatureTensor, []int{4}, []float32{1, 1, 1, 1}, tensor.F32)
		if _, updateErr := parsed.ParseUpdate(builder.Encode()); (taskErr == nil) != isValid || (updateErr == nil) != isValid {
			t.Errorf("variance and weight %v: the errors of the task and the update are %v and %v, expected isValid = %t", values, taskErr, updateErr, isValid)
		}
	}
}
