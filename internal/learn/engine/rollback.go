package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/registry"
)

// maxFoldedChildCount bounds the folded children that one group remembers.
const maxFoldedChildCount = 64

// rollBackGroup points the group id to the entry of its checkpoint of version, and withdraws the entries that it has published since.
// Each group that was folded into it since then, and that no split has returned, returns with its own entry, under a new ID.
// Unless it was redundant, it is pinned so that the reviewer does not merge it again.
func (e *Editor) rollBackGroup(ctx context.Context, id, version uint64) ([]Event, error) {
	checkpoints := e.state.Groups[id].Checkpoints
	index := slices.IndexFunc(checkpoints, func(checkpoint *Checkpoint) bool { return checkpoint.Version == version })
	if index < 0 {
		return nil, newRejection("group %d has no checkpoint of version %d", id, version)
	}
	// The version of a fold's checkpoint already serves the fold's result.
	target, keptCount, firstDiscardedVersion := checkpoints[index], index, version
	if target.Fold == nil {
		keptCount, firstDiscardedVersion = index+1, version+1
	}
	draft, evidence := NewEditor(&e.state), fmt.Appendf(nil, `{"checkpoint_version":%d,"entry":%q}`, version, target.Entry.ID)
	draft.repointGroup(id, target.Entry, firstDiscardedVersion, target.ServedMass)
	for _, former := range target.FormerGroups {
		draft.replacePool(draft.state.Pool.DiscardVersionRange(id, former, firstDiscardedVersion, e.state.Version, target.ServedMass))
	}
	events := []Event{{Type: api.EventRollback, ByOperator: true, Group: id, Evidence: evidence}}
	otherRollbacks := draft.withdrawEntries(id, target.FormerGroups, target.Entry)
	draft.state.Groups[id].Checkpoints = slices.Clone(checkpoints[:keptCount])
	restorations, err := draft.restoreFoldedGroups(ctx, id, checkpoints[index:])
	if err != nil {
		return nil, err
	}
	if count, limit := len(draft.state.Groups), e.state.Pool.GetConfig().MaxGroups; count > max(limit, len(e.state.Groups)) {
		return nil, newRejection("the rollback restores merged groups, which raises the group count to %d, above max_groups (%d); "+
			"raise grouping.max_groups or merge other groups first", count, limit)
	}
	events = slices.Concat(events, restorations, otherRollbacks)
	for _, event := range events {
		if err := draft.checkRestoredHead(ctx, cmp.Or(event.Child, event.Group)); err != nil {
			return nil, err
		}
	}
	if e.state.HasAudit() {
		draft.state.StartAudit()
	}
	e.state = draft.state
	return events, nil
}

// repointGroup makes entry the head of the group id, and restarts all else from it. The other arguments are those of grouping.Pool.DiscardModels.
func (e *Editor) repointGroup(id uint64, entry *registry.Entry, firstDiscardedVersion uint64, restoredMass *float64) {
	former, group := e.state.Groups[id], e.state.Groups[id].clone()
	group.Head, group.ReleasedVersion = entry, e.state.Version
	group.Vectors, group.Check = newVectors(entry.Model), group.Check.Restart(e.state.Version)
	group.Check.FoldedChildren = former.Check.FoldedChildren
	group.addFormerEntries(former.Head)
	group.setPausedEntry(entry.ID)
	e.state.Groups[id] = group
	e.replacePool(e.state.Pool.DiscardModels(id, firstDiscardedVersion, e.state.Version, restoredMass))
	e.editSeed(id, group.resetLearner)
}

