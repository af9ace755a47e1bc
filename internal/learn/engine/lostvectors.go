package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/optimizer"
)

// These start the names that ListStoredVectors gives the vectors of a checkpoint. Its index follows.
const (
	checkpointPrefix                               = "checkpoint_"
	checkpointModelPrefix, foldedModelPrefix       = checkpointPrefix + "model_", checkpointPrefix + "folded_model_"
	foldedCentroidPrefix, successorCentroidPrefix  = checkpointPrefix + "folded_centroid_", checkpointPrefix + "centroid_"
	checkpointCoveragePrefix, foldedCoveragePrefix = checkpointPrefix + "coverage_", checkpointPrefix + "folded_coverage_"
)

// ListStoredVectors returns every vector that the group or one of its checkpoints refers to, by name.
func (g *Group) ListStoredVectors() map[string]Vector {
	vectors := maps.Clone(g.Vectors)
	for index, checkpoint := range g.Checkpoints {
		vectors[fmt.Sprint(checkpointModelPrefix, index)] = checkpoint.ServedModel
		vectors[fmt.Sprint(checkpointCoveragePrefix, index)] = checkpoint.Coverage.Vector
		if fold := checkpoint.Fold; fold != nil {
			vectors[fmt.Sprint(foldedCoveragePrefix, index)] = fold.Coverage.Vector
			vectors[fmt.Sprint(foldedModelPrefix, index)], vectors[fmt.Sprint(foldedCentroidPrefix, index)] = fold.ServedModel, fold.Seed.Centroid
			if fold.Successor != nil {
				vectors[fmt.Sprint(successorCentroidPrefix, index)] = fold.Successor.Centroid
			}
		}
	}
	maps.DeleteFunc(vectors, func(_ string, vector Vector) bool { return vector == nil })
	return vectors
}

// SelectAuxiliaryNames returns those of lostNames whose replacement removes no update, no checkpoint and no model that clients deploy.
func SelectAuxiliaryNames(lostNames []string) []string {
	return slices.DeleteFunc(slices.Clone(lostNames), func(name string) bool {
		// The estimates of the row sums need BufferedSum.
		isPartOfLostBuffer := slices.Contains(lostNames, BufferedSum) && slices.Contains(aggregator.Robust{}.ListVectorNames(), name)
		isRetainedModel := strings.HasPrefix(name, retainedModelPrefix) && !isCoverage(name)
		return aggregator.IsUpdateSum(name) || isPartOfLostBuffer || getPolicy(name).startsAsModel || name == ReleasedSum ||
			isPinVector(name) || isRetainedModel || strings.HasPrefix(name, checkpointPrefix)
	})
}

// RemoveLostCoverages returns a copy of s whose NewRouter reads no coverage for which isLost is true.
func (s *State) RemoveLostCoverages(isLost func(Vector) bool) *State {
	next := NewEditor(s).GetState()
	for id, former := range s.Groups {
		group := former.clone()
		maps.DeleteFunc(group.Vectors, func(name string, vector Vector) bool { return isCoverage(name) && isLost(vector) })
		group.dropIncompleteRetainedModels()
		next.Groups[id] = group
	}
	return next
}

// replaceLostVectors makes the mutable seed and group independent of the vectors lostNames, which ListStoredVectors names.
// It returns the batch that commits the epoch's updates to the resulting buffer.
func (e *Epoch) replaceLostVectors(ctx context.Context, seed *grouping.Seed, group *Group, lostNames []string) (aggregator.Batch, error) {
	maps.DeleteFunc(group.Vectors, func(name string, _ Vector) bool { return slices.Contains(lostNames, name) })
	group.dropDanglingReferences(seed.GetState())
	if err := group.replaceLostCheckpoints(lostNames, e.previous.Layout.SignatureSize); err != nil {
		return nil, err
	}
	e.replaceLostModels(seed, group)
	// A snapshot or a checkpoint can be stored rounded or in fragments, whereas every node stores these two whole.
	for _, name := range []string{ServedModel, CandidateModel} {
		if slices.Contains(lostNames, name) {
			values, err := group.Vectors[name].ReadValues(ctx)
			if err != nil {
				return nil, err
			}
			group.Vectors[name] = Values(values)
		}
	}
	if slices.Contains(lostNames, servedCoverage) {
		// If the served model is unreadable, a later stepCoverage adds the coverage.
		_ = group.addCoverage(ctx, e.previous.Layout, seed, nil)
	}
	return e.replaceLostSums(ctx, seed, group, lostNames)
}

// dropDanglingReferences removes the state that describes an absent vector. Any other optional vector restarts from its default.
func (g *Group) dropDanglingReferences(state *grouping.SeedState) {
	listPresentSnapshots := func(history modelHistory) optimizer.Snapshots {
		return slices.DeleteFunc(history.snapshots, func(snapshot *optimizer.Snapshot) bool {
			return g.Vectors[history.formatSnapshotName(snapshot.FirstVersion)] == nil
		})
	}
	state.Optimizer.Snapshots, g.Check.LaggingSnapshots = listPresentSnapshots(g.getCandidateHistory(state.Optimizer)), listPresentSnapshots(g.getLaggingHistory())
	g.dropIncompleteRetainedModels()
	g.Check.Pins = slices.DeleteFunc(g.Check.Pins, func(pin *check.Pin) bool {
		pinnedName, pendingName := formatPinNames(pin.Group)
		if g.Vectors[pinnedName] == nil || g.Vectors[pendingName] == nil {
			pin.PendingVersion, pin.Votes = 0, nil
			delete(g.Vectors, pendingName)
		}
		return g.Vectors[pinnedName] == nil
	})
	if g.Vectors[frozenModel] == nil {
		g.closeTrial()
	}
	if comparison := g.Check.Comparison; comparison.GetNeighbor() != 0 && !comparison.Finished && g.Vectors[neighborModel] == nil {
		g.closeComparison()
	}
	if g.Vectors[secondMoments] == nil {
		state.Optimizer.MomentMass = 0
	}
}

