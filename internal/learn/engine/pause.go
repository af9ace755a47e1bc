package engine

import "github.com/acfl/acfl/internal/learn/grouping"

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