// restoreFoldedGroups undoes the folds of checkpoints into the group id, which returns to its centroid from before the first.
func (e *Editor) restoreFoldedGroups(ctx context.Context, id uint64, checkpoints []*Checkpoint) (events []Event, _ error) {
	isReverted := false
	for _, checkpoint := range checkpoints {
		if checkpoint.Fold == nil {
			continue
		}
		folded, successor, err := checkpoint.Fold.loadSides(ctx)
		if err != nil {
			return nil, fmt.Errorf("undo the fold of group %d: %w", checkpoint.Fold.Seed.ID, err)
		}
		if successor != nil && !isReverted {
			isReverted = true
			e.replacePool(e.state.Pool.RevertTransition(successor, folded).RevertSuccessor(successor, folded))
		}
		if e.state.isSeparated(checkpoint.Fold, folded) {
			continue
		}
		savedID, head, version := folded.ID, checkpoint.Fold.Entry, e.state.Version
		if e.state.isWithdrawn(head.ID) {
			head = e.state.Groups[id].Head // The folded group descends from a withdrawn entry.
		}
		keepsInheritedModel := folded.GetState().Fold.GetKeepsInheritedModel()
		e.replacePool(e.state.Pool.RestoreGroup(folded, successor, e.state.NextSeedID))
		e.state.Groups[folded.ID] = &Group{
			Head: head, Vectors: newVectors(head.Model), Check: e.state.Groups[id].Check.Restart(version),
			CreatedVersion: version, ReleasedVersion: version, Checkpoints: e.state.listReturnedCheckpoints(checkpoint.Fold, head),
		}
		e.state.Groups[folded.ID].Check.KeepsInheritedModel = keepsInheritedModel
		e.state.Groups[folded.ID].setPausedEntry(head.ID)
		events = append(events, Event{
			Type: api.EventSplit, ByOperator: true, Group: id, Child: folded.ID,
			Evidence: fmt.Appendf(nil, `{"restored_group":%d,"pinned":%t}`, savedID, folded.Pinned), RestoredGroup: savedID,
		})
	}
	return events, nil
}

// withdrawEntries removes the entries that the group id and formerGroups have published after restored, and all those of the ended groups that started from one.
// Each head and each checkpoint that is one of them points to restored instead. A live group with such a head loses all its own IDs too,
// since its devices have trained from that head. The versions in which a child served one are discarded.
// It returns the rollbacks of the live ones.
func (e *Editor) withdrawEntries(id uint64, formerGroups []uint64, restored *registry.Entry) (events []Event) {
	var ownWithdrawals []registry.Withdrawal
	for _, group := range append(slices.Clip(formerGroups), id) {
		ownWithdrawals = append(ownWithdrawals, e.newWithdrawal(group, restored))
	}
	withdrawals := e.listWithdrawals(ownWithdrawals, restored)
	isWithdrawnID := func(entryID registry.ID) bool { return containsID(withdrawals, entryID) }
	isWithdrawn := func(entry *registry.Entry) bool { return isWithdrawnID(entry.ID) }
	for _, seed := range e.state.Pool.ListGroups() {
		if former := e.state.Groups[seed.ID]; isWithdrawn(former.Head) {
			e.repointGroup(seed.ID, restored, former.CreatedVersion, nil)
			e.state.Groups[seed.ID].addWithdrawals(e.newWithdrawal(seed.ID, restored))
			evidence := fmt.Appendf(nil, `{"withdrawing_group":%d}`, id)
			events = append(events, Event{Type: api.EventRollback, ByOperator: true, Group: seed.ID, Evidence: evidence})
		}
		group := e.state.Groups[seed.ID].clone()
		group.FormerEntries = slices.DeleteFunc(group.FormerEntries, isWithdrawn)
		for index, checkpoint := range group.Checkpoints {
			if fold := checkpoint.Fold; fold != nil && isWithdrawn(fold.Entry) && !slices.Contains(formerGroups, fold.Seed.ID) {
				group.addWithdrawals(e.newWithdrawal(fold.Seed.ID, restored))
				e.replacePool(e.state.Pool.DiscardVersions(seed.ID, fold.Seed.ID, checkpoint.Version))
			}
			if seed.ID != id && isWithdrawn(checkpoint.Entry) {
				e.replacePool(e.state.Pool.DiscardVersions(seed.ID, seed.ID, checkpoint.Version+1))
			}
			group.Checkpoints[index] = checkpoint.replaceEntries(isWithdrawn, restored)
		}
		group.Check.FoldedChildren = slices.DeleteFunc(group.Check.FoldedChildren, func(child *check.FoldedChild) bool {
			if e.state.Groups[child.Group] != nil || !isWithdrawnID(getOrigin(child)) {
				return false
			}
			group.addWithdrawals(e.newWithdrawal(child.Group, restored))
			e.replacePool(e.state.Pool.DiscardVersions(seed.ID, child.Group, e.state.Version))
			return true
		})
		e.state.Groups[seed.ID] = group
	}
	e.state.Groups[id].addWithdrawals(ownWithdrawals...)
	return events
}

