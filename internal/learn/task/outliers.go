package task

import "github.com/acfl/acfl/internal/learn/tensor"

// taskOutliers describes the outliers of the initial model, which tensor.FindOutliers defines.
// The slices are parallel to Task.trainable.
type taskOutliers struct {
	// isInRow is the result of tensor.HasRowOutliers, and packedIndexes holds the outliers of a packed tensor's blocks.
	isInRow       []bool
	packedIndexes [][]int
	hasAny        bool
}

func (t *Task) findOutliers() taskOutliers {
	outliers := taskOutliers{make([]bool, len(t.trainable)), make([][]int, len(t.trainable)), t.getGeometry().HasOutliers()}
	for index, trainable := range t.trainable {
		if trainable.isStatistic {
			continue
		}
		values := t.InitialParameters[trainable.begin:trainable.end]
		outliers.isInRow[index] = tensor.HasRowOutliers(trainable.shape, values)
		if tensor.IsPackable(trainable.shape) {
			outliers.packedIndexes[index] = tensor.FindOutliers(values, tensor.SelectBlockLength(trainable.shape))
		}
		outliers.hasAny = outliers.hasAny || outliers.isInRow[index] || len(outliers.packedIndexes[index]) > 0
	}
	return outliers
}

// HasOutliers reports whether an outlier of the initial model affects how any model is rounded or encoded.
func (t *Task) HasOutliers() bool { return t.getOutliers().hasAny }
