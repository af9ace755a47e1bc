package client

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// TaskSpec describes a new task.
type TaskSpec struct {
	// Parameters is the initial model, which is also the reference for signatures.
	Parameters Parameters
	// Shapes gives the shape of each tensor of Parameters. One without an entry is a vector.
	Shapes map[string][]int
	// Frozen tensors have any dtype, are served verbatim, and are left out of updates.
	Frozen map[string]Tensor
	// External tensors are frozen too, but the task records only their digests. See Options.ExternalTensors.
	External map[string]Tensor
	// Graph, if not nil, is the ONNX file for a GraphLearner.
	Graph []byte
	// SignatureScales optionally multiplies each gradient element before it is sketched.
	SignatureScales Parameters
	Options         api.TaskOptions
}

// EncodeTask returns the body for Admin.CreateTask, and validates it as the cluster will.
func EncodeTask(spec TaskSpec) ([]byte, error) {
	var builder tensor.Builder
	for prefix, tensors := range map[string]Parameters{"": spec.Parameters, api.SignatureScalePrefix: spec.SignatureScales} {
		for name, values := range tensors {
			shape, found := spec.Shapes[name]
			if !found {
				shape = []int{len(values)}
			}
			if tensor.CountElements(shape) != len(values) {
				return nil, fmt.Errorf("tensor %q has %d elements, which does not match shape %v", prefix+name, len(values), shape)
			}
			builder.AddFloats(prefix+name, shape, values, tensor.F32)
		}
	}
	for name, frozen := range spec.Frozen {
		if _, found := spec.Parameters[name]; found {
			return nil, fmt.Errorf("tensor %q is in both Parameters and Frozen", name)
		}
		builder.AddTensor(frozen.withName(name))
	}
	if spec.Graph != nil {
		builder.AddTensor(task.NewGraphTensor(spec.Graph))
	}
	external := map[string]api.ExternalTensor{}
	maps.Copy(external, spec.Options.External)
	for name, source := range spec.External {
		external[name] = task.DescribeExternal(source.withName(name))
	}
	spec.Options.External = external
	spec.Options.Frozen = slices.Concat(spec.Options.Frozen, slices.Sorted(maps.Keys(spec.Frozen)))
	options, err := json.Marshal(spec.Options)
	if err != nil {
		return nil, fmt.Errorf("encode task options: %w", err)
	}
	builder.Metadata = map[string]string{api.MetadataTaskOptions: string(options)}
	body := builder.Encode()
	if _, _, err := task.ParseNew(body); err != nil {
		return nil, err
	}
	return body, nil
}

// DecodeParameters returns the trainable tensors of a model that Admin.ExportModel or
// Admin.ExportWorkingModel returned.
func DecodeParameters(schema api.Task, body []byte) (Parameters, error) {
	return parseParameters(body, schema.Tensors)
}
