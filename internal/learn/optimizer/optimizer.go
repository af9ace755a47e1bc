// Package optimizer turns the deltas of one group's clients into its next served model.
//
// Every update is an estimate of the group's best model:
//
//	target = base + step size * preconditioner * delta
//
// where base is the model that the client trained from. A release moves the served model toward the mean target
// of the buffered updates, by a gain below 1. Any number of updates from one base therefore average to one step,
// and no delay can make them add up. The preconditioner divides each row of a tensor by the second moment of
// its deltas, which is proportional to the curvature of a log loss. The step size and the gain adapt to whether
// new deltas continue or reverse the model's recent movement.
//
// State.Release runs once, on the node that has the aggregator.Aggregate. docs/training.md has the formulas.
package optimizer

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/learn/optimizer/state.proto

import (
	"slices"
)

// Settings are described in grouping.Config.
type Settings struct {
	InitialStepSize, MinDamping float64
}

// initialDamping lets the first release of a group, from about as many clients, go half of the way.
const initialDamping = 5

// NewState returns the state of a group that has had no update.
func NewState() *State { return &State{Damping: initialDamping} }

// NewChild returns the state of a group that is split off, and shares the served model, its snapshots and the moments.
func (s *State) NewChild() *State {
	child := NewState()
	child.Snapshots, child.MomentMass = slices.Clone(s.Snapshots), min(s.MomentMass, initialDamping)
	return child
}

// Restart returns the state of the group after a rollback. Only the masses remain, since tickets refer to the released one.
func (s *State) Restart() *State {
	restarted := NewState()
	restarted.ReleasedMass, restarted.InheritedMass = s.GetReleasedMass(), s.GetInheritedMass()
	return restarted
}

// GetFreshDivisor returns the divisor of the weight of an update that was trained from the served model.
// The last release's mass stands in for the buffer's, which is known only at its release.
func (s *State) GetFreshDivisor(settings Settings) float64 {
	return max(s.Damping, settings.MinDamping) + s.LastReleaseMass
}
