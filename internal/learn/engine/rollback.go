package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// rollback returns a group to a checkpoint, and undoes the folds since then that still have a checkpoint.
// Each side of such a fold gets back its own model, in exactly one group:
//
//   - If a later split gave the folded clients a group, that group is rolled back to their model.
//   - If a later split left them in this group and moved its original clients out, the two models are exchanged.
//   - Otherwise the folded seed returns under a new ID, pinned so that the reviewer does not merge it again.
//
// A split of an unrelated group counts only if its child cannot be another community, so no other group changes.
type rollback struct {
	*Editor
	group  uint64
	target *Checkpoint
	// previous is the state before the rollback, which locates the clients of every fold.
	previous *State
	// restoredSupports has the support of the seed whose model each group has received. The largest of several decides.
	restoredSupports map[uint64]float64
	// isCentroidFinal is set once an undone fold has decided which clients the group keeps.
	isCentroidFinal bool
	// isTransitionFinal is set once the group has the transition from before the first undone fold.
	isTransitionFinal bool
	events            []Event
}

func (e *Editor) rollBackGroup(ctx context.Context, id, version uint64) ([]Event, error) {
	// Release 0.3.0 stored the checkpoint of an approval after that of a fold in the same epoch, which has a later version.
	checkpoints := slices.SortedStableFunc(slices.Values(e.state.Groups[id].Checkpoints), func(left, right *Checkpoint) int { return cmp.Compare(left.Version, right.Version) })
	index := slices.IndexFunc(checkpoints, func(checkpoint *Checkpoint) bool { return checkpoint.Version == version })
	if index < 0 {
		return nil, newRejection("group %d has no checkpoint of version %d", id, version)
	}
	r := rollback{Editor: NewEditor(&e.state), group: id, target: checkpoints[index], previous: &e.state, restoredSupports: map[uint64]float64{}}
	// The version of a fold's checkpoint already serves the fold's result.
	keptCount, firstDiscardedVersion := index, version
	if r.target.Fold == nil {
		keptCount, firstDiscardedVersion = index+1, version+1
	}
	r.resetModel(id, r.target.ServedModel, r.target.Coverage, firstDiscardedVersion, r.target.ServedMass, fmt.Appendf(nil, `{"checkpoint_version":%d}`, version))
	r.state.Groups[id].Checkpoints = slices.Clone(checkpoints[:keptCount])
	for _, checkpoint := range checkpoints[index:] {
		if checkpoint.Fold != nil {
			if err := r.undoFold(ctx, checkpoint.Fold, checkpoint.Version); err != nil {
				return nil, fmt.Errorf("undo the fold of group %d: %w", checkpoint.Fold.Seed.ID, err)
			}
		}
	}
	if count, limit := len(r.state.Groups), e.state.Pool.GetConfig().MaxGroups; count > max(limit, len(e.state.Groups)) {
		return nil, newRejection("the rollback restores merged groups, which raises the group count to %d, above max_groups (%d); raise grouping.max_groups or merge other groups first", count, limit)
	}
	if err := r.moveRetainedModels(ctx); err != nil {
		return nil, fmt.Errorf("move the retained models of group %d: %w", id, err)
	}
	if e.state.HasAudit() {
		r.state.StartAudit()
	}
	hasLostVectors := e.state.Pool.GetSeed(id).HasLostVectors()
	e.state = r.state
	for _, event := range r.events {
		restoredID := cmp.Or(event.Child, event.Group)
		if hasLostVectors {
			// The restored model is from a checkpoint of the group id. The rollback has just replaced this seed, so nothing else refers to its state.
			e.state.Pool.GetSeed(restoredID).GetState().Aggregator.Buffer.IsLost = true
		}
		if err := e.repairVariances(ctx, e.state.Groups[restoredID]); err != nil {
			return nil, err
		}
		// NewRouter reads every coverage, so a lost one would fail all check-ins.
		if restored := e.state.Groups[restoredID].Vectors[servedCoverage]; restored != nil {
			if _, err := restored.ReadValues(ctx); err != nil {
				return nil, err
			}
		}
	}
	return r.events, e.addCoverages(ctx, nil)
}

func (r *rollback) resetModel(id uint64, model Vector, modelCoverage SavedCoverage, firstDiscardedVersion uint64, restoredMass *float64, evidence []byte) {
	former, group := r.state.Groups[id], r.state.Groups[id].clone()
	group.Vectors, group.ReleasedVersion, group.Check = newVectors(model), r.state.Version, group.Check.Restart(r.state.Version)
	group.restoreCoverage(modelCoverage)
	// The clients of a fold that is not undone stay in the group, and still need their model.
	for _, retained := range former.Check.RetainedModels {
		group.copyRetainedModel(former, retained)
	}
	r.state.Groups[id] = group
	r.replacePool(r.state.Pool.DiscardModels(id, firstDiscardedVersion, r.state.Version, restoredMass))
	r.events = append(r.events, Event{Type: api.EventRollback, ByOperator: true, Group: id, Evidence: evidence})
}

