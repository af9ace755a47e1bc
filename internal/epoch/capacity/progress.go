package capacity

import (
	"time"

	"github.com/acfl/acfl/internal/epoch/capacity/capacitypb"
)

// An epoch of a large task can take longer than any fixed timeout. So the nodes count the units of work that they complete,
// and an epoch is stalled only if no count has grown for StallTimeout. A repeated unit is not counted,
// so attempts that keep failing are no progress. Only its publication ends the stall of an epoch.

// voterProgress is the highest progress that a voter has reported, and the time at which this node learned of it.
type voterProgress struct {
	*capacitypb.Progress
	observedTime time.Time
}

// RecordProgress sets the number of distinct units of work that this node has completed in epoch. The reports pass it on.
func (m *Monitor) RecordProgress(epoch uint64, unitCount int) {
	m.ownProgress.Store(&capacitypb.Progress{Epoch: epoch, UnitCount: uint64(unitCount)})
}

// observeProgress requires mutex. reported may be nil.
func (m *Monitor) observeProgress(voter uint64, reported *capacitypb.Progress) {
	known, epoch := m.progress[voter], reported.GetEpoch()
	if epoch > m.limiter.version && (epoch != known.GetEpoch() || reported.UnitCount > known.GetUnitCount()) {
		m.progress[voter] = voterProgress{reported, time.Now()}
		if !m.limiter.isStalled(time.Now()) {
			m.limiter.progressTime = time.Now()
		}
	}
}

// GetProgressTime returns when this node last learned of a unit of work that voter has completed, or the zero time.
func (m *Monitor) GetProgressTime(voter uint64) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progress[voter].observedTime
}

// GetTimeSinceProgress returns the time since this node saw the task for the first time, an epoch sealed or published,
// or a unit of its work completed.
func (m *Monitor) GetTimeSinceProgress() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.limiter.progressTime)
}
