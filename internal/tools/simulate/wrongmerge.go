package simulate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
)

// The wrong merges of a replay are evenly spaced between these shares of its duration.
const firstWrongMergeShare, lastWrongMergeShare = 1.0 / 2, 5.0 / 6

// Operator is a Backend that takes an operator's requests between epochs.
type Operator interface {
	Operate(ctx context.Context, operation api.Operation) (api.Event, error)
}

// wrongMerger makes an operator's mistakes: it merges groups by their sizes alone.
type wrongMerger struct {
	totalCount, doneCount int
}

// applyDueMerges merges the i-th largest group and the i-th smallest but one, in alternating directions.
// It skips a merge that has no two distinct groups.
func (m *wrongMerger) applyDueMerges(ctx context.Context, backend Backend, progress Progress) error {
	spacing := (lastWrongMergeShare - firstWrongMergeShare) / float64(max(m.totalCount-1, 1))
	for ; m.doneCount < m.totalCount; m.doneCount++ {
		if progress.AtSeconds < (firstWrongMergeShare+spacing*float64(m.doneCount))*progress.DurationSeconds {
			return nil
		}
		operator, isOperator := backend.(Operator)
		if !isOperator {
			return fmt.Errorf("the backend %T cannot merge groups", backend)
		}
		list, err := backend.ListGroups(ctx)
		if err != nil {
			return fmt.Errorf("list groups: %w", err)
		}
		groups := list.Groups
		slices.SortStableFunc(groups, func(a, b api.Group) int { return cmp.Compare(b.Support, a.Support) })
		if len(groups) < 2 {
			continue
		}
		offset := min(m.doneCount, len(groups)/2-1)
		group, successor := groups[offset].ID, groups[max(len(groups)-2-offset, offset+1)].ID
		if m.doneCount%2 == 1 {
			group, successor = successor, group
		}
		if _, err := operator.Operate(ctx, api.Operation{Type: api.EventMerge, Group: group, Successor: successor}); err != nil {
			return fmt.Errorf("merge group %d into %d: %w", group, successor, err)
		}
	}
	return nil
}
