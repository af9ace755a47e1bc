package task

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// describeStepInputs returns all that a step takes from a task with the initial values, and from an upload of delta.
func describeStepInputs(shape []int, initial, delta []float32) (inputs []float32) {
	task := parseTensorTask(shape, initial)
	var builder tensor.Builder
	builder.AddFloats("w", shape, delta, tensor.F32)
	builder.AddFloats(api.SignatureTensor, []int{task.SignatureSize}, make([]float32, task.SignatureSize), tensor.F32)
	update, geometry := require.Value(task.ParseUpdate(builder.Encode())), task.GetGeometry()
	sum, squareSums, sketch := make([]float32, len(delta)), make([]float32, geometry.CountRows()), task.SketchUpdate(update)
	update.AddRows(geometry, sum, squareSums, 1)
	// The task's digest selects the buckets of the sketch, so only its order of magnitude is comparable.
	sketchSize := float32(math.Round(math.Log10(float64(tensor.Dot(sketch, sketch))) / 4))
	return slices.Concat(sum, squareSums, []float32{
		update.DeltaNorm, sketchSize, float32(geometry.GetInitialScale()), float32(geometry.MeasureScale(initial)),
	})
}

func TestDecayedMaskHasNoEffectOnAStep(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shape := range [][]int{{1024}, {32, 32}} {
		for _, interval := range []int{2, 100} {
			initial, delta := tensor.DrawNormal(random, 1024, 2), tensor.DrawNormal(random, 1024, 0.1)
			maskedInitial, maskedDelta := slices.Clone(initial), slices.Clone(delta)
			for index := 0; index < len(initial); index += interval {
				initial[index], delta[index], maskedInitial[index], maskedDelta[index] = 0, 0, -1e5, 1000
			}
			actual, expected := describeStepInputs(shape, maskedInitial, maskedDelta), describeStepInputs(shape, initial, delta)
			for index, value := range expected {
				require.True(t, math.Abs(float64(actual[index]-value)) <= 1e-4*math.Abs(float64(value)),
					"shape %v with a mask every %d values: input %d is %v, expected %v", shape, interval, index, actual[index], value)
			}
		}
	}
}

func TestLargeValueIsNoMaskUnlessItIsANegativeOutlier(t *testing.T) {
	for _, values := range [][]float32{{-1e4}, {-1e4, -3e3, 2e3}, {1e4, 1, 2}, {-100, 0, 0}} {
		require.True(t, len(tensor.FindMasks(values)) == 0, "%v has the masks %v", values, tensor.FindMasks(values))
	}
}