// listWithdrawals returns those of a rollback to restored, followed by those of the ended groups that descend from their entries.
func (e *Editor) listWithdrawals(ownWithdrawals []registry.Withdrawal, restored *registry.Entry) []registry.Withdrawal {
	withdrawals := slices.Clone(ownWithdrawals)
	for index := 0; index < len(withdrawals); index++ {
		for _, seed := range e.state.Pool.ListGroups() {
			for _, child := range e.state.Groups[seed.ID].Check.FoldedChildren {
				added, hasEnded := e.newWithdrawal(child.Group, restored), e.state.Groups[child.Group] == nil
				if hasEnded && withdrawals[index].Contains(getOrigin(child)) && !slices.Contains(withdrawals, added) {
					withdrawals = append(withdrawals, added)
				}
			}
		}
	}
	return withdrawals
}

func containsID(withdrawals []registry.Withdrawal, id registry.ID) bool {
	return slices.ContainsFunc(withdrawals, func(withdrawal registry.Withdrawal) bool { return withdrawal.Contains(id) })
}

func (e *Editor) newWithdrawal(id uint64, restored *registry.Entry) registry.Withdrawal {
	withdrawal := registry.Withdrawal{Last: registry.ID{Group: id, Version: e.state.Version, Index: e.state.lastEntryIndex}}
	if restored.ID.Group == id {
		withdrawal.After = restored.ID
	}
	return withdrawal
}

func newFoldedChild(id uint64, origin registry.ID) *check.FoldedChild {
	return &check.FoldedChild{Group: id, EntryGroup: origin.Group, EntryVersion: origin.Version, EntryIndex: origin.Index}
}

// getOrigin returns the entry whose withdrawal extends to all models of child.
func getOrigin(child *check.FoldedChild) registry.ID {
	return registry.ID{Group: child.EntryGroup, Version: child.EntryVersion, Index: child.EntryIndex}
}

// listFoldedChildren returns what a rollback of another group needs once this one, whose ID is id, is folded. That can outlast the fold's checkpoint.
func (g *Group) listFoldedChildren(id uint64) []*check.FoldedChild {
	if head := g.Head.ID; head.Group != id && !head.IsInitial() {
		return append(slices.Clone(g.Check.FoldedChildren), newFoldedChild(id, head))
	}
	return g.Check.FoldedChildren
}

func (g *Group) addFoldedChildren(children ...*check.FoldedChild) {
	all := slices.Concat(g.Check.FoldedChildren, children)
	slices.SortStableFunc(all, func(left, right *check.FoldedChild) int { return cmp.Compare(left.EntryVersion, right.EntryVersion) })
	g.Check.FoldedChildren = all[max(0, len(all)-maxFoldedChildCount):]
}

// addWithdrawals drops none, since a device can return after any time. Only an operator's rollback creates one.
func (g *Group) addWithdrawals(withdrawals ...registry.Withdrawal) {
	all := slices.Clone(g.Withdrawals)
	for _, withdrawal := range withdrawals {
		if !slices.Contains(all, withdrawal) {
			all = append(all, withdrawal)
		}
	}
	slices.SortStableFunc(all, func(left, right registry.Withdrawal) int { return left.Last.Compare(right.Last) })
	g.Withdrawals = all
}

// checkRestoredHead returns an error if the head of the group id is unreadable, since check-ins would then fail.
func (e *Editor) checkRestoredHead(ctx context.Context, id uint64) error {
	reader, head := vectorReader{ctx: ctx}, e.state.Groups[id].Head
	reader.readVector(head.Model)
	reader.readVector(head.Coverage.Region)
	return reader.err
}
