package client

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
)

// lossCache evaluates equal models once.
type lossCache struct {
	cluster *Cluster
	// evaluate may be nil, which makes every loss NaN.
	evaluate EvaluateFunc
	models   []Parameters
	losses   []float64
}

func (c *Cluster) newLossCache(evaluate EvaluateFunc) *lossCache {
	return &lossCache{cluster: c, evaluate: evaluate}
}

// newLossCaches takes the functions Trainer.ComputeLoss and Trainer.Evaluate.
func (c *Cluster) newLossCaches(computeLoss, evaluate EvaluateFunc) (all, heldOut *lossCache) {
	if heldOut = c.newLossCache(evaluate); computeLoss == nil {
		return heldOut, heldOut
	}
	return c.newLossCache(computeLoss), heldOut
}

// computeLoss retains parameters, which must never be modified.
func (l *lossCache) computeLoss(source ModelSource, parameters Parameters) (float64, error) {
	for index, evaluated := range l.models {
		if maps.EqualFunc(evaluated, parameters, slices.Equal) {
			return l.losses[index], nil
		}
	}
	loss, err := l.computeUncachedLoss(source, parameters)
	if err == nil {
		l.models, l.losses = append(l.models, parameters), append(l.losses, loss)
	}
	return loss, err
}

func (l *lossCache) computeUncachedLoss(source ModelSource, parameters Parameters) (float64, error) {
	if l.evaluate == nil {
		return math.NaN(), nil
	}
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
