package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// maxMemberSquaredRatio is the multiple of a seed's SquaredRadius within which a signature counts as one of its clients.
const maxMemberSquaredRatio = 4

// CentroidEstimator returns the centroid of the sampled clients that isSelected accepts, or nil if they are fewer than two.
// It omits the erased clients. group is a client's live group.
type CentroidEstimator func(isSelected func(group uint64, signature []float32) bool) *grouping.Estimate

// EstimateErasedCentroids follows EraseClient, which removes each centroid in a checkpoint of release 0.3.0 that can be one client's.
// It replaces those with the centroid of their remaining clients. previous is the state before the erasure.
// After an error, the Editor is valid and some centroids stay random.
func (e *Editor) EstimateErasedCentroids(ctx context.Context, previous *State, estimateCentroid CentroidEstimator) (err error) {
	for id, group := range e.state.Groups {
		for index, checkpoint := range group.Checkpoints {
			former := previous.Groups[id].Checkpoints[index].Fold
			if checkpoint.Fold == former {
				continue
			}
			for saved, formerSeed := range map[*SavedSeed]*SavedSeed{&checkpoint.Fold.Seed: &former.Seed, checkpoint.Fold.Successor: former.Successor} {
				if saved != nil && grouping.IsErasedWithoutOwner(saved.ID, saved.State, formerSeed.State) {
					err = errors.Join(err, previous.estimateSavedCentroid(ctx, id, index, group, saved, estimateCentroid))
				}
			}
		}
	}
	return err
}

// estimateSavedCentroid modifies saved, a side of the fold at checkpointIndex of group, which is the group id of s after an erasure.
func (s *State) estimateSavedCentroid(ctx context.Context, id uint64, checkpointIndex int, group *Group, saved *SavedSeed, estimateCentroid CentroidEstimator) error {
	checkpoints := s.Groups[id].Checkpoints[checkpointIndex:]
	sources, err := loadSourceSeeds(ctx, checkpoints)
	if err != nil {
		return err
	}
	estimateFromSources := func(isSelected func(signature []float32) bool) *grouping.Estimate {
		return estimateCentroid(func(clientGroup uint64, signature []float32) bool {
			return (clientGroup == id || s.Lineage.IsDescendant(s.Pool.GetSeed(clientGroup), id, checkpoints[0].Version)) && isSelected(signature)
		})
	}
	estimate := estimateFromSources(func(signature []float32) bool {
		nearest := slices.MinFunc(sources, func(left, right *grouping.Seed) int {
			return cmp.Compare(tensor.SquaredDistance(signature, left.GetCentroid()), tensor.SquaredDistance(signature, right.GetCentroid()))
		})
		return nearest.ID == saved.ID && !isOutsideCommunity(signature, nearest)
	})
	erased := *saved
	seed, err := s.loadEstimatedSeed(ctx, erased, estimate)
	if seed == nil {
		return err
	}
	*saved = SaveSeed(seed)

	// The retained model can have passed for only some of the seed's clients, as after an earlier merge, so its coverage needs its own estimate.
	_, coverageName := formatRetainedNames(saved.ID)
	reader := &vectorReader{ctx: ctx}
	former := coverage(reader.readVector(s.Groups[id].Vectors[coverageName]))
	if former == nil {
		return reader.err
	}
	estimate = estimateFromSources(func(signature []float32) bool {
		squaredDistance := tensor.SquaredDistance(signature, former.getCentroid())
		return former.measureSimilarity(signature) >= check.DefaultThreshold && !slices.ContainsFunc(sources, func(other *grouping.Seed) bool {
			return other.ID != saved.ID && tensor.SquaredDistance(signature, other.GetCentroid()) < squaredDistance
		})
	})
	if seed, err = s.loadEstimatedSeed(ctx, erased, estimate); seed == nil {
		return err
	}
	return group.restoreRetainedModel(ctx, s.Layout, s.Groups[id], seed)
}

// loadEstimatedSeed returns the seed of erased with the centroid of estimate. The seed is nil after an error, or if estimate is nil.
func (s *State) loadEstimatedSeed(ctx context.Context, erased SavedSeed, estimate *grouping.Estimate) (*grouping.Seed, error) {
	seed, err := erased.LoadSeed(ctx)
	if err != nil || estimate == nil {
		return nil, err
	}
	if err := s.Pool.ReplaceLostCentroid(seed, estimate); err != nil {
		return nil, err
	}
	return seed, nil
}

// isOutsideCommunity reports whether signature is nearer to the origin than to the centroid of seed, and too distant for the seed's radius.
func isOutsideCommunity(signature []float32, seed *grouping.Seed) bool {
	limit := max(float64(tensor.Dot(signature, signature)), maxMemberSquaredRatio*seed.GetState().SquaredRadius.GetValue())
	return float64(tensor.SquaredDistance(signature, seed.GetCentroid())) > limit
}

// loadSourceSeeds returns the seeds whose clients a group has received since checkpoints[0], which has a fold, including its own.
func loadSourceSeeds(ctx context.Context, checkpoints []*Checkpoint) (sources []*grouping.Seed, _ error) {
	for index, checkpoint := range checkpoints {
		if checkpoint.Fold == nil {
			continue
		}
		folded, successor, err := checkpoint.Fold.loadSides(ctx)
		if err != nil {
			return nil, err
		}
		if sources = append(sources, folded); index == 0 && successor != nil {
			sources = append(sources, successor)
		}
	}
	return sources, nil
}

// restoreRetainedModel copies the model of seed that former retains, if any, with a coverage around the seed's new centroid.
func (g *Group) restoreRetainedModel(ctx context.Context, layout Layout, former *Group, seed *grouping.Seed) error {
	index := slices.IndexFunc(former.Check.RetainedModels, func(retained *check.RetainedModel) bool { return retained.Group == seed.ID })
	if index < 0 {
		return nil
	}
	modelName, _ := formatRetainedNames(seed.ID)
	folded := &Group{Vectors: newVectors(former.Vectors[modelName]), ReleasedVersion: 1, Check: &check.State{}}
	if err := folded.addCoverage(ctx, layout, seed, nil); err != nil {
		return err
	}
	g.retainModels(seed, folded, former.Check.RetainedModels[index].FoldedAt)
	return nil
}
