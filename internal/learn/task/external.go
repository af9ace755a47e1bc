package task

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

var sha256Pattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// DescribeExternal returns what a task records of source if that is external.
func DescribeExternal(source tensor.Tensor) api.ExternalTensor {
	shape := append([]int{}, source.Shape...)
	return api.ExternalTensor{DType: string(source.DType), Shape: shape, SHA256: api.ComputeSHA256(source.Data)}
}

// VerifyExternal refuses source unless it is the tensor that expected describes.
func VerifyExternal(source tensor.Tensor, expected api.ExternalTensor) error {
	if string(source.DType) != expected.DType || !slices.Equal(source.Shape, expected.Shape) {
		return fmt.Errorf("external tensor %q is %s %v, expected %s %v",
			source.Name, source.DType, source.Shape, expected.DType, expected.Shape)
	}
	if digest := api.ComputeSHA256(source.Data); digest != expected.SHA256 {
		return fmt.Errorf("external tensor %q has SHA-256 %s, expected %s", source.Name, digest, expected.SHA256)
	}
	return nil
}

// addExternalTensors follows the stored tensors, and keeps t.Tensors sorted.
func (t *Task) addExternalTensors(descriptions map[string]api.ExternalTensor) error {
	if len(t.Tensors)+len(descriptions) > MaxTensorCount {
		return api.NewProblem(api.CodeBodyTooLarge, "the model has more than %d tensors", MaxTensorCount)
	}
	var added []api.TensorSchema
	for _, name := range slices.Sorted(maps.Keys(descriptions)) {
		if err := validateName(name); err != nil {
			return err
		}
		if err := t.validateExternal(name, descriptions[name]); err != nil {
			return api.NewProblem(api.CodeInvalidMetadata, "external tensor %q %v", name, err)
		}
		external := descriptions[name]
		added = append(added, api.TensorSchema{Name: name, DType: external.DType, Shape: external.Shape, SHA256: external.SHA256})
	}
	t.Tensors = append(t.Tensors, added...)
	slices.SortFunc(t.Tensors, func(a, b api.TensorSchema) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

// validateExternal returns the predicate of a sentence about the tensor.
func (t *Task) validateExternal(name string, external api.ExternalTensor) error {
	switch {
	case t.findSchema(name) != nil:
		return errors.New("is also stored in the model; expected only its digest")
	case !tensor.DType(external.DType).IsKnown():
		return fmt.Errorf("has the unknown dtype %.20q", external.DType)
	case external.Shape == nil || slices.ContainsFunc(external.Shape, func(dimension int) bool { return dimension < 0 }):
		return errors.New("has no shape, or a negative dimension")
	case !sha256Pattern.MatchString(external.SHA256):
		return fmt.Errorf("has the sha256 %.80q, expected 64 lowercase hexadecimal digits", external.SHA256)
	}
	return nil
}
