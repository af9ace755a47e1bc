package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

const embeddingLength = 64

func readClock(clockID int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clockID, &now) // Both clocks always exist.
	return time.Duration(now.Nano())
}

// runPass returns a bigram model's mean loss on the tokens from begin to end, and adds its CPU time to total.
// A logit is the dot product of two rows of weights. Unless output is nil, it adds rate times each gradient to it.
func runPass(total *time.Duration, weights, output []float32, rate float32, begin, end int) (loss float32) {
	startTime, rowCount := readClock(unix.CLOCK_THREAD_CPUTIME_ID), len(weights)/embeddingLength
	getRow := func(matrix []float32, row int) *[embeddingLength]float32 {
		return (*[embeddingLength]float32)(matrix[row*embeddingLength:])
	}
	scores := make([]float32, rowCount)
	for token := begin; token < end; token++ {
		word, next := token*token%rowCount, (token+1)*(token+1)%rowCount
		input, sum := *getRow(weights, word), float32(0)
		for row := range scores {
			var logit float32
			for column, value := range getRow(weights, row) {
				logit += value * input[column]
			}
			scores[row] = float32(math.Exp(float64(logit)))
			sum += scores[row]
		}
		loss -= float32(math.Log(float64(scores[next]/sum))) / float32(end-begin)
		if scores[next] -= sum; output == nil {
			continue
		}
		var inputStep [embeddingLength]float32
		for row, score := range scores {
			step, values, outputs := rate*score/sum, getRow(weights, row), getRow(output, row)
			for column := range inputStep {
				inputStep[column] += step * values[column]
				outputs[column] += step * input[column]
			}
		}
		for column, step := range inputStep {
			getRow(output, word)[column] += step
		}
	}
	*total += readClock(unix.CLOCK_THREAD_CPUTIME_ID) - startTime
	return loss
}

// measureRound includes Connect and NewClient, which a phone calls for each round.
func measureRound(ctx context.Context, tokenCount int) (string, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var neededTime, heldOutTime time.Duration
	startTime, trainingCount := readClock(unix.CLOCK_PROCESS_CPUTIME_ID), tokenCount*4/5
	cluster := require.Value(client.Connect(ctx, getOptions()))
	defer cluster.Close()
	device := require.Value(cluster.NewClient(os.Args[2], client.ClientOptions{Store: getStore()}))
	round, err := device.RunRound(ctx, client.Trainer{
		ComputeGradient: func(reference client.Parameters) (client.Parameters, error) {
			gradient := make([]float32, len(reference["w"]))
			runPass(&neededTime, reference["w"], gradient, 1/float32(trainingCount), 0, trainingCount)
			return client.Parameters{"w": gradient}, nil
		},
		Train: func(parameters client.Parameters, _ json.RawMessage) (int, error) {
			runPass(&neededTime, parameters["w"], parameters["w"], -0.5, 0, trainingCount)
			return trainingCount, nil
		},
		ComputeLoss: func(parameters client.Parameters) (float32, error) {
			return runPass(&neededTime, parameters["w"], nil, 0, 0, tokenCount), nil
		},
		Evaluate: func(parameters client.Parameters) (float32, error) {
			return runPass(&heldOutTime, parameters["w"], nil, 0, trainingCount, tokenCount), nil
		},
	})
	if err != nil {
		return "", err
	}
	totalTime := readClock(unix.CLOCK_PROCESS_CPUTIME_ID) - startTime
	return fmt.Sprintf("measured %d %s %d %d %d", round.Receipt.Sequence, round.BestSource, totalTime, neededTime, heldOutTime), nil
}
