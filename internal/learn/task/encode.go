package task

import (
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// EncodeModel returns the safetensors body of the trainable tensors, in an encoding other than api.EncodingPacked.
func (t *Task) EncodeModel(parameters []float32, encoding api.Encoding) ([]byte, error) {
	dtype, err := tensor.GetDType(encoding)
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "%v", err)
	}
	if err := t.checkParameterCount(parameters); err != nil {
		return nil, err
	}
	var builder tensor.Builder
	for index := range t.trainable {
		t.addValues(&builder, index, parameters, dtype)
	}
	return builder.Encode(), nil
}

func (t *Task) checkParameterCount(parameters []float32) error {
	if len(parameters) != t.ParameterCount {
		return fmt.Errorf("model has %d parameters, expected %d", len(parameters), t.ParameterCount)
	}
	return nil
}

// AddFrozenTensors returns the consecutive parts of a safetensors body with the frozen tensors and those of body,
// which may be nil. It copies no tensor data. Without frozen tensors the only part is body.
func (t *Task) AddFrozenTensors(body []byte) ([][]byte, error) {
	tensors := t.frozen
	if body != nil {
		if len(t.frozen) == 0 {
			return [][]byte{body}, nil
		}
		file, err := tensor.Parse(body)
		if err != nil {
			return nil, err
		}
		tensors = slices.Concat(tensors, file.Tensors)
	}
	var builder tensor.Builder
	for _, source := range tensors {
		builder.AddTensor(source)
	}
	return builder.EncodeParts(), nil
}

// addValues adds the trainable tensor of index to a model that is served as modelDType.
func (t *Task) addValues(builder *tensor.Builder, index int, parameters []float32, modelDType tensor.DType) {
	trainable := t.trainable[index]
	dtype := SelectServedDType(modelDType, trainable.shape, trainable.isStatistic, t.getOutliers().isInRow[index])
	builder.AddFloats(trainable.name, trainable.shape, parameters[trainable.begin:trainable.end], dtype)
}

// SelectServedDType returns the element type of a trainable tensor in a model that is served as modelDType.
func SelectServedDType(modelDType tensor.DType, shape []int, isStatistic, hasRowOutliers bool) tensor.DType {
	if isStatistic {
		// The engine adds a client's delta to the exact value to recover the client's own.
		return tensor.F32
	}
	return tensor.SelectModelDType(modelDType, shape, hasRowOutliers)
}
