package engine

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// A substitute's releases are checked by its own group only. So a group whose reporters get one keeps it in the version
// that they have accepted, and they evaluate each later version before any of its clients gets it.

func formatPinNames(substitute uint64) (pinnedName, pendingName string) {
	suffix := strconv.FormatUint(substitute, 10)
	return pinnedModelPrefix + suffix, pendingModelPrefix + suffix
}

// isPinValid reports whether pin, of the group id, is of a live group or one whose model another group retains, and no rollback has withdrawn it.
func (s *State) isPinValid(id uint64, pin *check.Pin) bool {
	if pin.Version == 0 || pin.IsExpired() && !s.Groups[id].Check.Paused || s.Pool.IsModelDiscarded(pin.Group, pin.Version) {
		return false
	}
	if s.Groups[pin.Group] != nil {
		return !s.hasReleasedSince(pin.Group, pin.Version) || !pin.IsOutdated(s.GetBase(pin.Group).Mass, s.TaskTime-s.Groups[id].Check.GetReportedAt())
	}
	// The holder has the clients of pin.Group, which can have received a later version than the pinned one.
	holder := s.findHolder(pin.Group)
	return holder != 0 && holder != id
}

// getPinMass returns check.Pin.Mass for the served model of the live group id. It includes the mass of the
// candidates that trials have held, since a converged model is not outdated by those.
func (s *State) getPinMass(id uint64) float64 {
	if s.Groups[id].Check.Paused {
		return s.GetBase(id).Mass
	}
	return s.Pool.GetSeed(id).GetReleasedMass()
}

// hasReleasedSince reports whether the live group id has released a model after version.
func (s *State) hasReleasedSince(id, version uint64) bool {
	return s.Groups[id] != nil && s.Groups[id].ReleasedVersion > version
}

// stepPins follows the epoch's reports. It replaces the group's pins and their vectors.
func (e *Epoch) stepPins(id uint64, group *Group) {
	s, state := e.previous, group.Check
	// Any other group without reports soon serves its own model to all its clients.
	if state.Paused {
		for _, index := range e.batchIndexes[id] {
			if base := e.updates[index].BaseGroup; base != id && s.Groups[base] != nil && s.Groups[base].Vectors[servedCoverage] != nil {
				state.AddPin(base)
			}
		}
	}
	maps.DeleteFunc(group.Vectors, func(name string, _ Vector) bool { return isPinVector(name) })
	state.Pins = slices.DeleteFunc(state.Pins, func(pin *check.Pin) bool { return !e.stepPin(id, group, pin) })
}

// stepPin reports whether pin remains. If so, it stores its models, and begins or ends the evaluation of a later one.
func (e *Epoch) stepPin(id uint64, group *Group, pin *check.Pin) bool {
	s := e.previous
	pinnedName, pendingName := formatPinNames(pin.Group)
	pinned, pending := s.Groups[id].Vectors[pinnedName], s.Groups[id].Vectors[pendingName]
	if pin.Version == 0 && s.Groups[pin.Group] != nil {
		pin.Version, pin.Mass, pinned = s.Version, s.getPinMass(pin.Group), s.Groups[pin.Group].Vectors[ServedModel]
	}
	if !s.isPinValid(id, pin) {
		return false
	}
	if pin.PendingVersion != 0 {
		isDecided, isAccepted := group.Check.DecidePin(pin, e.taskTime)
		if isAccepted {
			pin.Version, pin.Mass, pinned = pin.PendingVersion, pin.PendingMass, pending
		}
		if isDecided && len(pin.Votes) > 0 {
			pin.PendingVersion, pin.Votes, pin.PendingRejected = 0, nil, !isAccepted
		} else if isDecided && s.hasReleasedSince(pin.Group, pin.PendingVersion) {
			pin.PendingVersion = 0
		}
	}
	if pin.PendingVersion == 0 && s.hasReleasedSince(pin.Group, pin.Version) {
		pin.PendingVersion, pin.PendingSince, pin.PendingMass = s.Version, e.taskTime, s.getPinMass(pin.Group)
		pending = s.Groups[pin.Group].Vectors[ServedModel]
	}
	if group.Vectors[pinnedName] = pinned; pin.PendingVersion != 0 {
		group.Vectors[pendingName] = pending
	}
	return true
}

// foldPins gives successor, the result of change, the later of both groups' pins of a substitute, unless its last vote was a rejection.
// s is the state before the fold.
func (s *State) foldPins(successor *Group, change grouping.Change) {
	folded := s.Groups[change.Group]
	for _, pin := range successor.Check.Pins {
		foldedPin := folded.Check.FindPin(pin.Group)
		areBothValid := foldedPin != nil && s.isPinValid(change.Group, foldedPin) && s.isPinValid(change.Successor, pin)
		if pin.PendingRejected || !areBothValid || foldedPin.Version <= pin.Version {
			continue
		}
		pinnedName, pendingName := formatPinNames(pin.Group)
		delete(successor.Vectors, pendingName)
		successor.Vectors[pinnedName] = folded.Vectors[pinnedName]
		pin.Version, pin.Mass, pin.PendingVersion, pin.Votes = foldedPin.Version, foldedPin.Mass, 0, nil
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
