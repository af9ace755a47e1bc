package engine

import (
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// listAlternatives returns the models of the group's open comparison, in the order of check.Alternative.
func (s *State) listAlternatives(group *Group) []Vector {
	if group.Check.Comparison.GetNeighbor() == 0 {
		return []Vector{s.InitialModel}
	}
	return []Vector{s.InitialModel, group.Vectors[neighborModel]}
}

// finishComparison gives the reviewer the result of a comparison that has ended, and serves an alternative that has won.
// Trials cannot show that a split or a reassignment has left the group's clients with a model that was trained for others.
func (e *Epoch) finishComparison(seed *grouping.Seed, group *Group, population check.Population) {
	result := group.Check.DecideComparison(population, e.taskTime)
	if result == nil {
		return
	}
	// A gain over the neighbor is outdated once the group returns to the initial model.
	if result.Neighbor != 0 && (result.Winner == nil || *result.Winner == check.NeighborModel) {
		gain := result.Estimates[check.NeighborModel]
		seed.GetState().NeighborComparison = &grouping.NeighborComparison{
			Neighbor: result.Neighbor, ClientCount: uint32(gain.ClientCount), MeanGain: gain.Mean, StandardError: gain.StandardError, StartedAt: result.StartedAt,
		}
	}
	if result.Winner != nil {
		group.closeTrial()
		group.beginLag(e.version, seed.GetReleasedMass())
		group.passModel(e.previous.listAlternatives(group)[*result.Winner], e.version, e.taskTime)
	}
	delete(group.Vectors, neighborModel)
}

// openComparison begins a comparison if one is due. The neighbor is the group that the reviewer would merge this one into.
func (e *Epoch) openComparison(seed *grouping.Seed, group *Group) {
	state, neighbor := seed.GetState(), uint64(0)
	if len(state.Boundaries) > 0 && e.previous.Groups[state.Boundaries[0].Neighbor] != nil {
		neighbor = state.Boundaries[0].Neighbor
	}
	// A paused group's model says nothing about what the group can gain.
	if group.Check.Paused || neighbor != 0 && e.previous.Groups[neighbor].Check.Paused {
		group.closeComparison()
		return
	}
	servesInitialModel := group.ReleasedVersion == 0
	if neighbor == 0 && servesInitialModel || !group.Check.IsComparisonDue(neighbor, state.Revision, e.taskTime-state.CreatedAt, e.taskTime) {
		return
	}
	group.Check.Comparison = &check.Comparison{Version: e.version, Neighbor: neighbor, Revision: state.Revision, StartedAt: e.taskTime}
	if state.NeighborComparison == nil {
		// Without one the reviewer takes the clients for ones that report no losses, and merges without a measurement.
		state.NeighborComparison = &grouping.NeighborComparison{StartedAt: e.taskTime}
	}
	if delete(group.Vectors, neighborModel); neighbor != 0 {
		group.Vectors[neighborModel] = e.previous.Groups[neighbor].Vectors[ServedModel]
	}
}

func (g *Group) closeComparison() {
	g.Check.Comparison = nil
	delete(g.Vectors, neighborModel)
}
