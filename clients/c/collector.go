//go:build cgo

package main

import (
	"encoding/json"
	"runtime"
	"runtime/debug"

	"github.com/acfl/acfl/client"
)

// The Go runtime belongs to this library alone, and its heap consists of arrays without pointers, so a collection is cheap.
// journal/client-memory.md has the gain of each setting.
const (
	// gcPercent replaces the runtime's default of 100, which lets garbage double the heap.
	gcPercent = 10
	// threadCount limits the threads that run Go code, and not those in callbacks. A round is sequential, so further
	// threads only spin during a collection.
	threadCount = 1
	// minCollectedValueCount is the size of a model from which a copy outweighs the CPU time of a collection.
	minCollectedValueCount = 1 << 20
)

func init() {
	debug.SetGCPercent(gcPercent)
	runtime.GOMAXPROCS(threadCount)
}

// collectModels frees unreferenced models of the size of model, so that the next copy reuses their memory.
// The runtime would start a collection only after it has allocated that copy.
func collectModels(model client.Parameters) {
	valueCount := 0
	for _, values := range model {
		valueCount += len(values)
	}
	if valueCount >= minCollectedValueCount {
		runtime.GC()
	}
}

// withCollections calls collectModels before and after function, which may be nil.
func withCollections[Result any](function func(client.Parameters) (Result, error)) func(client.Parameters) (Result, error) {
	if function == nil {
		return nil
	}
	return func(model client.Parameters) (Result, error) {
		collectModels(model)
		defer collectModels(model)
		return function(model)
	}
}

// addCollections applies withCollections to each function of trainer.
func addCollections(trainer client.Trainer) client.Trainer {
	trainer.ComputeGradient = withCollections(trainer.ComputeGradient)
	trainer.ComputeLoss, trainer.Evaluate = withCollections(trainer.ComputeLoss), withCollections(trainer.Evaluate)
	trainer.ComputeMetrics = withCollections(trainer.ComputeMetrics)
	for _, field := range []*func(client.Parameters, json.RawMessage) (int, error){&trainer.Train, &trainer.TrainLocal} {
		if train := *field; train != nil {
			*field = func(model client.Parameters, clientConfig json.RawMessage) (int, error) {
				return withCollections(func(model client.Parameters) (int, error) { return train(model, clientConfig) })(model)
			}
		}
	}
	return trainer
}
