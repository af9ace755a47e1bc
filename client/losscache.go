package client

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// lossCache evaluates equal models once.
type lossCache struct {
	cluster *Cluster
	// evaluate may be nil, which makes every loss NaN.
	evaluate EvaluateFunc
	// losses has the result of hashParameters as its key, so that it retains no model.
	losses map[xxh3.Uint128]float64
}

func (c *Cluster) newLossCache(evaluate EvaluateFunc) *lossCache {
	return &lossCache{cluster: c, evaluate: evaluate, losses: map[xxh3.Uint128]float64{}}
}

// newLossCaches takes the functions Trainer.ComputeLoss and Trainer.Evaluate.
func (c *Cluster) newLossCaches(computeLoss, evaluate EvaluateFunc) (all, heldOut *lossCache) {
	if heldOut = c.newLossCache(evaluate); computeLoss == nil {
		return heldOut, heldOut
	}
	return c.newLossCache(computeLoss), heldOut
}

// hashParameters requires the trainable tensors of the task.
func hashParameters(parameters Parameters) xxh3.Uint128 {
	hash := xxh3.New()
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		_, _ = hash.Write(tensor.AliasFloats(parameters[name])) // A hash returns no error.
	}
	return hash.Sum128()
}

func (l *lossCache) computeLoss(source ModelSource, parameters Parameters) (float64, error) {
	if l.evaluate == nil {
		return math.NaN(), nil
	}
	key := hashParameters(parameters)
	if loss, found := l.losses[key]; found {
		return loss, nil
	}
	loss, err := l.computeUncachedLoss(source, parameters)
	if err == nil {
		l.losses[key] = loss
	}
	return loss, err
}

// computeUncachedLoss requires l.evaluate.
func (l *lossCache) computeUncachedLoss(source ModelSource, parameters Parameters) (float64, error) {
	loss, err := l.evaluate(l.cluster.cloneUnlessShared(parameters))
	if err != nil {
		return 0, stepError{fmt.Errorf("evaluate the %s model: %w", source, err), api.FailureEvaluation}
	}
	return float64(loss), nil
}

// convertIfFinite returns nil for a value that is not finite.
func convertIfFinite[Float float32 | float64](value float64) *Float {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return nil
	}
	return new(Float(value))
}

// hasExamples reports whether the initial model has a loss.
func (l *lossCache) hasExamples() (bool, error) {
	loss, err := l.computeLoss(SourceInitial, l.cluster.reference.Parameters)
	return err == nil && !math.IsNaN(loss), err
}
