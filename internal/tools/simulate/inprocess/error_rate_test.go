package inprocess

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
	"github.com/acfl/acfl/internal/tools/simulate"
)

// labeledExamples holds the features of each example, negated if its label is 0.
type labeledExamples [][]float32

func computeLabelProbability(weights, example []float32) float64 {
	return 1 / (1 + math.Exp(-float64(tensor.Dot(weights, example))))
}

func drawExamples(random *rand.Rand, trueWeights []float32, count int) (examples labeledExamples) {
	for range count {
		example := tensor.DrawNormal(random, len(trueWeights), 1)
		if random.Float64() > computeLabelProbability(trueWeights, example) {
			tensor.Scale(-1, example)
		}
		examples = append(examples, example)
	}
	return examples
}

func (e labeledExamples) computeErrorRate(weights []float32) float32 {
	errorCount := 0
	for _, example := range e {
		if tensor.Dot(weights, example) <= 0 {
			errorCount++
		}
	}
	return float32(errorCount) / float32(len(e))
}

func (e labeledExamples) computeLogLoss(weights []float32) (loss float32) {
	for _, example := range e {
		loss -= float32(math.Log(computeLabelProbability(weights, example))) / float32(len(e))
	}
	return loss
}

func (e labeledExamples) trainModel(weights []float32, stepCount int) []float32 {
	for range stepCount {
		next := slices.Clone(weights)
		for _, example := range e {
			tensor.Axpy(0.5*float32(1-computeLabelProbability(weights, example))/float32(len(e)), example, next)
		}
		weights = next
	}
	return weights
}

// trainLogisticRegression runs 8 daily rounds of 100 clients, which report computeLoss of 2 held-out examples each.
// It returns the clients' mean error rates under their served models, and after local-only training.
func trainLogisticRegression(t *testing.T, computeLoss func(labeledExamples, []float32) float32) (servedErrorRate, localErrorRate float32) {
	const weightCount, clientCount, roundCount, epochsPerRound = 20, 100, 8, 4
	random := rand.New(rand.NewPCG(75, 2))
	trueWeights, initialModel := tensor.DrawNormal(random, weightCount, 1), tensor.DrawNormal(random, weightCount, 0.35)
	tensor.Axpy(0.5, trueWeights, initialModel)
	layout := engine.Layout{ParameterCount: weightCount, SignatureSize: weightCount, Geometry: &tensor.Geometry{Length: weightCount}}
	layout.Geometry.AddTensor(0, []int{weightCount}, initialModel)
	config := grouping.DefaultConfig()
	config.InitialSeeds = 1
	backend := New(Options{Config: config, InitialParameters: initialModel, Layout: layout, Seed: 1})

	checkIns, trainingSets := make([]simulate.CheckIn, clientCount), make([]labeledExamples, clientCount)
	for client := range clientCount {
		trainingSets[client] = drawExamples(random, trueWeights, 100)
		heldOutSet, signature := drawExamples(random, trueWeights, 2), slices.Clone(initialModel)
		tensor.Axpy(-1, trainingSets[client].trainModel(initialModel, 1), signature)
		checkIns[client] = simulate.CheckIn{
			Client: client, Signature: signature, Evaluate: func(model []float32) float32 { return computeLoss(heldOutSet, model) },
		}
	}
	testSet := drawExamples(random, trueWeights, 5000)
	for round := range roundCount {
		for index, client := range random.Perm(clientCount) {
			assignment := require.Value(backend.CheckIn(t.Context(), checkIns[client]))
			base := assignment.Parameters
			if assignment.TrainingParameters != nil {
				base = assignment.TrainingParameters
			}
			delta := trainingSets[client].trainModel(base, 5)
			tensor.Axpy(-1, base, delta)
			upload := simulate.Upload{
				CheckIn: checkIns[client], Assignment: assignment, Order: round*clientCount + index, Delta: delta, ExampleCount: 100,
			}
			require.NoError(t, backend.Upload(t.Context(), upload))
			if (index+1)%(clientCount/epochsPerRound) == 0 {
				require.NoError(t, backend.Flush(t.Context(), 24*secondsPerHour/epochsPerRound))
			}
		}
	}
	for client, checkIn := range checkIns {
		servedErrorRate += testSet.computeErrorRate(require.Value(backend.CheckIn(t.Context(), checkIn)).Parameters) / clientCount
		localErrorRate += testSet.computeErrorRate(trainingSets[client].trainModel(initialModel, 40)) / clientCount
	}
	return servedErrorRate, localErrorRate
}

func TestLogLossOfFewExamplesReleasesTrainedModel(t *testing.T) {
	servedErrorRate, localErrorRate := trainLogisticRegression(t, labeledExamples.computeLogLoss)
	require.True(t, servedErrorRate < localErrorRate,
		"the error rate is %.3f, expected less than the %.3f of local-only training", servedErrorRate, localErrorRate)
}

func TestErrorRateOfFewExamplesReleasesTrainedModel(t *testing.T) {
	servedErrorRate, localErrorRate := trainLogisticRegression(t, labeledExamples.computeErrorRate)
	require.True(xfail.Mark(t), servedErrorRate < localErrorRate,
		"the error rate is %.3f, expected less than the %.3f of local-only training", servedErrorRate, localErrorRate)
}

// Most reports are ties, so the trials stay inconclusive.
func TestErrorRateOfFewExamplesReleasesNoHarmfulModel(t *testing.T) {
	servedErrorRate, _ := trainLogisticRegression(t, labeledExamples.computeErrorRate)
	initialErrorRate, _ := trainLogisticRegression(t, func(labeledExamples, []float32) float32 { return 1 })
	require.True(t, servedErrorRate <= initialErrorRate,
		"the error rate is %.3f, expected at most the initial %.3f", servedErrorRate, initialErrorRate)
}
