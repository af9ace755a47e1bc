package bench

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	embeddingWidth = 96
	// recurrentShare of the parameters are in the LSTM.
	recurrentShare = 0.1
	// The ratio of these deviations sets the sizes of the differences of packed models. See journal/target-load.md.
	initialDeviation, rareRowDeviation = 0.1, 0.0004
	// The range of Config.DeltaBits: from no row of the vocabulary to all of them.
	minDeltaBits, maxDeltaBits = 0.5, 3
	minKeyboardParameterCount  = 10_000
)

// keyboardModel is a next-word LSTM with an embedding and an output layer: 30,000 words at 6.4 million parameters.
// A delta changes the whole LSTM, and the rows of the words that its client used, whose frequencies follow Zipf's law.
type keyboardModel struct {
	parameterCount int
	// commonShare is the share of the vocabulary that every client uses.
	commonShare float64
}

// newKeyboardModel finds the commonShare at which a packed delta takes deltaBits for each parameter.
func newKeyboardModel(parameterCount int, deltaBits float64) keyboardModel {
	// The share hardly depends on the model's size, so a small one stands in.
	const probeParameterCount, stepCount = 500_000, 10
	low, high := 1e-4, 1.0
	for range stepCount {
		probe := keyboardModel{probeParameterCount, math.Sqrt(low * high)}
		if probe.measureDeltaBits() < deltaBits {
			low = probe.commonShare
		} else {
			high = probe.commonShare
		}
	}
	return keyboardModel{parameterCount, math.Sqrt(low * high)}
}

func (m keyboardModel) measureDeltaBits() float64 {
	delta, shapes := m.drawDelta(rand.New(rand.NewPCG(0, 1))), m.getShapes()
	var arrays []tensor.Array
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		arrays = append(arrays, tensor.Array{Name: name, Shape: shapes[name], Values: delta[name]})
	}
	var builder tensor.Builder
	builder.AddUnbiased(arrays, rand.NewPCG(0, 2))
	return 8 * float64(len(builder.Encode())) / float64(m.parameterCount)
}

func (m keyboardModel) getShapes() map[string][]int {
	const parametersPerUnit = 4*2*embeddingWidth + embeddingWidth
	unitCount := int(recurrentShare*float64(m.parameterCount)) / parametersPerUnit
	remainingCount := m.parameterCount - unitCount*parametersPerUnit
	wordCount := remainingCount / (2*embeddingWidth + 1)
	return map[string][]int{
		"embedding": {wordCount, embeddingWidth}, "output": {wordCount, embeddingWidth},
		"lstm.kernel": {4 * unitCount, 2 * embeddingWidth}, "lstm.projection": {embeddingWidth, unitCount},
		"bias": {remainingCount - 2*wordCount*embeddingWidth},
	}
}

func (m keyboardModel) drawInitialModel() client.Parameters {
	return drawParameters(rand.New(rand.NewPCG(0, 0)), m.getShapes(), initialDeviation)
}

// countDeltaPairs is large enough for a sum of the pool to change almost every row, as one of real updates does.
func (keyboardModel) countDeltaPairs() int { return 32 }

func (m keyboardModel) drawDelta(random *rand.Rand) client.Parameters {
	shapes := m.getShapes()
	wordCount := shapes["embedding"][0]
	delete(shapes, "embedding")
	delete(shapes, "output")
	delta := drawParameters(random, shapes, rareRowDeviation)
	embedding, output := make([]float32, wordCount*embeddingWidth), make([]float32, wordCount*embeddingWidth)
	for word := range wordCount {
		if useCount := m.commonShare * float64(wordCount) / float64(word+1); random.Float64() < useCount {
			deviation := rareRowDeviation * math.Pow(max(useCount, 1), 0.25)
			copy(embedding[word*embeddingWidth:], tensor.DrawNormal(random, embeddingWidth, deviation))
			copy(output[word*embeddingWidth:], tensor.DrawNormal(random, embeddingWidth, deviation))
		}
	}
	delta["embedding"], delta["output"] = embedding, output
	return delta
}
