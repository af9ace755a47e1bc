package simulate

import (
	"encoding/binary"
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/simulate/model"
	"github.com/acfl/acfl/internal/simulate/workload"
	"github.com/acfl/acfl/internal/task"
	"github.com/acfl/acfl/internal/tensor"
)

// SignatureSize is the length of simulated clients' signatures.
const SignatureSize = task.DefaultSignatureSize

// projection maps a mean gradient to a signature, with the task's buckets and weights.
type projection func(gradient []float32) []float32

// encodeTask returns the body of PUT /v1/task.
func encodeTask(w *workload.Workload) ([]byte, error) {
	shapes := map[string][]int{}
	for _, t := range w.Tensors {
		shapes[t.Name] = t.Shape
	}
	return client.EncodeTask(client.TaskSpec{
		Parameters: nameParameters(w.Tensors, w.InitialParameters), Shapes: shapes,
		SignatureScales: nameParameters(w.Tensors, w.SignatureScales),
	})
}

// nameParameters returns views of values.
func nameParameters(tensors []model.Tensor, values []float32) client.Parameters {
	parameters := make(client.Parameters, len(tensors))
	for _, t := range tensors {
		parameters[t.Name], values = values[:t.CountElements()], values[t.CountElements():]
	}
	return parameters
}

// newProjection takes the sketch from the reference model that a cluster serves for w's task.
// Signatures are therefore the same with every backend, and can be shared between replays.
func newProjection(w *workload.Workload) (projection, error) {
	body, err := encodeTask(w)
	if err != nil {
		return nil, fmt.Errorf("encode task: %w", err)
	}
	parsed, err := task.Parse(body)
	if err != nil {
		return nil, err
	}
	reference, err := tensor.Parse(parsed.EncodeReference())
	if err != nil {
		return nil, err
	}
	var buckets []byte
	var weights []float32
	for _, t := range w.Tensors {
		bucketTensor, _ := reference.FindTensor(api.BucketPrefix + t.Name)
		values, err := reference.GetFloats(api.WeightPrefix+t.Name, t.Shape)
		if err != nil {
			return nil, err
		}
		buckets, weights = append(buckets, bucketTensor.Data...), append(weights, values.Decode()...)
	}
	return func(gradient []float32) []float32 {
		signature := make([]float32, SignatureSize)
		for i, value := range gradient {
			signature[binary.LittleEndian.Uint32(buckets[4*i:])] += weights[i] * value
		}
		return signature
	}, nil
}
