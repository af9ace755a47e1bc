package engine

import (
	"cmp"
	"context"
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
)

// measureSimilarity returns the projection of signature on a centroid: 1 at that centroid, and 0 at the origin.
func measureSimilarity(signature, centroid []float32, squaredNorm float64) float64 {
	if similarity := float64(tensor.Dot(signature, centroid)) / squaredNorm; tensor.IsFinite([]float32{float32(similarity)}) {
		return similarity
	}
	return 1
}

// stepCoverage follows the releases of an epoch. It gives a new served model the group's centroid, and drops outdated evidence and retained models.
func (e *Epoch) stepCoverage(ctx context.Context, seed *grouping.Seed, group *Group, isChecked bool) error {
	state, reader := group.Check, &vectorReader{ctx: ctx}
	if !isChecked {
		delete(group.Vectors, servedCentroid)
		state.Unproven = false
	} else if group.ReleasedVersion > 0 && group.Vectors[servedCentroid] == nil {
		centroid, former := seed.GetCentroid(), reader.readVector(e.previous.Groups[seed.ID].Vectors[servedCentroid])
		if former != nil && measureSimilarity(centroid, former, state.SquaredCentroidNorm) < check.DefaultThreshold {
			state.MoveCoverage()
		}
		squaredNorm := float64(tensor.Dot(centroid, centroid))
		group.Vectors[servedCentroid], state.SquaredCentroidNorm = Values(centroid), squaredNorm-min(seed.GetState().CentroidNoise, maxNoiseShare*squaredNorm)
	}
	state.ReviewCoverage(seed.GetReleasedMass())
	group.dropRetainedModels(func(retained *check.RetainedModel) bool {
		estimate := state.EstimateSubstitute(retained.Group)
		return estimate.ClientCount >= 5 && estimate.Mean > 2*estimate.StandardError || e.taskTime-retained.FoldedAt > e.previous.Pool.GetConfig().RetireAfterSeconds
	})
	return reader.err
}

func formatRetainedNames(id uint64) (modelName, centroidName string) {
	suffix := strconv.FormatUint(id, 10)
	return retainedModelPrefix + suffix, retainedCentroidPrefix + suffix
}

// retainModels keeps the models that folded, the group of seed, could deploy, so that the fold changes no client's model.
func (g *Group) retainModels(seed *grouping.Seed, folded *Group, taskTime float64) {
	addModel := func(retained *check.RetainedModel, model, centroid Vector) {
		modelName, centroidName := formatRetainedNames(retained.Group)
		g.Vectors[modelName], g.Vectors[centroidName] = model, centroid
		g.Check.AddRetainedModel(retained)
	}
	for _, retained := range folded.Check.RetainedModels {
		modelName, centroidName := formatRetainedNames(retained.Group)
		addModel(retained, folded.Vectors[modelName], folded.Vectors[centroidName])
	}
	if state := folded.Check; folded.Vectors[servedCentroid] != nil && !state.Unproven && !state.IsTrailing() {
		retained := &check.RetainedModel{Group: seed.ID, SquaredCentroidNorm: state.SquaredCentroidNorm, Support: seed.GetState().Support, FoldedAt: taskTime}
		addModel(retained, folded.Vectors[ServedModel], folded.Vectors[servedCentroid])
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
		modelName, centroidName := formatRetainedNames(retained.Group)
		delete(g.Vectors, modelName)
		delete(g.Vectors, centroidName)
		return true
	})
}
