package engine

import (
	"context"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// A substitute's releases are checked by its own group only. So a group whose reporters get one keeps it in the version
// that they have accepted, and they evaluate each later version before any of its clients gets it.

// isPinValid reports whether pin, of the group id, is of a live group or one whose model another group retains, and no rollback has withdrawn it.
func (s *State) isPinValid(id uint64, pin *check.Pin) bool {
	if pin == nil || pin.Version == 0 || pin.IsExpired() || s.Pool.IsModelDiscarded(pin.Group, pin.Version) {
		return false
	}
	if s.Groups[pin.Group] != nil {
		return true
	}
	// The holder has the clients of pin.Group, which can have received a later version than the pinned one.
	holder := s.findHolder(pin.Group)
	return holder != 0 && holder != id
}

// hasReleasedSince reports whether the live group id has released a model after version.
func (s *State) hasReleasedSince(id, version uint64) bool {
	return s.Groups[id] != nil && s.Groups[id].ReleasedVersion > version
}

// stepPin follows the epoch's reports. It stores the model of a new pin, and begins or ends the evaluation of a later one.
func (e *Epoch) stepPin(id uint64, group *Group) {
	s, pin := e.previous, group.Check.Pin
	if pin != nil && pin.Version == 0 && s.Groups[pin.Group] != nil {
		pin.Version, group.Vectors[pinnedModel] = s.Version, s.Groups[pin.Group].Vectors[ServedModel]
	}
	if !s.isPinValid(id, pin) {
		group.Check.Pin = nil
		delete(group.Vectors, pinnedModel)
		delete(group.Vectors, pendingModel)
		return
	}
	if pin.PendingVersion != 0 {
		isDecided, isAccepted := group.Check.DecidePin(e.taskTime)
		if !isDecided || len(pin.Votes) == 0 && !s.hasReleasedSince(pin.Group, pin.PendingVersion) {
			return
		}
		if isAccepted {
			pin.Version, group.Vectors[pinnedModel] = pin.PendingVersion, group.Vectors[pendingModel]
		}
	}
	pin.PendingVersion, pin.Votes = 0, nil
	if delete(group.Vectors, pendingModel); s.hasReleasedSince(pin.Group, pin.Version) {
		pin.PendingVersion, pin.PendingSince, group.Vectors[pendingModel] = s.Version, e.taskTime, s.Groups[pin.Group].Vectors[ServedModel]
	}
}

// adoptSubstitute precedes a group's first release. If most of its updates were trained from another model than its own, it makes
// the one that its clients get the candidate, since a step from the group's own would be far worse. It reports whether it did.
func (e *Epoch) adoptSubstitute(ctx context.Context, seed *grouping.Seed, group *Group) (bool, error) {
	if e.previous.Privacy != nil || group.Check.CandidateVersion != 0 || group.ReleasedVersion != 0 {
		return false, nil
	}
	for _, index := range e.batchIndexes[seed.ID] {
		if e.updates[index].BaseGroup == seed.ID {
			group.Check.RoutedUpdateExcess--
		} else {
			group.Check.RoutedUpdateExcess++
		}
	}
	if !e.isReleasePlanned[seed.ID] || group.Check.RoutedUpdateExcess <= 0 || seed.GetState().CentroidMass == 0 {
		return false, nil
	}
	router, err := e.loadRouter(ctx)
	if err != nil {
		return false, err
	}
	deployment := router.SelectModel(seed.ID, seed.GetCentroid())
	if deployment.Base.Group == seed.ID {
		return false, nil
	}
	// No snapshot is kept, so every base but the initial model counts as this one.
	group.Vectors[CandidateModel], group.Check.CandidateVersion = deployment.GetModel(), e.version
	return true, nil
}

// loadRouter returns the router of the previous version. The steps of one epoch share it.
func (e *Epoch) loadRouter(ctx context.Context) (*Router, error) {
	if router := e.router.Load(); router != nil {
		return router, nil
	}
	router, err := e.previous.NewRouter(ctx)
	e.router.Store(router)
	return router, err
}
