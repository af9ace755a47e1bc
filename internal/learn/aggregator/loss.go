package aggregator

import (
	"slices"
)

// IsBufferSum reports whether the vector with that name belongs to the buffer of any Aggregator.
func IsBufferSum(name string) bool {
	return slices.Contains(Robust{}.ListVectorNames(), name) || slices.Contains(Private{}.ListVectorNames(), name)
}

// EmptyBuffer counts the buffered updates as removed, and returns their number. The caller drops the buffer's vectors.
// An emptied closed window is still released. It has new noise, since no backup holds its sum.
func (s *State) EmptyBuffer() (removedCount uint64) {
	removedCount = s.Buffer.UpdateCount
	s.Buffer, s.OpenBackups, s.RemovedUpdateCount = &Buffer{}, nil, s.RemovedUpdateCount+removedCount
	if s.ClosedWindow != nil {
		s.ClosedWindow = &ClosedWindow{Parent: s.ClosedWindow.Parent}
	}
	return removedCount
}
