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
	pool := e.state.Pool
	child := pool.GetSeed(split.Child)
	for _, checkpoint := range slices.Backward(e.state.Groups[split.Group].Checkpoints) {
		if checkpoint.Fold == nil || checkpoint.Fold.Successor == nil {
			continue
		}
		folded, successor, err := checkpoint.Fold.loadSides(ctx)
		if err != nil {
			return err
		}
		if pool.FindCoincidentGroup(folded, successor) == child && pool.FindCoincidentGroup(successor, folded) != child {
			split.RestoredGroup = folded.ID
			break
		}
	}
	if split.RestoredGroup == 0 {
		return nil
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
