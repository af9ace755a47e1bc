package engine

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// splitGroup creates the child of the split that change describes, and completes its event.
func (e *Editor) splitGroup(ctx context.Context, change grouping.Change, split *Event) error {
	undone, err := e.findUndoneFold(ctx, change)
	if err != nil {
		return err
	}
	if err := e.addChild(ctx, change, undone); err != nil || undone == nil {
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

// findUndoneFold returns the latest fold whose folded group's clients the child of a split has, and not its successor's, or nil.
func (e *Editor) findUndoneFold(ctx context.Context, split grouping.Change) (*Fold, error) {
	pool := e.state.Pool
	child := pool.GetSeed(split.Child)
	for _, checkpoint := range slices.Backward(e.state.Groups[split.Group].Checkpoints) {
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

// hasCurrentEntry reports whether the folded group published its head, and successor has since trained less than before the fold.
// A group that was folded early has hardly trained, so its clients are later better off with the successor's model.
func (f *Fold) hasCurrentEntry(successor *grouping.Seed) bool {
	if f.Successor == nil {
		return false
	}
	former, err := grouping.UnmarshalSeed(f.Successor.ID, f.Successor.State, nil)
	return err == nil && f.Entry.ID.Group == f.Seed.ID && successor.GetReleasedMass() < 2*former.GetReleasedMass()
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
