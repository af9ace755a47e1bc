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
	// A node with under idleLoad of the congested load is far from its capacity, so the limit came from a stall.
	// It then rises by idleGrowth.
	idleLoad, idleGrowth = 1.0 / 6, 0.1
	// While it falls, the limit is within these multiples of the accepted rate. The upper one takes 7 s to reach that rate,
	// so a short stall defers nobody. The lower one holds while the phones that were invited earlier keep the node congested.
	minCongestedMultiple, maxCongestedMultiple = 0.75, 1.25
	// timeConstant is that of the means of the accepted rate and of the load.
	timeConstant = 10 * time.Second
	// maxSampleDuration is the longest time that one observation of congestion stands for.
	maxSampleDuration = time.Second
)

// CongestionLimit finds the cluster's rate of invitations that its links and processors carry. No setting states their capacity,
// so it probes for it: it falls while this node is congested, and rises otherwise. See journal/congestion-limit.md.
// The zero value is unlimited, and is safe for concurrent use.
type CongestionLimit struct {
	mutex sync.Mutex
	// interval is the inverse of the limit, in seconds.
	interval               float64
	acceptedRate, meanLoad float64
	acceptedCount          uint64
	sampleTime             time.Time
}

// AddSample returns the limit in invitations a second, which may be infinite. acceptedCount is the ledger's count of accepted updates.
// load measures the requests in progress, and exceeds 1 if the node is congested.
func (c *CongestionLimit) AddSample(now time.Time, acceptedCount uint64, load float64) float64 {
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
	weight := -math.Expm1(-elapsed.Seconds() / timeConstant.Seconds())
	c.acceptedRate, c.meanLoad = c.acceptedRate+weight*(rate-c.acceptedRate), c.meanLoad+weight*(load-c.meanLoad)
	c.sampleTime, c.acceptedCount = now, max(acceptedCount, c.acceptedCount)

	switch {
	case load > 1:
		c.interval *= math.Exp(congestedDecay * min(elapsed, maxSampleDuration).Seconds())
		acceptedRate := max(c.acceptedRate, minLimitedRate)
		c.interval = min(max(c.interval, 1/(maxCongestedMultiple*acceptedRate)), 1/(minCongestedMultiple*acceptedRate))
	case c.meanLoad < idleLoad:
		c.interval *= math.Exp(-idleGrowth * elapsed.Seconds())
	default:
		c.interval *= math.Exp(-recoveryGrowth * elapsed.Seconds())
	}
	return 1 / c.interval
}
