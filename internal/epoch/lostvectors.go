package epoch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

// A discard checks every vector of every group. It needs only a majority of the voters, and an absent one may hold the last copy.
// So without that voter it replaces only the auxiliary vectors, and marks a group that has other lost ones.
// The first epoch that reaches every voter checks a marked group again, and replaces what is still lost.

// findLoss returns the lost vectors of the seed id, or nil, and whether its next record is marked.
func (s *stepper) findLoss(ctx context.Context, id uint64) (_ *epochpb.Loss, isMarked bool) {
	wasMarked, areAllVotersReachable := s.state.Pool.GetSeed(id).HasLostVectors(), len(subtractNodes(s.voters, s.reachableVoters)) == 0
	if s.state.Groups[id] == nil || !s.isDiscardAllowed && (!wasMarked || !areAllVotersReachable) {
		return nil, wasMarked
	}
	var lostNames []string
	for name, vector := range s.state.Groups[id].ListStoredVectors() {
		if _, err := vector.ReadValues(ctx); errors.Is(err, blob.ErrNotFound) && s.confirmBlobLoss(ctx, err, s.reachableVoters) == nil {
			lostNames = append(lostNames, name)
		} else if err != nil {
			isMarked = wasMarked
		}
	}
	if slices.Sort(lostNames); len(lostNames) == 0 {
		return nil, isMarked
	}
	loss := &epochpb.Loss{Group: id, ReplacedNames: lostNames}
	if !areAllVotersReachable {
		loss.ReplacedNames = engine.SelectAuxiliaryNames(lostNames)
		loss.KeptNames = slices.DeleteFunc(lostNames, func(name string) bool { return slices.Contains(loss.ReplacedNames, name) })
	}
	return loss, isMarked || len(loss.KeptNames) > 0
}

// addLossEvents adds the events for the vectors that the epoch's steps have replaced. It precedes the edits, which also remove updates.
func (e *editor) addLossEvents() error {
	for _, record := range e.publish.Seeds {
		index := slices.IndexFunc(e.losses, func(loss *epochpb.Loss) bool { return loss.Group == record.Id })
		if index < 0 {
			continue
		}
		addEvent := func(evidence []byte) {
			e.addEvents(engine.Event{Type: api.EventDiscard, ByOperator: true, Group: record.Id, Evidence: evidence})
		}
		if count := record.RemovedUpdateCount - e.sealed.state.Pool.GetSeed(record.Id).GetState().Aggregator.CountUpdates().Removed; count > 0 {
			addEvent(fmt.Appendf(nil, `{"removed_update_count":%d}`, count))
		}
		if names := slices.DeleteFunc(slices.Clone(e.losses[index].ReplacedNames), aggregator.IsUpdateSum); len(names) > 0 {
			evidence, err := json.Marshal(map[string][]string{"lost_vectors": names})
			if err != nil {
				return err
			}
			addEvent(evidence)
		}
	}
	return nil
}
