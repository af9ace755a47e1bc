package engine

import (
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// stepGain gives the reviewer the group's measured gain over its runner-up, which is the group that it would be merged into.
func (e *Epoch) stepGain(seed *grouping.Seed, group *Group, population check.Population) {
	state, runnerUp := seed.GetState(), uint64(0)
	// A paused group's head says nothing about what the group can gain.
	isMeasurable := e.previous.isChecked(group) && !group.Check.Paused
	if len(state.Boundaries) > 0 && isMeasurable {
		neighbor := e.previous.Groups[state.Boundaries[0].Neighbor]
		if isMeasurable = neighbor == nil || !neighbor.Check.Paused; neighbor != nil && isMeasurable {
			runnerUp = state.Boundaries[0].Neighbor
		}
	}
	group.Check.MeasureAgainst(runnerUp, state.Revision, e.taskTime)
	if gain := group.Check.TakeMeasurement(population, e.taskTime); gain != nil {
		state.NeighborComparison = &grouping.NeighborComparison{
			Neighbor: gain.RunnerUp, ClientCount: uint32(gain.ClientCount), MeanGain: gain.Mean, StandardError: gain.StandardError,
			StartedAt: gain.StartedAt,
		}
	} else if state.NeighborComparison == nil && isMeasurable && (runnerUp != 0 || !group.Head.ID.IsInitial()) {
		// Without one the reviewer takes the clients for ones that report no losses, and merges without a measurement.
		state.NeighborComparison = &grouping.NeighborComparison{StartedAt: e.taskTime}
	}
}
