package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// maxRetainedModelCount bounds the models of folded groups that one group stores.
	maxRetainedModelCount = 2
	// maxNoiseShare bounds the estimation noise that is subtracted from a centroid's squared norm.
	maxNoiseShare = 0.5
	// descentNoise is the sketch's error in a similarity at which the descent has half of its weight.
	descentNoise = 0.2
)

// coverage locates the clients for which a model has passed: their centroid, followed by a direction of equal length.
//
// The product of a signature and that direction is the client's similarity. It is 1 at the centroid, and 0 at the origin, where
// the gradient of the initial model vanishes. The direction is the mean of two: the centroid's own, and the model's descent,
// whose product is the first-order gain. The descent tells related languages apart, but is noisier.
type coverage []float32

func newCoverage(seed *grouping.Seed, squaredNorm float64, descent []float32) coverage {
	centroid, direction, descentShare := seed.GetCentroid(), make([]float32, len(seed.GetCentroid())), 0.0
	if product := float64(tensor.Dot(descent, centroid[:len(descent)])); product > 0 {
		variance := (squaredNorm + seed.GetState().SquaredRadius.GetValue()) * float64(tensor.Dot(descent, descent)) / float64(len(descent)) / (product * product)
		descentShare = 0.5 / (1 + variance/(descentNoise*descentNoise))
		tensor.Axpy(float32(descentShare/product), descent, direction)
	}
	tensor.Axpy(float32((1-descentShare)/squaredNorm), centroid, direction)
	return slices.Concat(centroid, direction)
}

func (c coverage) getCentroid() []float32 { return c[:len(c)/2] }

// measureSimilarity limits its result to the range of the thresholds, from -1 to 1.
func (c coverage) measureSimilarity(signature []float32) float64 {
	if similarity := float64(tensor.Dot(signature, c[len(c)/2:])); similarity > -1 {
		return min(similarity, 1)
	}
	return -1
}

// stepCoverage follows the releases of an epoch. It gives a new served model its coverage, and drops outdated gains and retained models.
func (e *Epoch) stepCoverage(ctx context.Context, seed *grouping.Seed, group *Group, population check.Population, isChecked bool) error {
	state, pool := group.Check, e.previous.Pool
	switch {
	case !isChecked:
		delete(group.Vectors, servedCoverage)
		state.Unproven = false
	case group.ReleasedVersion == 0:
		state.Trailing = true
	// Spares can win all clients of a group, whose centroid is then still random.
	case group.Vectors[servedCoverage] == nil && seed.GetState().CentroidMass > 0:
		if err := e.addCoverage(ctx, seed, group); err != nil {
			return err
		}
	}
	state.ReviewCoverage(seed.GetReleasedMass())
	state.ReviewTrailing(func(id uint64) bool {
		other := pool.GetSeed(id)
		return other != nil && other.GetState().Support > seed.GetState().Support
	}, population)
	group.dropRetainedModels(func(retained *check.RetainedModel) bool {
		return state.IsSuperseded(retained) || e.taskTime-retained.FoldedAt > pool.GetConfig().RetireAfterSeconds
	})
	return nil
}

// addCoverage does nothing for a centroid that is too near to the origin, or too far from it, to have a finite direction.
func (e *Epoch) addCoverage(ctx context.Context, seed *grouping.Seed, group *Group) error {
	reader, centroid := &vectorReader{ctx: ctx}, seed.GetCentroid()
	former, model := coverage(reader.readVector(e.previous.Groups[seed.ID].Vectors[servedCoverage])), reader.readVector(group.Vectors[ServedModel])
	if reader.err != nil {
		return reader.err
	}
	if former != nil && former.measureSimilarity(centroid) < check.DefaultThreshold {
		group.Check.MoveCoverage()
	}
	var descent []float32
	if sketchDescent := e.previous.Layout.SketchDescent; sketchDescent != nil {
		descent = sketchDescent(model)
	}
	squaredNorm := float64(tensor.Dot(centroid, centroid))
	squaredNorm -= min(seed.GetState().CentroidNoise, maxNoiseShare*squaredNorm)
	if added := newCoverage(seed, squaredNorm, descent); tensor.IsFinite(added) && !math.IsInf(squaredNorm, 0) {
		group.Vectors[servedCoverage], group.Check.SquaredCentroidNorm = Values(added), squaredNorm
	}
	return nil
}

func formatRetainedNames(id uint64) (modelName, coverageName string) {
	suffix := strconv.FormatUint(id, 10)
	return retainedModelPrefix + suffix, retainedCoveragePrefix + suffix
}

// retainModels keeps the models that folded, the group of seed, could deploy, so that the fold changes no client's model.
func (g *Group) retainModels(seed *grouping.Seed, folded *Group, taskTime float64) {
	addModel := func(retained *check.RetainedModel, model, modelCoverage Vector) {
		modelName, coverageName := formatRetainedNames(retained.Group)
		g.Vectors[modelName], g.Vectors[coverageName] = model, modelCoverage
		g.Check.AddRetainedModel(retained)
	}
	for _, retained := range folded.Check.RetainedModels {
		modelName, coverageName := formatRetainedNames(retained.Group)
		addModel(retained, folded.Vectors[modelName], folded.Vectors[coverageName])
	}
	if state := folded.Check; folded.Vectors[servedCoverage] != nil && !state.Unproven && !state.Trailing {
		retained := &check.RetainedModel{Group: seed.ID, SquaredCentroidNorm: state.SquaredCentroidNorm, Support: seed.GetState().Support, FoldedAt: taskTime}
		addModel(retained, folded.Vectors[ServedModel], folded.Vectors[servedCoverage])
	}
	bySupport := slices.SortedStableFunc(slices.Values(g.Check.RetainedModels), func(left, right *check.RetainedModel) int { return cmp.Compare(right.Support, left.Support) })
	g.dropRetainedModels(func(retained *check.RetainedModel) bool {
		return slices.Index(bySupport, retained) >= maxRetainedModelCount
	})
}

func (g *Group) dropRetainedModels(isDropped func(*check.RetainedModel) bool) {
	g.Check.RetainedModels = slices.DeleteFunc(g.Check.RetainedModels, func(retained *check.RetainedModel) bool {
		if !isDropped(retained) {
			return false
		}
		modelName, coverageName := formatRetainedNames(retained.Group)
		delete(g.Vectors, modelName)
		delete(g.Vectors, coverageName)
		return true
	})
}
