package engine

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
)

// recordSeparatedGroup sets the RestoredGroup of a split that undoes a fold: its child has
// the clients of the folded group, and not those of the fold's successor. The latest such fold counts.
func (e *Editor) recordSeparatedGroup(ctx context.Context, split *Event) (err error) {
	isInChild := func(saved *SavedSeed) bool {
		seed, loadErr := saved.LoadSeed(ctx)
		if loadErr != nil {
			err = loadErr
		}
		return loadErr == nil && e.state.Pool.FindCoincidentGroup(seed) == e.state.Pool.GetSeed(split.Child)
	}
	for _, checkpoint := range slices.Backward(e.state.Groups[split.Group].Checkpoints) {
		if fold := checkpoint.Fold; fold != nil && fold.Successor != nil && isInChild(&fold.Seed) && !isInChild(fold.Successor) {
			split.RestoredGroup = fold.Seed.ID
			break
		}
	}
	if err != nil || split.RestoredGroup == 0 {
		return err
	}
	evidence := map[string]json.RawMessage{"separated_group": fmt.Append(nil, split.RestoredGroup)}
	if len(split.Evidence) > 0 {
		if err := json.Unmarshal(split.Evidence, &evidence); err != nil {
			return err
		}
	}
	split.Evidence, err = json.Marshal(evidence)
	return err
}
