package engine

import (
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// warmStartGroup lets a group that has not learned anything itself serve the checked model of the nearest trained group.
//
// The centroid of a young seed is uncertain, so the seed can win all clients of a trained group at once, for example after
// a merge. They would return to the initial model. A signature is a gradient of the initial model, which therefore
// suits the origin, and stays if no trained group is nearer than that.
func (e *Epoch) warmStartGroup(seed *grouping.Seed, group *Group) {
	state := group.Check
	// Unlike the released mass, the count includes the groups that were merged into this one.
	isUntrained := group.CreatedVersion == 0 && seed.GetState().Aggregator.GetReleasedUpdateCount() == 0 && state.Lag == nil && state.LastResult == nil
	if !isUntrained || state.Paused || seed.GetState().CentroidMass == 0 {
		return
	}
	centroid := seed.GetCentroid()
	nearest := e.previous.Pool.FindNearestGroup(centroid, func(other *grouping.Seed) bool {
		source := e.previous.Groups[other.ID]
		return source.ReleasedVersion > 0 && source.Check.LastResult != nil && e.previous.isChecked(source)
	})
	if nearest == nil || float64(tensor.SquaredDistance(centroid, nearest.GetCentroid()))-nearest.GetState().CentroidNoise >= float64(tensor.Dot(centroid, centroid)) {
		return
	}
	if source := e.previous.Groups[nearest.ID]; source.ReleasedVersion >= group.ReleasedVersion {
		delete(group.Vectors, statisticsSum)
		group.serveModel(source.Vectors[ServedModel], e.version, e.taskTime)
		group.Vectors[CandidateModel], state.CandidateVersion = source.Vectors[ServedModel], e.version
	}
}
