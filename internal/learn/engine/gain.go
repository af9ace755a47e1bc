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
	// The last measurement keeps its bounds until another begins, since it can only prevent a merge without them.
	if !group.Check.MeasureAgainst(runnerUp, state.Revision, e.taskTime) && runnerUp != 0 && state.NeighborComparison != nil {
		state.NeighborComparison.BoundedGains = nil
	}
	releasedMass := e.previous.Pool.GetSeed(seed.ID).GetReleasedMass()
	if gain := group.Check.TakeMeasurement(population, state.CreatedAt, releasedMass, e.taskTime); gain != nil {
		state.NeighborComparison = &grouping.NeighborComparison{
			Neighbor: gain.RunnerUp, ClientCount: uint32(gain.ClientCount), MeanGain: gain.Mean, StandardError: gain.StandardError,
			StartedAt: gain.StartedAt, BoundedGains: state.NeighborComparison.GetBoundedGains(),
		}
		// Release 0.4.0 would add no trial to its lag, and would keep its bound after a change of the runner-up.
		if e.previous.HasEarlierReleaseMember {
			group.Check.Gain.Pending = nil
		}
	} else if state.NeighborComparison == nil && isMeasurable && (runnerUp != 0 || !group.Head.ID.IsInitial()) {
		// Without one the reviewer takes the clients for ones that report no losses, and merges without a measurement.
		state.NeighborComparison = &grouping.NeighborComparison{StartedAt: e.taskTime}
	}
}

// boundGain gives the reviewer the measurement whose lag the result of trial has shown, if there is one.
func boundGain(seed *grouping.Seed, state *check.State, trial *check.Trial, result *check.Result) {
	if gain, comparison := state.BoundGain(trial, result), seed.GetState().NeighborComparison; gain != nil && comparison != nil {
		comparison.AddBoundedGain(&grouping.BoundedGain{
			MeanGain: gain.MeanGain, StandardError: gain.StandardError, Lag: gain.Lag, GroupAge: gain.GroupAge, ReleasedMass: gain.ReleasedMass,
		})
	}
}
