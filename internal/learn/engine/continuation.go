package engine

import (
	"context"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// A group that has lost its clients to its continuation is not retired. The two swap their IDs, and the empty one is then folded as usual.
//
// Invariant: the clients keep their centroid, models and learner, and their models become further entries of the group's ID.
// So its entries and checkpoints remain one history, which a rollback and a publisher treat like any other.

// findContinuation returns the group that continues the one which the reviewer's intent retires, or nil.
// A pause or a pin of either holds for one ID and one model, so it leaves an ordinary retirement.
func (s *State) findContinuation(intent grouping.Intent) *grouping.Seed {
	if intent.Type != api.EventRetire || s.Groups[intent.Group] == nil || s.Groups[intent.Group].Check.Paused {
		return nil
	}
	continuation := s.Pool.FindContinuation(s.Pool.GetSeed(intent.Group), intent.HasDepartedClients)
	if continuation == nil || continuation.Pinned {
		return nil
	}
	// The head of a third group would become a release of this one.
	group := s.Groups[continuation.ID]
	if publisher := group.Head.ID.Group; group.Check.Paused || publisher != continuation.ID && publisher != intent.Group {
		return nil
	}
	return continuation
}

// continueGroup merges the group continuationID into the one that retirement names.
func (e *Editor) continueGroup(ctx context.Context, retirement grouping.Intent, continuationID uint64) ([]Event, error) {
	id, draft := retirement.Group, NewEditor(&e.state)
	former, group := e.state.Groups[id].clone(), e.state.Groups[continuationID].clone()
	draft.replacePool(e.state.Pool.SwapIDs(id, continuationID))
	draft.state.Groups[id], draft.state.Groups[continuationID] = group, former
	// The next public model must differ from the continuation's last one by enough further clients.
	group.closeTrial()
	group.Check.Contributors.DropUpdates()
	checkpoints := draft.joinCheckpoints(id, continuationID)
	publisher, model := draft.newPublisher(id), group.Head.Model
	if group.Head.ID.Group == id {
		model = former.Head.Model // A child without a release follows its parent.
	}
	if err := publisher.publishModel(ctx, group, model, 0); err != nil {
		return nil, fmt.Errorf("continue group %d: %w", id, err)
	}
	retirement.Group, retirement.Successor = continuationID, id
	if _, err := draft.applyIntent(ctx, retirement); err != nil {
		return nil, err
	}
	group = draft.state.Groups[id]
	group.CreatedVersion, group.Checkpoints = former.CreatedVersion, checkpoints
	group.addFoldedChildren(newFoldedChild(continuationID, publisher.id))
	e.state = draft.state
	evidence := []byte(`{"reason":"it had taken over the clients of that group"}`)
	return []Event{{Type: api.EventMerge, Group: continuationID, Successor: id, Evidence: evidence}}, nil
}

// joinCheckpoints follows the swap. It returns the checkpoints of the group id, preceded by the earlier ones that it had before.
// The entries of continuationID in them become entries of id, in the same order.
func (e *Editor) joinCheckpoints(id, continuationID uint64) []*Checkpoint {
	later := e.state.Groups[id].Checkpoints
	joined := &Group{Checkpoints: slices.DeleteFunc(slices.Clone(e.state.Groups[continuationID].Checkpoints), func(earlier *Checkpoint) bool {
		return len(later) > 0 && earlier.Version >= later[0].Version
	})}
	for _, former := range later {
		checkpoint := new(*former)
		if checkpoint.Entry.ID.Group == continuationID {
			checkpoint.Entry = new(*former.Entry)
			checkpoint.Entry.ID = e.newPublisher(id).id
		}
		if fold := former.Fold; fold != nil && fold.Successor != nil {
			checkpoint.Fold = &Fold{Seed: fold.Seed, Entry: fold.Entry, Successor: new(*fold.Successor)}
			checkpoint.Fold.Successor.ID = id
		}
		joined.addCheckpoint(checkpoint)
	}
	return joined.Checkpoints
}
