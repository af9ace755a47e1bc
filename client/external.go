package client

import (
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func (t Tensor) withName(name string) tensor.Tensor {
	return tensor.Tensor{Name: name, DType: tensor.DType(t.DType), Shape: t.Shape, Data: t.Data}
}

// DecodeTensors returns views of all tensors of a safetensors file, such as the base model for Options.ExternalTensors.
func DecodeTensors(content []byte) (map[string]Tensor, error) {
	file, err := tensor.Parse(content)
	if err != nil {
		return nil, err
	}
	tensors := make(map[string]Tensor, len(file.Tensors))
	for _, t := range file.Tensors {
		tensors[t.Name] = Tensor{string(t.DType), t.Shape, t.Data}
	}
	return tensors, nil
}

// selectExternalTensors returns the external tensors of schema, which supplied must have.
func selectExternalTensors(supplied map[string]Tensor, schema []api.TensorSchema) (map[string]Tensor, error) {
	tensors := map[string]Tensor{}
	for _, expected := range schema {
		if !expected.IsExternal() {
			continue
		}
		// A checkpoint has any one name of a tied weight.
		source, isFound := supplied[expected.Name]
		for _, alias := range expected.Aliases {
			if !isFound {
				source, isFound = supplied[alias]
			}
		}
		if !isFound {
			return nil, fmt.Errorf("external tensor %q is missing; pass the task's base model as the external tensors", expected.Name)
		}
		if err := task.VerifyExternal(source.withName(expected.Name), expected.GetExternal()); err != nil {
			return nil, fmt.Errorf("%w; the app has another base model than the task", err)
		}
		tensors[expected.Name] = source
	}
	return tensors, nil
}
