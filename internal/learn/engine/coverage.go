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
	if group.ReleasedVersion == 0 {
		state.Trailing = true
	}
	if isChecked {
		if err := group.addCoverage(ctx, e.previous.Layout, seed, e.previous.Groups[seed.ID].Vectors[servedCoverage]); err != nil {
			return err
		}
	} else if group.ReleasedVersion == e.version {
		state.ClearGains()
	}
	state.ReviewCoverage(seed.GetReleasedMass())
	state.ReviewTrailing(func(id uint64) bool {
		if other := pool.GetSeed(id); other != nil {
			return other.GetState().Support > seed.GetState().Support
		}
		holder := e.previous.findHolder(id)
		return holder != 0 && holder != seed.ID
	}, population)
	group.dropRetainedModels(func(retained *check.RetainedModel) bool {
		return state.IsSuperseded(retained) || e.taskTime-retained.FoldedAt > pool.GetConfig().RetireAfterSeconds
	})
	return nil
}

// findHolder returns the group that retains the model of the folded group id, or 0.
func (s *State) findHolder(id uint64) uint64 {
	for holder, group := range s.Groups {
		if slices.ContainsFunc(group.Check.RetainedModels, func(retained *check.RetainedModel) bool { return retained.Group == id }) {
			return holder
		}
	}
	return 0
}

// addCoverages gives the models that an operation has released their coverage. formerGroups holds those whose clients the operation has kept.
func (e *Editor) addCoverages(ctx context.Context, formerGroups map[uint64]*Group) error {
	for id, group := range e.state.Groups {
		if group.Vectors[servedCoverage] != nil || !e.state.isChecked(group) {
			continue
		}
		var former Vector
		if formerGroups[id] != nil {
			former = formerGroups[id].Vectors[servedCoverage]
		}
		e.state.Groups[id] = group.clone()
		if err := e.state.Groups[id].addCoverage(ctx, e.state.Layout, e.state.Pool.GetSeed(id), former); err != nil {
			return err
		}
	}
	return nil
}

// addCoverage gives a released model that lacks a coverage one around the centroid of seed. formerCoverage may be nil.
// It skips a centroid without a finite direction, and one that is still random because spares have won all of the group's clients.
// It also skips one client's signature, since an erasure would not find the copy.
func (g *Group) addCoverage(ctx context.Context, layout Layout, seed *grouping.Seed, formerCoverage Vector) error {
	if g.Vectors[servedCoverage] != nil || g.ReleasedVersion == 0 || seed.GetState().CentroidMass == 0 || seed.HasDominantClient() {
		return nil
	}
	reader, centroid := &vectorReader{ctx: ctx}, seed.GetCentroid()
	former, model := coverage(reader.readVector(formerCoverage)), reader.readVector(g.Vectors[ServedModel])
	if reader.err != nil {
		return reader.err
	}
	if former != nil && former.measureSimilarity(centroid) < check.DefaultThreshold {
		// A merge can move the centroid away from all clients that have reported.
		if len(g.Check.InitialGains) == 0 {
			g.Vectors[servedCoverage] = formerCoverage
			return nil
		}
		g.Check.MoveCoverage()
	}
	var descent []float32
	if layout.SketchDescent != nil {
		descent = layout.SketchDescent(model)
	}
	squaredNorm := float64(tensor.Dot(centroid, centroid))
	squaredNorm -= min(seed.GetState().CentroidNoise, maxNoiseShare*squaredNorm)
	if added := newCoverage(seed, squaredNorm, descent); tensor.IsFinite(added) && !math.IsInf(squaredNorm, 0) {
		g.Vectors[servedCoverage], g.Check.SquaredCentroidNorm = Values(added), squaredNorm
	}
	return nil
}

func formatRetainedNames(id uint64) (modelName, coverageName string) {
	suffix := strconv.FormatUint(id, 10)
	return retainedModelPrefix + suffix, retainedCoveragePrefix + suffix
}

// retainModels keeps the models that folded, the group of seed, could deploy, so that the fold changes no client's model.
func (g *Group) retainModels(seed *grouping.Seed, folded *Group, taskTime float64) {
	for _, retained := range folded.Check.RetainedModels {
		g.copyRetainedModel(folded, retained)
	}
	if state := folded.Check; folded.Vectors[servedCoverage] != nil && !state.Unproven && !state.Trailing {
		retained := &check.RetainedModel{Group: seed.ID, SquaredCentroidNorm: state.SquaredCentroidNorm, Support: seed.GetState().Support, FoldedAt: taskTime}
		g.addRetainedModel(retained, folded.Vectors[ServedModel], folded.Vectors[servedCoverage])
	}
	bySupport := slices.SortedStableFunc(slices.Values(g.Check.RetainedModels), func(left, right *check.RetainedModel) int { return cmp.Compare(right.Support, left.Support) })
	g.dropRetainedModels(func(retained *check.RetainedModel) bool {
		return slices.Index(bySupport, retained) >= maxRetainedModelCount
	})
}

func (g *Group) addRetainedModel(retained *check.RetainedModel, model, modelCoverage Vector) {
	modelName, coverageName := formatRetainedNames(retained.Group)
	g.Vectors[modelName], g.Vectors[coverageName] = model, modelCoverage
	g.Check.AddRetainedModel(retained)
}

func (g *Group) copyRetainedModel(holder *Group, retained *check.RetainedModel) {
	modelName, coverageName := formatRetainedNames(retained.Group)
	g.addRetainedModel(retained, holder.Vectors[modelName], holder.Vectors[coverageName])
}

func (g *Group) dropRetainedModels(isDropped func(*check.RetainedModel) bool) {
	g.Check.RetainedModels = slices.DeleteFunc(g.Check.RetainedModels, func(retained *check.RetainedModel) bool {
		if !isDropped(retained) {
			return false
		}
		modelName, coverageName := formatRetainedNames(retained.Group)
		delete(g.Vectors, modelName)
		delete(g.Vectors, coverageName)
		g.Check.RemoveSubstituteGains(retained.Group)
		return true
	})
}
