package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/optimizer"
	"github.com/acfl/acfl/internal/learn/registry"
)

// These start the names that ListStoredVectors gives the vectors of a checkpoint or a former entry. Its index follows.
const (
	checkpointPrefix                              = "checkpoint_"
	checkpointModelPrefix, foldedModelPrefix      = checkpointPrefix + "model_", checkpointPrefix + "folded_model_"
	foldedCentroidPrefix, successorCentroidPrefix = checkpointPrefix + "folded_centroid_", checkpointPrefix + "centroid_"
	formerModelPrefix                             = "former_model_"
)

// ServedModel is the name that ListStoredVectors gives the model of the head. regionSuffix follows the name of a model in that of its region.
const ServedModel, regionSuffix = "served", "_region"

// ListStoredVectors returns every vector that the group or one of its checkpoints refers to, by name.
func (g *Group) ListStoredVectors() map[string]Vector {
	vectors := maps.Clone(g.Vectors)
	addEntry := func(name string, entry *registry.Entry) {
		vectors[name], vectors[name+regionSuffix] = entry.Model, entry.Coverage.Region
	}
	addEntry(ServedModel, g.Head)
	for index, entry := range g.FormerEntries {
		addEntry(fmt.Sprint(formerModelPrefix, index), entry)
	}
	for index, checkpoint := range g.Checkpoints {
		addEntry(fmt.Sprint(checkpointModelPrefix, index), checkpoint.Entry)
		if fold := checkpoint.Fold; fold != nil {
			addEntry(fmt.Sprint(foldedModelPrefix, index), fold.Entry)
			vectors[fmt.Sprint(foldedCentroidPrefix, index)] = fold.Seed.Centroid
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
		isOffered := name == ServedModel || strings.HasPrefix(name, formerModelPrefix) && !strings.HasSuffix(name, regionSuffix)
		return aggregator.IsUpdateSum(name) || isPartOfLostBuffer || getPolicy(name).startsAsModel || name == ReleasedSum ||
			isOffered || strings.HasPrefix(name, checkpointPrefix)
	})
}

// RemoveLostCoverages returns a copy of s whose NewRouter reads no coverage for which isLost is true.
func (s *State) RemoveLostCoverages(isLost func(Vector) bool) *State {
	next := NewEditor(s).GetState()
	for id, former := range s.Groups {
		group := former.clone()
		lacksRegion := func(entry *registry.Entry) bool { return entry.Coverage.Region != nil && isLost(entry.Coverage.Region) }
		if group.FormerEntries = slices.DeleteFunc(group.FormerEntries, lacksRegion); lacksRegion(group.Head) {
			group.Head = removeCoverage(group.Head)
		}
		next.Groups[id] = group
	}
	return next
}

func removeCoverage(entry *registry.Entry) *registry.Entry {
	return &registry.Entry{ID: entry.ID, Model: entry.Model, Mass: entry.Mass, IsChecked: entry.IsChecked}
}

// replaceLostEntry returns nil if the model with that name is lost, and else entry without a lost region.
func replaceLostEntry(entry *registry.Entry, name string, lostNames []string) *registry.Entry {
	switch {
	case slices.Contains(lostNames, name):
		return nil
	case slices.Contains(lostNames, name+regionSuffix):
		return removeCoverage(entry)
	}
	return entry
}

// replaceLostVectors makes the mutable seed and group independent of the vectors lostNames, which ListStoredVectors names.
// It returns the batch that commits the epoch's updates to the resulting buffer.
func (e *Epoch) replaceLostVectors(ctx context.Context, seed *grouping.Seed, group *Group, lostNames []string) (aggregator.Batch, error) {
	maps.DeleteFunc(group.Vectors, func(name string, _ Vector) bool { return slices.Contains(lostNames, name) })
	group.dropDanglingReferences(seed.GetState())
	if err := group.replaceLostCheckpoints(lostNames, e.previous.Layout.SignatureSize); err != nil {
		return nil, err
	}
	var formerEntries []*registry.Entry
	for index, entry := range group.FormerEntries {
		if replaceLostEntry(entry, fmt.Sprint(formerModelPrefix, index), lostNames) == entry {
			formerEntries = append(formerEntries, entry)
		}
	}
	group.FormerEntries = formerEntries
	e.replaceLostModels(seed, group, lostNames)
	// A snapshot or a checkpoint can be stored rounded or in fragments, whereas every node stores these two whole.
	reader := &vectorReader{ctx: ctx}
	if slices.Contains(lostNames, ServedModel) {
		group.Head = group.Head.ReplaceStorage(Values(reader.readVector(group.Head.Model)))
	}
	if slices.Contains(lostNames, CandidateModel) {
		group.Vectors[CandidateModel] = Values(reader.readVector(group.Vectors[CandidateModel]))
	}
	if reader.err != nil {
		return nil, reader.err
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
	if g.Vectors[frozenModel] == nil {
		g.closeTrial()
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

// replaceLostCheckpoints drops each checkpoint that has a lost model, and resets the lost centroids and coverages of the others.
func (g *Group) replaceLostCheckpoints(lostNames []string, signatureSize int) error {
	var kept []*Checkpoint
	for index, checkpoint := range g.Checkpoints {
		isLost := func(prefix string) bool { return slices.Contains(lostNames, fmt.Sprint(prefix, index)) }
		if isLost(checkpointModelPrefix) || isLost(foldedModelPrefix) {
			continue
		}
		next := *checkpoint
		next.Entry = replaceLostEntry(next.Entry, fmt.Sprint(checkpointModelPrefix, index), lostNames)
		if kept = append(kept, &next); next.Fold == nil {
			continue
		}
		if next.Fold = new(*next.Fold); next.Fold.Successor != nil {
			next.Fold.Successor = new(*next.Fold.Successor)
		}
		next.Fold.Entry = replaceLostEntry(next.Fold.Entry, fmt.Sprint(foldedModelPrefix, index), lostNames)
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
func (e *Epoch) replaceLostModels(seed *grouping.Seed, group *Group, lostNames []string) {
	if head := replaceLostEntry(group.Head, ServedModel, lostNames); head != nil {
		group.Head = head
	} else if group.Head = (&registry.Entry{Model: e.previous.InitialModel}); group.ReleasedVersion > 0 {
		if count := len(group.Checkpoints); count > 0 {
			group.Head = group.Checkpoints[count-1].Entry
		}
		group.closeTrial()
		group.beginLag(e.version, seed.GetReleasedMass())
		group.setHead(group.Head, e.version, e.taskTime)
	}
	if group.Vectors[CandidateModel] == nil {
		if group.Vectors[CandidateModel] = group.Head.Model; group.Check.Lag != nil {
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
