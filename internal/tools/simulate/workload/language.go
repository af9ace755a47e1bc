package workload

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// Shape is the kind of difference between a generated language and its source.
type Shape string

// The shapes.
const (
	// ShapeDense changes the successors of every token a little.
	ShapeDense Shape = "dense"
	// ShapeSparse changes the successors of a few tokens a lot.
	ShapeSparse Shape = "sparse"
	// ShapeFrequency changes how common each token is, in every context alike.
	ShapeFrequency Shape = "frequency"
)

// Shapes lists the valid shapes.
var Shapes = []Shape{ShapeDense, ShapeSparse, ShapeFrequency}

const (
	grammarRank      = 16
	grammarDeviation = 1.8
	differenceRank   = 4
	// sparseContextStride is the ratio of all contexts to those that ShapeSparse changes.
	sparseContextStride   = 5
	calibrationStepCount  = 4
	stationaryStepCount   = 8
	maxCalibrationFactor  = 3
	minMeasuredDivergence = 1e-12
)

// language is a Markov chain. Row i of logProbabilities is the distribution of the token after token i.
type language struct{ logProbabilities *mat.Dense }

// newLanguage returns Zipf-distributed tokens with a random low-rank grammar.
func newLanguage(vocabularySize int, random *rand.Rand) *language {
	logits := sampleLowRank(vocabularySize, grammarRank, random)
	logits.Apply(func(_, token int, value float64) float64 {
		return grammarDeviation*value - math.Log(float64(token+2))
	}, logits)
	return normalizeLogits(logits)
}

// sampleLowRank returns a square matrix whose elements have unit variance.
func sampleLowRank(size, rank int, random *rand.Rand) *mat.Dense {
	values := make([]float64, 2*size*rank)
	for i := range values {
		values[i] = random.NormFloat64() / math.Pow(float64(rank), 0.25)
	}
	var product mat.Dense
	product.Mul(mat.NewDense(size, rank, values[:size*rank]), mat.NewDense(rank, size, values[size*rank:]))
	return &product
}

func normalizeLogits(logits *mat.Dense) *language {
	for context := range logits.RawMatrix().Rows {
		row := logits.RawRowView(context)
		floats.AddConst(-floats.LogSumExp(row), row)
	}
	return &language{logits}
}

func (l *language) computeProbabilities() *mat.Dense {
	var probabilities mat.Dense
	probabilities.Apply(func(_, _ int, value float64) float64 { return math.Exp(value) }, l.logProbabilities)
	return &probabilities
}

// deriveLanguage returns a language at about the given Kullback-Leibler divergence from l.
func (l *language) deriveLanguage(shape Shape, divergence float64, random *rand.Rand) *language {
	size := l.logProbabilities.RawMatrix().Rows
	difference := sampleLowRank(size, differenceRank, random)
	for context := range size {
		switch {
		case shape == ShapeFrequency:
			difference.SetRow(context, difference.RawRowView(0))
		case shape == ShapeSparse && context%sparseContextStride != sparseContextStride-1:
			clear(difference.RawRowView(context))
		}
	}
	var derived *language
	scale := math.Sqrt(2 * divergence)
	for range calibrationStepCount {
		var logits mat.Dense
		logits.Scale(scale, difference)
		logits.Add(&logits, l.logProbabilities)
		derived = normalizeLogits(&logits)
		// The divergence grows about with the square of the scale.
		scale *= min(math.Sqrt(divergence/max(derived.computeDivergence(l), minMeasuredDivergence)), maxCalibrationFactor)
	}
	return derived
}

// computeDivergence returns the excess loss for each token of l's text under the model other.
func (l *language) computeDivergence(other *language) float64 {
	probabilities := l.computeProbabilities()
	size := probabilities.RawMatrix().Rows
	frequencies := mat.NewVecDense(size, slices.Repeat([]float64{1 / float64(size)}, size))
	for range stationaryStepCount {
		frequencies.MulVec(probabilities.T(), mat.VecDenseCopyOf(frequencies))
	}
	var divergence float64
	for context := range size {
		row := probabilities.RawRowView(context)
		divergence += frequencies.AtVec(context) *
			(floats.Dot(row, l.logProbabilities.RawRowView(context)) - floats.Dot(row, other.logProbabilities.RawRowView(context)))
	}
	return divergence
}

// sampler holds the cumulative distribution of each token's successor.
type sampler [][]float64

func (l *language) newSampler() sampler {
	probabilities := l.computeProbabilities()
	s := make(sampler, probabilities.RawMatrix().Rows)
	for context := range s {
		row := probabilities.RawRowView(context)
		s[context] = floats.CumSum(row, row)
	}
	return s
}

// sampleText returns tokenCount tokens of the language, as author writes it.
func (s sampler) sampleText(tokenCount int, author author, random *rand.Rand) []uint16 {
	// A phrase has phraseTokenCount tokens, so this rate gives the phrases topicShare of all tokens.
	phraseRate := author.topicShare / (author.topicShare + phraseTokenCount*(1-author.topicShare))
	tokens := append(make([]uint16, 0, tokenCount+phraseTokenCount), uint16(random.IntN(len(s))))
	for len(tokens) <= tokenCount {
		switch {
		case phraseRate > 0 && random.Float64() < phraseRate:
			tokens = append(tokens, author.samplePhrase(random)...)
		case random.Float64() < author.quirkShare:
			tokens = append(tokens, author.quirks[random.IntN(len(author.quirks))])
		default:
			tokens = append(tokens, uint16(sampleIndex(s[tokens[len(tokens)-1]], random)))
		}
	}
	return tokens[1 : 1+tokenCount]
}

// sampleIndex draws an index in proportion to the weights whose cumulative sums are given.
func sampleIndex(cumulativeWeights []float64, random *rand.Rand) int {
	index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*cumulativeWeights[len(cumulativeWeights)-1])
	return index
}
