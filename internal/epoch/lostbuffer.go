package epoch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
)

// A discard needs only a majority of the voters, so it marks a lost buffer and keeps it. Each later epoch reads a marked buffer.
// It removes the buffer if every voter answers without it, and clears the mark if a copy has returned.

func isBufferMarkedLost(seed *grouping.Seed) bool {
	return seed.GetState().GetAggregator().GetBuffer().GetIsLost()
}

// findLostSums returns the names of the buffer's vectors of group id that the reachable voters lack, and whether all of its vectors are readable.
func (s *stepper) findLostSums(ctx context.Context, id uint64) (lostNames []string, isReadable bool) {
	isReadable = true
	for name, vector := range s.state.ListBufferVectors(id) {
		_, err := vector.ReadValues(ctx)
		isReadable = isReadable && err == nil
		if errors.Is(err, blob.ErrNotFound) && s.confirmBlobLoss(ctx, err, s.reachableVoters) == nil {
			lostNames = append(lostNames, name)
		}
	}
	return lostNames, isReadable
}

// markLostBuffer marks the buffer of the seed id if a discard is pending and any of its vectors is lost. It returns their names.
func (s *stepper) markLostBuffer(ctx context.Context, id uint64) []string {
	if !s.isDiscardAllowed || !s.canMarkBuffer || s.state.Groups[id] == nil {
		return nil
	}
	lostNames, _ := s.findLostSums(ctx, id)
	s.isBufferLost[id] = s.isBufferLost[id] || len(lostNames) > 0
	return lostNames
}

// hasMarkedBuffer reports whether a group's buffer is marked as lost after the epoch's steps.
func (e *editor) hasMarkedBuffer() bool {
	return slices.ContainsFunc(e.state.Pool.ListGroups(), isBufferMarkedLost)
}

// addRemovalEvents adds an event for each buffer that the epoch's steps have removed. It precedes the edits, which also remove updates.
func (e *editor) addRemovalEvents() {
	for _, record := range e.publish.Seeds {
		previous := e.sealed.state.Pool.GetSeed(record.Id)
		if count := record.RemovedUpdateCount - previous.GetState().Aggregator.CountUpdates().Removed; isBufferMarkedLost(previous) && count > 0 {
			e.addEvents(engine.Event{Type: api.EventDiscard, ByOperator: true, Group: record.Id, Evidence: fmt.Appendf(nil, `{"removed_update_count":%d}`, count)})
		}
	}
}
