package task

import (
	"encoding/json"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// hasFrozenTrackedStatistics reports whether the task freezes a running statistic that training updates.
//
// A definition without api.MetadataTrackedStatistics, such as a checkpoint, does not say which layers train.
// There a variance counts if it has never been estimated, since no pre-trained layer has such a one.
func (t *Task) hasFrozenTrackedStatistics(file *tensor.File) bool {
	isFrozen := func(name string) bool {
		schema := t.findSchema(name)
		return schema != nil && !schema.Trainable
	}
	// A stored definition can have any text under these keys, and must still open.
	var names []string
	if json.Unmarshal([]byte(file.Metadata[api.MetadataTrackedStatistics]), &names) == nil {
		return slices.ContainsFunc(names, isFrozen)
	}
	if json.Unmarshal([]byte(file.Metadata[api.MetadataSharedStatistics]), &names) == nil && slices.ContainsFunc(names, isFrozen) {
		return true
	}
	// A gradient graph updates no running statistic.
	return t.GraphFile == nil && slices.ContainsFunc(t.frozen, func(variance tensor.Tensor) bool {
		mean, hasMean := findPrecedingVector(file, variance)
		isVariance := varianceNamePattern.MatchString(variance.Name) || hasMean && isFrozen(mean.Name) && isFilledWith(mean, 0)
		return isVariance && isFilledWith(variance, 1)
	})
}

func isFilledWith(source tensor.Tensor, value float32) bool {
	values, _ := source.ConvertToFloats()
	return len(values) > 0 && slices.Min(values) == value && slices.Max(values) == value
}
