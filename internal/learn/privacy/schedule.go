package privacy

// MaxGap is the most windows whose budget one update uses. By default it is a day, so a client that reports nightly wastes none.
const MaxGap = 4

// Schedule divides task time into windows, which are numbered from 1. It uses integers only, because the ledger calls it.
type Schedule struct {
	DurationMilliseconds uint64
	// OffsetMilliseconds is the total time between the task's backups and their restores, which task time does not count.
	OffsetMilliseconds uint64
	// RestoredWindow is the window of the last restore, or 0. The original task may have accepted any client's update up to it.
	RestoredWindow uint64
}

// GetWindow returns the window of a task time.
func (s Schedule) GetWindow(taskTimeMilliseconds uint64) uint64 {
	return (taskTimeMilliseconds+s.OffsetMilliseconds)/s.DurationMilliseconds + 1
}

// CountRemainingMilliseconds returns the time until the next window.
func (s Schedule) CountRemainingMilliseconds(taskTimeMilliseconds uint64) uint64 {
	return s.DurationMilliseconds - (taskTimeMilliseconds+s.OffsetMilliseconds)%s.DurationMilliseconds
}

// ComputeGap returns the gap of an update in window, or 0 if it must be refused. lastWindow is that of the client's last update, or 0.
func (s Schedule) ComputeGap(window, lastWindow uint64) uint64 {
	return min(window-min(max(lastWindow, s.RestoredWindow), window), MaxGap)
}

// SkipTime returns the schedule of a task that is restored elapsedMilliseconds after its backup at a task time.
func (s Schedule) SkipTime(taskTimeMilliseconds, elapsedMilliseconds uint64) Schedule {
	s.OffsetMilliseconds += elapsedMilliseconds
	s.RestoredWindow = s.GetWindow(taskTimeMilliseconds)
	return s
}
