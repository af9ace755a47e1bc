package main

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate"
)

// evaluationCount is the number of evenly spaced times at which the direct loss is measured.
const evaluationCount = 12

// pairedBackend lets each signature compete twice in the same pool: in F32, which drives the replay, and in I8.
type pairedBackend struct {
	*encodedBackend
	quantized                  signatureCodec
	population                 *simulate.Population
	checkInCount, changedCount atomic.Uint64
}

// measureDirectCost replays the trace on exact, whose encodings are F32, and prints what I8 signatures
// would change with the same seeds and models.
func measureDirectCost(ctx context.Context, label string, population *simulate.Population, exact *encodedBackend) (*simulate.Run, error) {
	b := &pairedBackend{encodedBackend: exact, population: population, quantized: signatureCodec{
		offset: exact.signature.offset, dtype: tensor.I8,
	}}
	var worstCosts []float64
	var bestCost float64
	run, err := simulate.Replay(ctx, population, b, simulate.ReplayOptions{OnEpoch: func(progress simulate.Progress) error {
		if progress.AtSeconds/progress.DurationSeconds < float64(len(worstCosts)+1)/evaluationCount {
			return nil
		}
		var worstCost float64
		for _, checkIns := range b.listCheckInsByCommunity(progress.AtSeconds) {
			cost, err := b.measureLossChange(ctx, checkIns)
			if err != nil {
				return err
			}
			worstCost, bestCost = max(worstCost, cost), min(bestCost, cost)
		}
		worstCosts = append(worstCosts, worstCost)
		return nil
	}})
	if err != nil {
		return nil, err
	}
	var varianceRatio float64
	for _, checkIns := range b.listCheckInsByCommunity(population.Workload.ComputeDuration()) {
		varianceRatio = max(varianceRatio, b.measureVarianceRatio(checkIns))
	}
	fmt.Printf("%s, direct cost of i8 signatures: %d of %d check-ins change group, centroid variance at most %+.3f%%, best %+.5f, worst by time %+.5f\n",
		label, b.changedCount.Load(), b.checkInCount.Load(), 100*varianceRatio, bestCost, worstCosts)
	return run, nil
}

func (b *pairedBackend) CheckIn(ctx context.Context, checkIn simulate.CheckIn) (simulate.Assignment, error) {
	exact, quantized, err := b.assignPair(ctx, checkIn)
	b.checkInCount.Add(1)
	if exact.Group != quantized.Group {
		b.changedCount.Add(1)
	}
	return exact, err
}

func (b *pairedBackend) assignPair(ctx context.Context, checkIn simulate.CheckIn) (exact, quantized simulate.Assignment, err error) {
	signature := checkIn.Signature
	checkIn.Signature = b.signature.roundTrip(signature)
	exact, exactErr := b.Backend.CheckIn(ctx, checkIn)
	checkIn.Signature = b.quantized.roundTrip(signature)
	quantized, quantizedErr := b.Backend.CheckIn(ctx, checkIn)
	return exact, quantized, cmp.Or(exactErr, quantizedErr)
}

// listCheckInsByCommunity returns one check-in for each client that has a signature.
func (b *pairedBackend) listCheckInsByCommunity(atSeconds float64) map[string][]simulate.CheckIn {
	checkIns := map[string][]simulate.CheckIn{}
	for index, client := range b.population.Workload.Clients {
		if checkIn := b.population.NewCheckIn(index, atSeconds); checkIn.Signature != nil {
			community := client.GetPhase(atSeconds).Community
			checkIns[community] = append(checkIns[community], checkIn)
		}
	}
	return checkIns
}

// measureLossChange returns the mean test loss of checkIns with I8 signatures, minus that with F32.
func (b *pairedBackend) measureLossChange(ctx context.Context, checkIns []simulate.CheckIn) (float64, error) {
	var sum float64
	for _, checkIn := range checkIns {
		exact, quantized, err := b.assignPair(ctx, checkIn)
		if err != nil {
			return 0, err
		}
		test := b.population.Workload.Clients[checkIn.Client].GetPhase(checkIn.AtSeconds).Test
		if exact.Group != quantized.Group && test.CountExamples() > 0 {
			sum += test.ComputeLoss(quantized.Parameters) - test.ComputeLoss(exact.Parameters)
		}
	}
	return sum / float64(len(checkIns)), nil
}

// measureVarianceRatio returns the squared distance between the I8 and F32 centroids of checkIns,
// divided by the sampling variance of the F32 centroid. It includes any bias of the rounding.
func (b *pairedBackend) measureVarianceRatio(checkIns []simulate.CheckIn) float64 {
	count := float64(len(checkIns))
	if count < 2 {
		return 0
	}
	centroid, meanError := make([]float32, simulate.SignatureSize), make([]float32, simulate.SignatureSize)
	for _, checkIn := range checkIns {
		exact, difference := b.signature.roundTrip(checkIn.Signature), b.quantized.roundTrip(checkIn.Signature)
		tensor.Axpy(-1, exact, difference)
		tensor.Axpy(float32(1/count), exact, centroid)
		tensor.Axpy(float32(1/count), difference, meanError)
	}
	var sumOfSquares float64
	for _, checkIn := range checkIns {
		sumOfSquares += float64(tensor.SquaredDistance(b.signature.roundTrip(checkIn.Signature), centroid))
	}
	return float64(tensor.Dot(meanError, meanError)) / (sumOfSquares / (count - 1) / count)
}