// moveRetainedModels gives each retained model to the restored group that now has its clients, since it is the default only in its holder.
// A folded group brings the models that it has retained, and its checkpoint does not name them.
func (r *rollback) moveRetainedModels(ctx context.Context) error {
	holder := r.state.Groups[r.group]
	for _, retained := range slices.Clone(holder.Check.RetainedModels) {
		_, coverageName := formatRetainedNames(retained.Group)
		values, err := holder.Vectors[coverageName].ReadValues(ctx)
		if err != nil {
			return err
		}
		id := r.state.Pool.AssignClient(coverage(values).getCentroid(), r.group).Group
		// The model of an earlier fold into this group follows only the group's original clients.
		isOfKeptFold := slices.ContainsFunc(holder.Checkpoints, func(checkpoint *Checkpoint) bool {
			return checkpoint.Fold != nil && checkpoint.Fold.Seed.ID == retained.Group
		})
		// The rollback has just created the Group of each event, so nothing else refers to it.
		isRestored := slices.ContainsFunc(r.events, func(event Event) bool {
			return cmp.Or(event.Child, event.Group) == id && (!isOfKeptFold || event.RestoredGroup == r.group)
		})
		if id != r.group && isRestored && len(r.state.Groups[id].Check.RetainedModels) < maxRetainedModelCount {
			r.state.Groups[id].copyRetainedModel(holder, retained)
			holder.dropRetainedModels(func(other *check.RetainedModel) bool { return other == retained })
		}
	}
	return nil
}

func (r *rollback) undoFold(ctx context.Context, fold *Fold, version uint64) error {
	folded, successor, err := fold.loadSides(ctx)
	if err != nil {
		return err
	}
	r.state.Groups[r.group].dropRetainedModels(func(retained *check.RetainedModel) bool { return retained.Group == folded.ID })
	if successor != nil && !r.isTransitionFinal {
		r.isTransitionFinal = true
		r.replacePool(r.state.Pool.RevertTransition(successor, folded))
		// An anchored group keeps its former clients, wherever a split has moved its centroid.
		if r.isCentroidFinal = r.state.Pool.IsAnchored(successor); r.isCentroidFinal {
			r.replacePool(r.state.Pool.RevertSuccessor(successor, folded))
		}
	}
	foldedGroup := r.previous.Pool.FindCoincidentGroup(folded, successor)
	if r.previous.Lineage.IsDescendant(foldedGroup, r.group, version) {
		r.restoreModel(foldedGroup.ID, folded, fold.ServedModel, fold.Coverage, version)
		return nil
	}
	if successor != nil && !r.isCentroidFinal {
		r.isCentroidFinal = true
		switch successorGroup := r.previous.Pool.FindCoincidentGroup(successor, folded); {
		case !r.previous.Lineage.IsDescendant(successorGroup, r.group, version):
			r.replacePool(r.state.Pool.RevertSuccessor(successor, folded))
		case foldedGroup != nil && foldedGroup.ID == r.group:
			r.restoreModel(successorGroup.ID, successor, r.target.ServedModel, r.target.Coverage, version)
			r.restoreModel(r.group, folded, fold.ServedModel, fold.Coverage, version)
			return nil
		}
	}
	if successor != nil {
		r.replacePool(r.state.Pool.RevertLocales(successor, folded))
	}
	// The folded clients can have left for a third group, from which the reviewer has split them.
	if foldedGroup != nil && foldedGroup.ID != r.group && r.previous.Groups[foldedGroup.ID].CreatedVersion >= version && r.previous.Pool.IsSameCommunity(folded, foldedGroup) {
		r.restoreModel(foldedGroup.ID, folded, fold.ServedModel, fold.Coverage, version)
	} else {
		r.restoreGroup(folded, fold.ServedModel, fold.Coverage)
	}
	return nil
}

// restoreModel gives the live group id the model that saved had before the fold at version.
func (r *rollback) restoreModel(id uint64, saved *grouping.Seed, model Vector, modelCoverage SavedCoverage, version uint64) {
	if support, found := r.restoredSupports[id]; !found || saved.GetState().Support > support {
		r.restoredSupports[id] = saved.GetState().Support
		r.resetModel(id, model, modelCoverage, version, nil, encodeRestoredGroup(saved.ID))
		r.events[len(r.events)-1].RestoredGroup = saved.ID
		if saved.ID != r.group {
			r.state.Lineage = r.state.Lineage.RemoveSplit(id)
		}
	}
}

func (r *rollback) restoreGroup(seed *grouping.Seed, model Vector, modelCoverage SavedCoverage) {
	savedID := seed.ID
	seed.ID, seed.Pinned = r.state.NextSeedID, true
	r.replacePool(r.state.Pool.AddGroup(seed))
	r.state.Groups[seed.ID] = &Group{
		Vectors: newVectors(model), CreatedVersion: r.state.Version, ReleasedVersion: r.state.Version, Check: r.state.Groups[r.group].Check.Restart(r.state.Version),
	}
	r.state.Groups[seed.ID].restoreCoverage(modelCoverage)
	r.events = append(r.events, Event{Type: api.EventSplit, ByOperator: true, Group: r.group, Child: seed.ID, Evidence: encodeRestoredGroup(savedID), RestoredGroup: savedID})
}

func encodeRestoredGroup(id uint64) []byte { return fmt.Appendf(nil, `{"restored_group":%d}`, id) }
