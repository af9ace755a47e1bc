package engine

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

var benchmarkParameterCount = flag.Int("parameters", 6_400_000, "the approximate size of the benchmarks' model")

// drawKeyboardArrays returns an embedding whose rows are used by Zipf's law, and a dense recurrent matrix of a tenth of the model.
func drawKeyboardArrays(random *rand.Rand, deviation, usedShare float64) []tensor.Array {
	const width, unitCount = 96, 670
	wordCount, gateCount := *benchmarkParameterCount*9/10/width, *benchmarkParameterCount/10/unitCount
	embedding := make([]float32, wordCount*width)
	for word := range wordCount {
		if useCount := usedShare * float64(wordCount) / float64(word+1); random.Float64() < useCount {
			copy(embedding[word*width:], tensor.DrawNormal(random, width, deviation*math.Pow(min(max(useCount, 1), 1e4), 0.25)))
		}
	}
	return []tensor.Array{
		{Name: "embedding", Shape: []int{wordCount, width}, Values: embedding},
		{Name: "recurrent", Shape: []int{gateCount, unitCount}, Values: tensor.DrawNormal(random, gateCount*unitCount, deviation)},
	}
}

// newKeyboardTask returns 8 groups of a keyboard's model, and the bodies of some updates.
func newKeyboardTask(b *testing.B, encoding api.Encoding) (_ *testTask, _ *task.Task, bodies [][]byte) {
	random, builder := rand.New(rand.NewPCG(1, 1)), tensor.Builder{}
	for _, array := range drawKeyboardArrays(random, 0.05, 1) {
		builder.AddFloats(array.Name, array.Shape, array.Values, tensor.F32)
	}
	definition := require.Value(task.Parse(builder.Encode()))
	for range 10 {
		builder, arrays := tensor.Builder{}, drawKeyboardArrays(random, 1e-3, 0.1)
		builder.AddFloats(api.SignatureTensor, []int{definition.SignatureSize}, tensor.DrawNormal(random, definition.SignatureSize, 1), tensor.I8)
		if encoding == api.EncodingPacked {
			builder.AddUnbiased(arrays, rand.NewPCG(1, 1))
		} else {
			for _, array := range arrays {
				builder.AddFloats(array.Name, array.Shape, array.Values, tensor.I8)
			}
		}
		bodies = append(bodies, builder.Encode())
	}
	config := grouping.DefaultConfig()
	config.InitialSeeds, config.SpareSeeds = 8, 0
	state := NewState(config, GetLayout(definition), Values(definition.InitialParameters), 1)
	for _, seed := range state.Pool.ListSeeds() {
		seed.Centroid = tensor.DrawNormal(random, definition.SignatureSize, 1)
		tensor.Axpy(float32(seed.ID%2), state.Pool.GetSeed(1).Centroid, seed.Centroid)
		seed.GetState().Support, seed.GetState().CentroidMass = 100, 100
	}
	state.Pool, state.ClientCount = grouping.NewPool(config, state.Pool.ListSeeds()), 1000
	return &testTask{state, b}, definition, bodies
}

func (c *testTask) parseUpdates(definition *task.Task, bodies [][]byte, group uint64) []testUpdate {
	updates := c.newUpdates(len(bodies), group, c.GetBase(group), nil)
	for index, body := range bodies {
		parsed := require.Value(definition.ParseUpdate(body))
		updates[index].delta, updates[index].DeltaNorm = parsed, parsed.DeltaNorm
	}
	return updates
}

func BenchmarkUpload(b *testing.B) {
	for _, encoding := range []api.Encoding{api.EncodingPacked, api.EncodingI8} {
		c, definition, bodies := newKeyboardTask(b, encoding)
		updates := c.parseUpdates(definition, bodies, 1)
		epoch, sums := c.planEpoch(updates), Sums{}
		runStage := func(name string, process func(index int)) {
			process(0)
			b.Run(string(encoding)+"/"+name, func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					process(index % len(bodies))
				}
				b.ReportMetric(float64(len(bodies[0])), "body-bytes")
			})
		}
		runStage("validate", func(index int) { require.Value(definition.ParseUpdate(bodies[index])) })
		runStage("sketch", func(index int) { definition.SketchUpdate(updates[index].delta.(*task.Update)) })
		runStage("add", func(index int) {
			epoch.AddDelta(sums, index, require.Value(definition.ParseAcceptedUpdate(bodies[index])))
		})
	}
}

func BenchmarkRelease(b *testing.B) {
	c, definition, bodies := newKeyboardTask(b, api.EncodingPacked)
	for index := range uint64(18) {
		c.runEpoch(c.parseUpdates(definition, bodies[index%2*5:][:5], max(index/2, 1)))
	}
	updates := c.parseUpdates(definition, bodies, 3)
	epoch := c.planEpoch(updates)
	for b.ReportAllocs(); b.Loop(); {
		b.StopTimer()
		sums := Sums{}
		for index, update := range updates {
			epoch.AddDelta(sums, index, update.delta)
		}
		runtime.GC()
		b.StartTimer()
		_, group, err := epoch.StepSeed(b.Context(), 3, sums)
		require.True(b, err == nil && group.ReleasedVersion > c.Version, "the step has not released: %v", err)
	}
}