// recordLoss follows Batch.Commit, which replaces state with one that was planned before the loss of the vectors lostNames.
func recordLoss(state *aggregator.State, group *Group, lostNames []string) {
	if slices.Contains(lostNames, formerParentModel) && state.ClosedWindow != nil && group.Vectors[formerParentModel] == nil {
		state.ClosedWindow.Parent = 0
	}
	if !slices.Contains(lostNames, BufferedSum) && (slices.Contains(lostNames, aggregator.SlotSums) || slices.Contains(lostNames, aggregator.ParallelSums)) {
		state.Buffer.HasEstimatedSlots = true
	}
}

func (g *Group) dropIncompleteRetainedModels() {
	g.dropRetainedModels(func(retained *check.RetainedModel) bool {
		modelName, coverageName := formatRetainedNames(retained.Group)
		return g.Vectors[modelName] == nil || g.Vectors[coverageName] == nil
	})
}

// replaceLostCheckpoints drops each checkpoint that has a lost model, and resets the lost centroids and coverages of the others.
func (g *Group) replaceLostCheckpoints(lostNames []string, signatureSize int) error {
	var kept []*Checkpoint
	for index, checkpoint := range g.Checkpoints {
		isLost := func(prefix string) bool { return slices.Contains(lostNames, fmt.Sprint(prefix, index)) }
		if isLost(checkpointModelPrefix) || isLost(foldedModelPrefix) {
			continue
		}
		next := *checkpoint
		if isLost(checkpointCoveragePrefix) {
			next.Coverage = SavedCoverage{}
		}
		if kept = append(kept, &next); next.Fold == nil {
			continue
		}
		if next.Fold = new(*next.Fold); next.Fold.Successor != nil {
			next.Fold.Successor = new(*next.Fold.Successor)
		}
		if isLost(foldedCoveragePrefix) {
			next.Fold.Coverage = SavedCoverage{}
		}
		for prefix, saved := range map[string]*SavedSeed{foldedCentroidPrefix: &next.Fold.Seed, successorCentroidPrefix: next.Fold.Successor} {
			if isLost(prefix) {
				seed, err := grouping.UnmarshalSeedWithoutCentroid(saved.ID, saved.State, signatureSize)
				if err != nil {
					return err
				}
				*saved = SaveSeed(seed)
			}
		}
	}
	g.Checkpoints = kept
	return nil
}

// replaceLostModels restores the three vectors that every group has. It serves only a model that was served before,
// so the candidate still has to pass the release check.
func (e *Epoch) replaceLostModels(seed *grouping.Seed, group *Group) {
	if group.Vectors[ServedModel] == nil {
		if group.Vectors[ServedModel] = e.previous.InitialModel; group.ReleasedVersion > 0 {
			var saved SavedCoverage
			if count := len(group.Checkpoints); count > 0 {
				group.Vectors[ServedModel], saved = group.Checkpoints[count-1].ServedModel, group.Checkpoints[count-1].Coverage
			}
			group.closeTrial()
			group.closeComparison()
			group.Check.ClearGains()
			group.beginLag(e.version, seed.GetReleasedMass())
			group.serveModel(group.Vectors[ServedModel], e.version, e.taskTime)
			group.restoreCoverage(saved)
		}
	}
	if group.Vectors[CandidateModel] == nil {
		if group.Vectors[CandidateModel] = group.Vectors[ServedModel]; group.Check.Lag != nil {
			if history := group.getCandidateHistory(seed.GetState().Optimizer); len(history.snapshots) > 0 {
				group.Vectors[CandidateModel] = group.Vectors[history.formatSnapshotName(history.snapshots[len(history.snapshots)-1].FirstVersion)]
			}
			group.Check.CandidateVersion = e.version
		}
	}
	if group.Vectors[ReleasedSum] == nil && e.previous.HasAudit() {
		group.Vectors[ReleasedSum] = group.Vectors[CandidateModel]
	}
}

// replaceLostSums removes the updates of a lost sum, or else estimates the buffer's lost row sums.
func (e *Epoch) replaceLostSums(ctx context.Context, seed *grouping.Seed, group *Group, lostNames []string) (aggregator.Batch, error) {
	rule, state := e.previous.newAggregator(), seed.GetState().Aggregator
	if slices.ContainsFunc(lostNames, aggregator.IsUpdateSum) {
		for _, name := range rule.RemoveSums(state, lostNames) {
			delete(group.Vectors, name)
		}
		return e.batches[seed.ID].ExcludeSums(lostNames), nil
	}
	reader := &vectorReader{ctx: ctx}
	if slices.Contains(lostNames, aggregator.SquareSums) {
		if deltaSum := reader.readVector(group.Vectors[BufferedSum]); deltaSum != nil {
			group.Vectors[aggregator.SquareSums] = Values(state.Buffer.EstimateSquareSums(e.previous.Layout.Geometry, deltaSum))
		}
	}
	if slices.Contains(lostNames, aggregator.SlotSums) {
		group.Vectors[aggregator.SlotSums] = Values(state.Buffer.EstimateSlotSums(reader.readVector(group.Vectors[aggregator.SquareSums])))
		delete(group.Vectors, aggregator.ParallelSums)
	}
	return e.batches[seed.ID], reader.err
}
