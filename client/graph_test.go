package client

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runnerFunc is a GraphRunner.
type runnerFunc func(inputs map[string]Tensor) (map[string]Tensor, error)

func (run runnerFunc) Run(inputs map[string]Tensor) (map[string]Tensor, error) { return run(inputs) }

func newVector(values ...float32) Tensor {
	return Tensor{"F32", []int{len(values)}, tensor.EncodeFloats(values)}
}

// runMeanGraph has the loss (weight + offset - x)^2 / 2 for each element x of the batch. A NaN is padding.
func runMeanGraph(inputs map[string]Tensor) (map[string]Tensor, error) {
	if len(inputs) != 4 || inputs["tensor.offset"].DType != "F32" || len(inputs["batch.0"].Data) == 0 {
		return nil, errors.New("unexpected inputs")
	}
	decode := func(name string) []float32 { return require.Value(tensor.DecodeFloats(inputs[name].Data)) }
	var lossSum, gradient, count float32
	for _, x := range decode("batch.0") {
		if residual := decode("tensor.weight")[0] + decode("tensor.offset")[0] - x; !math.IsNaN(float64(x)) {
			lossSum, gradient, count = lossSum+residual*residual/2, gradient+residual, count+1
		}
	}
	outputs := map[string]Tensor{
		"loss_sum": newVector(lossSum), "example_count": {"I64", []int{1}, binary.LittleEndian.AppendUint64(nil, uint64(count))},
		"gradient.weight": newVector(), "metric.residual": newVector(),
	}
	switch inputs["mode"].Data[0] {
	case 1:
		outputs["gradient.weight"] = newVector(gradient)
	case 2:
		outputs["metric.residual"] = newVector(gradient, count)
	}
	return outputs, nil
}

func newMeanTrainer(learner GraphLearner) Trainer {
	cluster := &Cluster{reference: &Model{
		Frozen: map[string]Tensor{"offset": {"BF16", []int{1}, []byte{0x80, 0x3f}}}, Shapes: map[string][]int{"weight": {1}},
	}}
	cluster.task.Store(&api.Task{Metrics: []string{"residual", "absent"}})
	return require.Value(cluster.NewGraphTrainer(learner))
}

func TestGraphTrainerWeighsBatchesByTheirExamples(t *testing.T) {
	padding, origin := float32(math.NaN()), Parameters{"weight": {-1}}
	trainer := newMeanTrainer(GraphLearner{
		Runner: runnerFunc(runMeanGraph), LearningRate: 0.5,
		TrainingBatches: []Batch{{"0": newVector(1, 2, 3, padding)}, {"0": newVector()}, {"0": newVector(padding)}, {"0": newVector(10)}},
		HeldOutBatches:  []Batch{{"0": newVector(4)}, {"0": newVector(2, 0)}},
	})
	expect := func(name string, actual, expected float32) {
		if math.Abs(float64(actual-expected)) > 1e-5 {
			t.Errorf("%s = %v, expected %v", name, actual, expected)
		}
	}
	expect("mean gradient", require.Value(trainer.ComputeGradient(origin))["weight"][0], -4)
	expect("held-out loss", require.Value(trainer.Evaluate(origin)), 10.0/3)
	expect("loss on all data", require.Value(trainer.ComputeLoss(origin)), 67.0/7)
	if metrics := require.Value(trainer.ComputeMetrics(origin)); len(metrics) != 1 ||
		metrics["residual"] != (api.MetricValue{Sum: -6, Count: 3}) {
		t.Errorf("metrics = %v", metrics)
	}
	for config, expected := range map[string]float32{`{}`: 4.5, `[1]`: 4.5, `{"learning_rate":1}`: 9, `{"epoch_count":2}`: 5.875} {
		trained := origin.Clone()
		expect("example count", float32(require.Value(trainer.Train(trained, json.RawMessage(config)))), 4)
		expect("weight for "+config, trained["weight"][0], expected)
	}
	for config, expected := range map[string]string{
		`{"learning_rate":"1"}`: "learning_rate", `{"learning_rate":-1}`: "learning_rate",
		`{"epoch_count":0}`: "epoch_count", `{"epoch_count":1.5}`: "epoch_count",
	} {
		_, err := trainer.Train(origin.Clone(), json.RawMessage(config))
		require.ErrorContains(t, err, expected)
	}
}

func TestGraphTrainerWithoutExamplesHasNoGradientAndNoLoss(t *testing.T) {
	trainer := newMeanTrainer(GraphLearner{
		Runner: runnerFunc(runMeanGraph), TrainingBatches: []Batch{{"0": newVector(float32(math.NaN()))}},
	})
	parameters := Parameters{"weight": {0}}
	gradient, loss := require.Value(trainer.ComputeGradient(parameters)), require.Value(trainer.ComputeLoss(parameters))
	if gradient != nil || !math.IsNaN(float64(loss)) || trainer.Evaluate != nil {
		t.Errorf("the gradient is %v and the loss %v, expected nil and NaN", gradient, loss)
	}
}

func TestGraphTrainerNamesAnInvalidTensor(t *testing.T) {
	for expected, change := range map[string]func(batch Batch, outputs map[string]Tensor){
		`no gradient for tensor "weight"`:    func(_ Batch, outputs map[string]Tensor) { delete(outputs, "gradient.weight") },
		`"gradient.weight" has 8 bytes`:      func(_ Batch, outputs map[string]Tensor) { outputs["gradient.weight"] = newVector(1, 2) },
		`"example_count" has 4 bytes of F32`: func(_ Batch, outputs map[string]Tensor) { outputs["example_count"] = newVector(1) },
		`batch tensor "0"`:                   func(batch Batch, _ map[string]Tensor) { batch["0"] = Tensor{"F16", []int{9}, []byte{0, 0}} },
	} {
		batch := Batch{"0": newVector(1)}
		runner := runnerFunc(func(inputs map[string]Tensor) (map[string]Tensor, error) {
			outputs, err := runMeanGraph(inputs)
			change(batch, outputs)
			return outputs, err
		})
		_, err := newMeanTrainer(GraphLearner{Runner: runner, TrainingBatches: []Batch{batch, batch}}).ComputeGradient(
			Parameters{"weight": {0}})
		require.ErrorContains(t, err, expected)
	}
}
