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
// Invariant: the clients keep their centroid, models and learner, and for the group's ID this is one further release.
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
	id, version, draft := retirement.Group, e.state.Version, NewEditor(&e.state)
	former, group := e.state.Groups[id].clone(), e.state.Groups[continuationID].clone()
	draft.replacePool(e.state.Pool.SwapIDs(id, continuationID))
	draft.state.Groups[id], draft.state.Groups[continuationID] = group, former
	// The next public model must differ from the continuation's last one by enough further clients.
	group.closeTrial()
	group.Check.Contributors.DropUpdates()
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
	if former.ReleasedVersion < version {
		former.addPeriodicCheckpoint(former.newCheckpoint(version-1, e.state.TaskTime, nil))
	}
	group = draft.state.Groups[id]
	group.CreatedVersion, group.Checkpoints = former.CreatedVersion, slices.Clone(former.Checkpoints)
	group.addFoldedChildren(newFoldedChild(continuationID, publisher.id))
	e.state = draft.state
	evidence := []byte(`{"reason":"it had taken over the clients of that group"}`)
	return []Event{{Type: api.EventMerge, Group: continuationID, Successor: id, Evidence: evidence}}, nil
}
