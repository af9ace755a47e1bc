package consensus

import (
	"fmt"
	"sync/atomic"
)

// Lag is counted in heartbeat intervals of the loop's ticker, so a pause of the process is not lag.
const (
	maxLagIntervals = 10
	// lagHoldIntervals keeps a disk that is near the limit from alternating between the two states.
	lagHoldIntervals = 2 * maxLagIntervals
)

// lagMeter detects that committed entries wait too long to be applied here. Every committed
// entry is durable on a majority, so the wait that all nodes share is not lag.
type lagMeter struct {
	*core
	// leaderCommit is the commit index of the latest MsgApp, or the applied index of a later heartbeat's sender.
	// Raft's own never exceeds the local log.
	leaderCommit uint64
	// commitHistory has the commit index of each recent interval, the oldest first.
	commitHistory [maxLagIntervals]uint64
	holdCount     int
	// hasSnapshotChunk is set, from any goroutine, if a part of a snapshot arrived in this interval.
	hasSnapshotChunk atomic.Bool
}

func (m *lagMeter) isLagging() bool { return m.holdCount > 0 }

// measureLag runs once in each heartbeat interval. A learner is exempt, since it has caught up by its promotion.
func (m *lagMeter) measureLag() {
	isBehind := m.hasSnapshotChunk.Swap(false) || m.applied.Position.GetIndex() < m.commitHistory[0]
	if m.isPromoted.Load() && isBehind {
		m.holdCount = lagHoldIntervals
		m.alarms.setAlarm(lagAlarm, fmt.Sprintf("over %v behind the cluster: this node is catching up, or its disk is slow",
			maxLagIntervals*m.heartbeatInterval))
	} else if m.holdCount = max(m.holdCount-1, 0); !m.isLagging() {
		m.alarms.setAlarm(lagAlarm, "")
	}
	copy(m.commitHistory[:], m.commitHistory[1:])
	m.commitHistory[maxLagIntervals-1] = max(m.leaderCommit, m.raft.BasicStatus().GetCommit())
}
