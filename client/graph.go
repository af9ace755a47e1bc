package client

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Defaults of GraphLearner.
const (
	DefaultLearningRate = 0.1
	DefaultEpochCount   = 1
)

// GraphRunner runs the result of Cluster.GetGraph in any ONNX runtime.
type GraphRunner interface {
	// Run feeds all inputs, and returns all outputs. It must neither modify the inputs nor keep them.
	// The outputs need to stay valid only until the next call.
	Run(inputs map[string]Tensor) (outputs map[string]Tensor, err error)
}

// Batch holds the graph's inputs "batch.KEY" by KEY. The first dimension of its tensors can differ between batches.
type Batch map[string]Tensor

// GraphLearner trains with a task's gradient graph, by plain SGD over the batches in their order.
type GraphLearner struct {
	Runner GraphRunner
	// HeldOutBatches are optional, and are never trained on.
	TrainingBatches, HeldOutBatches []Batch
	// The keys learning_rate and epoch_count of the task's client_config override these.
	LearningRate float64
	EpochCount   int
}

// graphMode is the value of the input api.GraphModeInput.
type graphMode uint64

const (
	modeLoss graphMode = iota
	modeGradient
	modeMetrics
)

// graphSession is a GraphLearner with the tensors of a task.
type graphSession struct {
	GraphLearner
	shapes map[string][]int
	// frozenInputs are converted once, and have the names of the graph.
	frozenInputs map[string]Tensor
}

// NewGraphTrainer returns the Trainer for Client.RunRound that learner defines.
func (c *Cluster) NewGraphTrainer(learner GraphLearner) (Trainer, error) {
	s, err := learner.newSession(c.reference)
	if err != nil {
		return Trainer{}, err
	}
	newLossFunc := func(batches []Batch) EvaluateFunc {
		return func(parameters Parameters) (float32, error) {
			loss, err := s.computeLoss(parameters, batches)
			return float32(loss), err
		}
	}
	trainer := Trainer{ComputeGradient: s.computeGradient, Train: s.trainModel, ComputeLoss: newLossFunc(s.listAllBatches())}
	if len(s.HeldOutBatches) > 0 {
		trainer.Evaluate, trainer.TrainLocal = newLossFunc(s.HeldOutBatches), s.trainModel
		trainer.ComputeMetrics = func(parameters Parameters) (map[string]api.MetricValue, error) {
			return s.computeMetrics(parameters, c.task.Load().Metrics)
		}
	}
	return trainer, nil
}

// ComputeLoss is the LossFunc for SelectModel, over the training and the held-out batches.
func (l GraphLearner) ComputeLoss(model *Model) (float64, error) {
	s, err := l.newSession(model)
	if err != nil {
		return 0, err
	}
	return s.computeLoss(model.Parameters, l.listAllBatches())
}

func (l GraphLearner) listAllBatches() []Batch {
	return slices.Concat(l.HeldOutBatches, l.TrainingBatches)
}

func (l GraphLearner) newSession(model *Model) (*graphSession, error) {
	if l.Runner == nil {
		return nil, errors.New("the GraphLearner requires a Runner")
	}
	l.LearningRate, l.EpochCount = cmp.Or(l.LearningRate, DefaultLearningRate), cmp.Or(l.EpochCount, DefaultEpochCount)
	if _, _, err := l.resolveSettings(nil); err != nil {
		return nil, err
	}
	s := &graphSession{l, model.Shapes, map[string]Tensor{}}
	for name, frozen := range model.Frozen {
		s.frozenInputs[api.GraphTensorPrefix+name] = convertGraphInput(frozen)
	}
	return s, nil
}

// convertGraphInput returns a floating-point tensor as aligned F32, and any other unchanged. source is valid.
func convertGraphInput(source Tensor) Tensor {
	if source.DType == string(tensor.F32) {
		values, _ := tensor.ShareFloats(source.Data)
		source.Data = tensor.AliasFloats(values)
	} else if values, isFloat := source.withName("").ConvertToFloats(); isFloat {
		source.DType, source.Data = string(tensor.F32), tensor.AliasFloats(values)
	}
	return source
}

func (l GraphLearner) resolveSettings(clientConfig json.RawMessage) (learningRate float64, epochCount int, _ error) {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(clientConfig, &fields) // A client_config that is no object has no settings.
	learningRate, epochCount = l.LearningRate, l.EpochCount
	for key, target := range map[string]any{"learning_rate": &learningRate, "epoch_count": &epochCount} {
		if value, isFound := fields[key]; isFound {
			if err := json.Unmarshal(value, target); err != nil {
				return 0, 0, fmt.Errorf("client_config.%s: %w", key, err)
			}
		}
	}
	if !(learningRate >= 0) || math.IsInf(learningRate, 1) {
		return 0, 0, fmt.Errorf("learning_rate is %v, expected a finite number that is not negative", learningRate)
	}
	if epochCount < 1 {
		return 0, 0, fmt.Errorf("epoch_count is %d, expected a positive integer", epochCount)
	}
	return learningRate, epochCount, nil
}

// visitOutputs runs each batch, and calls visit for those with examples. It returns the sum of their example counts.
// visit may change the values of parameters.
func (s *graphSession) visitOutputs(
	mode graphMode, parameters Parameters, batches []Batch, visit func(outputs graphOutputs, exampleCount int) error,
) (totalCount int, _ error) {
	for _, batch := range batches {
		inputs, err := s.buildInputs(mode, parameters, batch)
		if err != nil {
			return 0, err
		}
		if inputs == nil {
			continue
		}
		outputs, err := s.Runner.Run(inputs)
		if err != nil {
			return 0, fmt.Errorf("run the graph: %w", err)
		}
		exampleCount, err := graphOutputs(outputs).getExampleCount()
		if err == nil && exampleCount > 0 {
			err = visit(outputs, exampleCount)
		}
		if err != nil {
			return 0, err
		}
		totalCount += exampleCount
	}
	return totalCount, nil
}

