package aggregator

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// NewState returns the state of a group that has had no update.
func NewState() *State { return &State{Buffer: &Buffer{}} }

// NewChild returns the state of a group that is split off. It has the parent's clipping limit, and none of its updates.
func (s *State) NewChild() *State {
	child := proto.CloneOf(&State{Buffer: &Buffer{}, RecentUpdates: s.RecentUpdates, TypicalNorm: s.TypicalNorm, NormCeiling: s.NormCeiling})
	// Most of these clients stay with the parent, and must not count in the child's mean weight.
	for _, update := range child.RecentUpdates {
		update.Age += activeAge
	}
	return child
}

// Restart returns the state after a rollback, which removes the buffered updates and forgets the recent ones.
func (s *State) Restart() *State {
	return &State{
		Buffer: &Buffer{}, NormCeiling: s.NormCeiling,
		ReleasedUpdateCount: s.ReleasedUpdateCount, RemovedUpdateCount: s.RemovedUpdateCount + s.Buffer.UpdateCount,
	}
}

// Counts divides the applied updates of a group and its predecessors by their outcome.
type Counts struct{ Buffered, Released, Removed uint64 }

// CountUpdates returns the numbers of committed updates.
func (s *State) CountUpdates() Counts {
	return Counts{Buffered: s.GetBuffer().GetUpdateCount(), Released: s.GetReleasedUpdateCount(), Removed: s.GetRemovedUpdateCount()}
}

// EraseClient removes every reference to client. Its buffered contribution remains, and no longer counts as a contributor's.
func (s *State) EraseClient(client uint64) {
	s.RecentUpdates = slices.DeleteFunc(s.RecentUpdates, func(update *RecentUpdate) bool { return update.Client == client })
	for _, slot := range s.Buffer.Slots {
		if slot.Client == client {
			slot.Client = erasedClient
		}
	}
}
