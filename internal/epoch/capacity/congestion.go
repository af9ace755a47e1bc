package capacity

import (
	"math"
	"sync"
	"time"
)

const (
	// The limit falls by congestedDecay a second, and otherwise rises by recoveryGrowth. Their ratio is about the share
	// of the time for which a node stays congested. The growth is slow because a phone uploads long after its invitation.
	congestedDecay, recoveryGrowth = 0.03, 0.003
	// While it falls, the limit is within these multiples of the accepted rate. The upper one takes 7 s to reach that rate,
	// so a short stall defers nobody. The lower one holds while the phones that were invited earlier keep the node congested.
	minCongestedMultiple, maxCongestedMultiple = 0.75, 1.25
	acceptedTimeConstant                       = 10 * time.Second
	// maxSampleDuration is the longest time that one observation of congestion stands for.
	maxSampleDuration = time.Second
)

// CongestionLimit finds the cluster's rate of invitations that its links and processors carry. No setting states their capacity,
// so it probes for it: it falls while this node is congested, and rises otherwise. See journal/congestion-limit.md.
// The zero value is unlimited, and is safe for concurrent use.
type CongestionLimit struct {
	mutex sync.Mutex
	// interval is the inverse of the limit, in seconds.
	interval      float64
	acceptedRate  float64
	acceptedCount uint64
	sampleTime    time.Time
}

// AddSample returns the limit in invitations a second, which may be infinite. acceptedCount is the ledger's count of accepted updates.
func (c *CongestionLimit) AddSample(now time.Time, acceptedCount uint64, isCongested bool) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sampleTime.IsZero() {
		c.sampleTime, c.acceptedCount = now, acceptedCount
	}
	elapsed := now.Sub(c.sampleTime)
	if elapsed <= 0 {
		return 1 / c.interval
	}
	// The count falls when a replica reloads its state.
	rate := float64(max(acceptedCount, c.acceptedCount)-c.acceptedCount) / elapsed.Seconds()
	c.acceptedRate += (rate - c.acceptedRate) * -math.Expm1(-elapsed.Seconds()/acceptedTimeConstant.Seconds())
	c.sampleTime, c.acceptedCount = now, max(acceptedCount, c.acceptedCount)

	var congested time.Duration
	if isCongested {
		congested = min(elapsed, maxSampleDuration)
	}
	c.interval *= math.Exp(congestedDecay*congested.Seconds() - recoveryGrowth*(elapsed-congested).Seconds())
	if isCongested {
		acceptedRate := max(c.acceptedRate, minLimitedUpdateCount/targetEpochDuration.Seconds())
		c.interval = min(max(c.interval, 1/(maxCongestedMultiple*acceptedRate)), 1/(minCongestedMultiple*acceptedRate))
	}
	return 1 / c.interval
}