// buildInputs returns nil for a batch without rows.
func (s *graphSession) buildInputs(mode graphMode, parameters Parameters, batch Batch) (map[string]Tensor, error) {
	inputs := maps.Clone(s.frozenInputs)
	for key, source := range batch {
		if err := source.withName(key).Validate(); err != nil {
			return nil, fmt.Errorf("batch tensor %q: %w", key, err)
		}
		if len(source.Shape) > 0 && source.Shape[0] == 0 {
			return nil, nil
		}
		inputs[api.GraphBatchPrefix+key] = convertGraphInput(source)
	}
	inputs[api.GraphModeInput] = Tensor{"I64", []int{1}, binary.LittleEndian.AppendUint64(nil, uint64(mode))}
	for name, values := range parameters {
		inputs[api.GraphTensorPrefix+name] = Tensor{string(tensor.F32), s.shapes[name], tensor.AliasFloats(values)}
	}
	return inputs, nil
}

func (s *graphSession) computeLoss(parameters Parameters, batches []Batch) (float64, error) {
	var lossSum float64
	exampleCount, err := s.visitOutputs(modeLoss, parameters, batches, func(outputs graphOutputs, _ int) error {
		values, err := outputs.getFloats(api.GraphLossSumOutput, 1)
		if err == nil {
			lossSum += float64(values[0])
		}
		return err
	})
	if exampleCount == 0 {
		return math.NaN(), err
	}
	return lossSum / float64(exampleCount), nil
}

func (s *graphSession) computeGradient(reference Parameters) (Parameters, error) {
	sums := Parameters{}
	for name, values := range reference {
		sums[name] = make([]float32, len(values))
	}
	exampleCount, err := s.visitOutputs(modeGradient, reference, s.TrainingBatches, func(outputs graphOutputs, _ int) error {
		return outputs.addGradients(1, sums)
	})
	if exampleCount == 0 {
		return nil, err
	}
	for _, sum := range sums {
		tensor.Scale(1/float32(exampleCount), sum)
	}
	return sums, nil
}

func (s *graphSession) trainModel(parameters Parameters, clientConfig json.RawMessage) (exampleCount int, _ error) {
	learningRate, epochCount, err := s.resolveSettings(clientConfig)
	for epoch := 0; epoch < epochCount && err == nil; epoch++ {
		exampleCount, err = s.visitOutputs(modeGradient, parameters, s.TrainingBatches, func(outputs graphOutputs, count int) error {
			return outputs.addGradients(float32(-learningRate/float64(count)), parameters)
		})
	}
	return exampleCount, err
}

// computeMetrics returns those of names that the graph has.
func (s *graphSession) computeMetrics(parameters Parameters, names []string) (map[string]api.MetricValue, error) {
	metrics := map[string]api.MetricValue{}
	_, err := s.visitOutputs(modeMetrics, parameters, s.HeldOutBatches, func(outputs graphOutputs, _ int) error {
		for _, name := range names {
			if _, isFound := outputs[api.GraphMetricPrefix+name]; !isFound {
				continue
			}
			values, err := outputs.getFloats(api.GraphMetricPrefix+name, 2)
			if err != nil {
				return err
			}
			total := metrics[name]
			metrics[name] = api.MetricValue{Sum: total.Sum + float64(values[0]), Count: total.Count + uint64(max(values[1], 0))}
		}
		return nil
	})
	return metrics, err
}

// graphOutputs is the result of GraphRunner.Run.
type graphOutputs map[string]Tensor

// getData returns the bytes of an output that must have that dtype and size.
func (o graphOutputs) getData(name, dtype string, byteCount int) ([]byte, error) {
	output, isFound := o[name]
	if !isFound {
		return nil, fmt.Errorf("the graph has no output %q", name)
	}
	if output.DType != dtype || len(output.Data) != byteCount {
		return nil, fmt.Errorf("output %q has %d bytes of %s, expected %d bytes of %s",
			name, len(output.Data), output.DType, byteCount, dtype)
	}
	return output.Data, nil
}

func (o graphOutputs) getFloats(name string, length int) ([]float32, error) {
	data, err := o.getData(name, string(tensor.F32), 4*length)
	if err != nil {
		return nil, err
	}
	return tensor.ShareFloats(data)
}

func (o graphOutputs) getExampleCount() (int, error) {
	data, err := o.getData(api.GraphExampleCountOutput, "I64", 8)
	if err != nil {
		return 0, err
	}
	count := int64(binary.LittleEndian.Uint64(data))
	if count < 0 || count > math.MaxInt32 {
		return 0, fmt.Errorf("output %q is %d, expected 0 to %d", api.GraphExampleCountOutput, count, math.MaxInt32)
	}
	return int(count), nil
}

// addGradients adds coefficient times its gradient to each tensor of sums.
func (o graphOutputs) addGradients(coefficient float32, sums Parameters) error {
	for name, sum := range sums {
		if _, isFound := o[api.GraphGradientPrefix+name]; !isFound {
			return fmt.Errorf("the graph has no gradient for tensor %q", name)
		}
		gradient, err := o.getFloats(api.GraphGradientPrefix+name, len(sum))
		if err != nil {
			return err
		}
		tensor.Axpy(coefficient, gradient, sum)
	}
	return nil
}
