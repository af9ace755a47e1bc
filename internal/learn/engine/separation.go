package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// splitGroup creates the child of the split that change describes, and completes its event.
func (e *Editor) splitGroup(ctx context.Context, change grouping.Change, split *Event) error {
	undone, err := e.state.Groups[change.Group].findUndoneFold(ctx, e.state.Pool, change.Child)
	if err != nil {
		return err
	}
	if err := e.addChild(ctx, change, undone); err != nil || undone == nil {
		return err
	}
	if err := e.recordSeparation(change, undone); err != nil {
		return err
	}
	split.RestoredGroup = undone.Seed.ID
	evidence := map[string]json.RawMessage{"separated_group": fmt.Append(nil, split.RestoredGroup)}
	if len(split.Evidence) > 0 {
		if err := json.Unmarshal(split.Evidence, &evidence); err != nil {
			return err
		}
	}
	split.Evidence, err = json.Marshal(evidence)
	return err
}

// orientSplit returns pool, the result of intent, unless its sides are those of a fold and the child has the successor's clients.
// It then returns the result of the reverse split, so that each side gets its own group back.
func (e *Editor) orientSplit(ctx context.Context, pool *grouping.Pool, intent grouping.Intent, split grouping.Change) (*grouping.Pool, error) {
	parent := e.state.Groups[split.Group]
	if undone, err := parent.findUndoneFold(ctx, pool, split.Child); err != nil || undone != nil || intent.Estimate == nil {
		return pool, err
	}
	reversed, _, err := e.state.Pool.ApplyIntent(intent.ReverseSplit(), split.Child, e.state.TaskTime)
	if err != nil {
		return nil, err
	}
	undone, err := parent.findUndoneFold(ctx, reversed, split.Child)
	if err != nil || undone == nil {
		return pool, err
	}
	folded, successor, err := undone.loadSides(ctx)
	if err != nil || reversed.FindCoincidentGroup(successor, folded) != reversed.GetSeed(split.Group) {
		return pool, err
	}
	// The review's further splits are of the clients that have now left.
	return reversed.EditSeed(split.Group, func(state *grouping.SeedState) { state.Revision++ }), nil
}

// recordSeparation stores the child of split in the parent's record of the fold that it undoes.
func (e *Editor) recordSeparation(split grouping.Change, undone *Fold) error {
	seed, err := grouping.UnmarshalSeed(undone.Seed.ID, undone.Seed.State, nil)
	if err != nil {
		return err
	}
	seed.GetState().Fold = cmp.Or(seed.GetState().Fold, &grouping.FoldRecord{})
	seed.GetState().Fold.SeparatedChild = split.Child
	parent := e.state.Groups[split.Group].clone()
	index := slices.IndexFunc(parent.Checkpoints, func(checkpoint *Checkpoint) bool { return checkpoint.Fold == undone })
	checkpoint := new(*parent.Checkpoints[index])
	checkpoint.Fold = new(*undone)
	checkpoint.Fold.Seed.State = seed.MarshalState()
	parent.Checkpoints[index], e.state.Groups[split.Group] = checkpoint, parent
	return nil
}

// isSeparated reports whether a split has undone fold, whose folded seed is folded. That is incomplete
// while its child has neither the folded head nor one of its own.
func (s *State) isSeparated(fold *Fold, folded *grouping.Seed) bool {
	id := folded.GetState().Fold.GetSeparatedChild()
	child := s.Groups[id]
	return id != 0 && (child == nil || child.Head.ID.Group == id || child.Head.ID == fold.Entry.ID && !child.Head.ID.IsInitial())
}

// findUndoneFold returns the latest fold into g whose folded group's clients the group childID of pool has, and not its successor's, or nil.
func (g *Group) findUndoneFold(ctx context.Context, pool *grouping.Pool, childID uint64) (*Fold, error) {
	child := pool.GetSeed(childID)
	for _, checkpoint := range slices.Backward(g.Checkpoints) {
		if checkpoint.Fold == nil || checkpoint.Fold.Successor == nil {
			continue
		}
		folded, successor, err := checkpoint.Fold.loadSides(ctx)
		if err != nil {
			return nil, err
		}
		if pool.FindCoincidentGroup(folded, successor) == child && pool.FindCoincidentGroup(successor, folded) != child {
			return checkpoint.Fold, nil
		}
	}
	return nil, nil
}

// hasCurrentEntry reports whether the folded head is neither the initial model nor one of successor, which has since trained less than before the fold.
// A group that was folded early has hardly trained, so its clients are later better off with the successor's model.
func (f *Fold) hasCurrentEntry(successor *grouping.Seed) bool {
	if f.Successor == nil {
		return false
	}
	former, err := grouping.UnmarshalSeed(f.Successor.ID, f.Successor.State, nil)
	return err == nil && !f.Entry.ID.IsInitial() && f.Entry.ID.Group != successor.ID && successor.GetReleasedMass() < 2*former.GetReleasedMass()
}

// listFoldedEntries returns, for each group, the last heads of the groups that were folded into it, while those are current.
func (s *State) listFoldedEntries() map[uint64][]registry.ID {
	entries := map[uint64][]registry.ID{}
	for id, group := range s.Groups {
		for _, checkpoint := range group.Checkpoints {
			if fold := checkpoint.Fold; fold != nil && fold.hasCurrentEntry(s.Pool.GetSeed(id)) {
				entries[id] = append(entries[id], fold.Entry.ID)
			}
		}
	}
	return entries
}
