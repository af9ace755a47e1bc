package simulate

import (
	"context"
	"runtime"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/tools/simulate/model"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	maxLocalPassCount = 64
	// minLocalImprovement, in nats, is what a doubling of the pass count must gain to be tried again.
	minLocalImprovement = 0.005
	// communityTuningClientCount is the sample size for tuning one community's local baseline.
	communityTuningClientCount = 32
)

// localRateFactors are the candidate rates of local training, relative to the workload's.
var localRateFactors = []float32{0.25, 1, 2}

type dataSplit struct{ training, evaluation model.Dataset }

// tuneLocalSchedule returns the schedule that gives the lowest mean evaluation loss when each
// split's model is fine-tuned from the initial one.
func tuneLocalSchedule(ctx context.Context, w *workload.Workload, splits []dataSplit) (model.Schedule, error) {
	var best model.Schedule
	models, losses := make([][]float32, len(splits)), make([]float64, len(splits))
	advanceModels := func(increment model.Schedule) (float64, error) {
		err := syncutil.RunInParallel(ctx, len(splits), runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
			if increment.PassCount == 0 {
				models[i] = append(models[i][:0], w.InitialParameters...)
			}
			increment.Train(models[i], splits[i].training)
			losses[i] = splits[i].evaluation.ComputeLoss(models[i])
			return nil
		})
		return computeMean(losses), err
	}
	bestLoss := float64(divergedLoss)
	for _, factor := range localRateFactors {
		total, previousLoss := model.Schedule{Rate: factor * w.Schedule.Rate}, float64(divergedLoss)
		for increment := total; total.PassCount < maxLocalPassCount; increment.PassCount = max(total.PassCount, 1) {
			loss, err := advanceModels(increment)
			if err != nil {
				return best, err
			}
			total.PassCount += increment.PassCount
			// A longer schedule must justify its cost.
			if loss < bestLoss-minLocalImprovement/2 {
				best, bestLoss = total, loss
			}
			if !(loss < previousLoss-minLocalImprovement) {
				break
			}
			previousLoss = loss
		}
	}
	return best, nil
}

// EvaluateLocal scores the baseline without federation: each client fine-tunes the initial model on
// all its training data. To favour this baseline, each community's schedule is tuned on test data.
func EvaluateLocal(ctx context.Context, w *workload.Workload) ([]Score, error) {
	scores, duration := make([]Score, len(w.Clients)), w.ComputeDuration()
	for _, community := range listCommunities(w) {
		splits := make([]dataSplit, len(community.clients))
		for i, client := range community.clients {
			phase := w.Clients[client].GetPhase(duration)
			splits[i] = dataSplit{phase.Train, phase.Test}
		}
		schedule, err := tuneLocalSchedule(ctx, w, sampleEvenly(splits, communityTuningClientCount))
		if err != nil {
			return nil, err
		}
		err = syncutil.RunInParallel(ctx, len(splits), runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
			scores[community.clients[i]] = computeScore(trainLocally(w, schedule, splits[i].training), splits[i].evaluation)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return scores, nil
}

func sampleEvenly[T any](items []T, limit int) []T {
	sample := make([]T, min(limit, len(items)))
	for i := range sample {
		sample[i] = items[i*len(items)/len(sample)]
	}
	return sample
}
