package engine

import (
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// A client without the device rule gets the latest entry of the group that published its head.
//
// Invariant: during its own group's pause, it keeps the entry that it was offered when that began, or that a
// rollback has since restored. Every step and every edit stores that entry, so the cause of the pause does not matter.
// A child with KeepsInheritedModel does the same from its split on, since the publisher's later entries are for other clients.

// listPausedEntries returns that entry for each such group with an inherited head.
// It is the publisher's latest if none is stored yet, or if the stored one has been withdrawn or lost.
func (s *State) listPausedEntries() map[uint64]registry.ID {
	// Nodes of release 0.4.0 offer the latest entry, and a client must not return from that to an earlier one.
	if s.HasEarlierReleaseMember {
		return nil
	}
	pausedEntries := map[uint64]registry.ID{}
	for id, group := range s.Groups {
		isInherited := group.Head.ID.Group != id && !group.Head.ID.IsInitial()
		if isInherited && (group.Check.Paused || group.Check.KeepsInheritedModel) {
			pausedEntries[id] = group.Head.ID
		}
	}
	if len(pausedEntries) == 0 {
		return nil
	}
	isStored, latest := map[registry.ID]bool{}, map[uint64]registry.ID{}
	for _, group := range s.Groups {
		for _, entry := range group.ListEntries() {
			if isStored[entry.ID] = true; entry.ID.Compare(latest[entry.ID.Group]) > 0 {
				latest[entry.ID.Group] = entry.ID
			}
		}
	}
	for id, head := range pausedEntries {
		if pausedEntries[id] = s.Groups[id].getPausedEntry(); pausedEntries[id].Group != head.Group || !isStored[pausedEntries[id]] {
			pausedEntries[id] = latest[head.Group]
		}
	}
	return pausedEntries
}

func (g *Group) getPausedEntry() registry.ID {
	stored := g.Check.PausedEntry
	return registry.ID{Group: stored.GetGroup(), Version: stored.GetVersion(), Index: stored.GetIndex()}
}

// setPausedEntry stores none for the zero ID.
func (g *Group) setPausedEntry(id registry.ID) {
	if g.Check.PausedEntry = nil; !id.IsInitial() {
		g.Check.PausedEntry = &check.EntryID{Group: id.Group, Version: id.Version, Index: id.Index}
	}
}

func (e *Editor) storePausedEntries() {
	pausedEntries := e.state.listPausedEntries()
	for id, group := range e.state.Groups {
		if group.getPausedEntry() != pausedEntries[id] {
			e.state.Groups[id] = group.clone()
			e.state.Groups[id].setPausedEntry(pausedEntries[id])
		}
	}
}

// losesTrainedModel reports whether a client that moves between two live groups exchanges an unchecked head, which it is
// not offered unless it decides, for one that holds less training and that a pause keeps from improving.
func (s *State) losesTrainedModel(sourceID, targetID uint64) bool {
	source, target := s.Groups[sourceID], s.Groups[targetID]
	hasUncheckedModel := source.ReleasedVersion > 0 && !source.Head.IsChecked
	// Inherited training can be that of another community, so it does not make up for a lack of the target's own.
	isLessTrained := s.GetBase(targetID).Mass < s.GetBase(sourceID).Mass || s.getTrainedMass(targetID) < s.getTrainedMass(sourceID)
	return hasUncheckedModel && target.Check.Paused && (target.ReleasedVersion == 0 || isLessTrained)
}

// getTrainedMass returns the mass of the served model of the live group id, or that of the model from its split if that is larger.
func (s *State) getTrainedMass(id uint64) float64 {
	return max(s.GetBase(id).Mass, s.Pool.GetSeed(id).GetState().Optimizer.InheritedMass)
}

// mustStayAnchored reports whether the refit of an anchored group must wait for an approval or a resumption. The group would
// win the new clients of its community from the nearest competing one, while its served model lacks most of its own training.
func (s *State) mustStayAnchored(refit grouping.Intent) bool {
	seed := s.Pool.GetSeed(refit.Group)
	if seed == nil || !s.GetBase(seed.ID).IsInitial && 2*s.GetBase(seed.ID).Mass >= seed.GetReleasedMass() {
		return false
	}
	centroid := seed.GetCentroid()
	if refit.Estimate != nil {
		centroid = refit.Estimate.Centroid
	}
	nearest := s.Pool.FindNearestGroup(centroid, func(other *grouping.Seed) bool { return !s.Pool.IsAnchored(other) })
	return nearest != nil && s.losesTrainedModel(nearest.ID, seed.ID)
}
