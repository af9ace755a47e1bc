package capacity

import (
	"math"
	"sync"
	"time"
)

const (
	// congestionTimeConstant is about a phone's time from its invitation to its upload. A much shorter one makes the limit oscillate.
	congestionTimeConstant = time.Minute
	// maxSampleDuration is the longest time that one sample of the load stands for.
	maxSampleDuration = time.Second
)

// CongestionLimit estimates the cluster's rate of updates at which this node's mean load of requests in progress has a given target.
// By Little's law that is the accepted rate times the target over the mean load. Saturated links or processors prolong
// the requests, and so lower it. See journal/congestion-limit.md. The zero value is unlimited, and is safe for concurrent use.
type CongestionLimit struct {
	mutex                  sync.Mutex
	meanLoad, acceptedRate float64
	acceptedCount          uint64
	sampleTime             time.Time
}

// AddSample returns the limit in updates a second, which may be infinite. acceptedCount is the ledger's count of accepted updates,
// and relativeLoad is the present load over its target.
func (c *CongestionLimit) AddSample(now time.Time, acceptedCount uint64, relativeLoad float64) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sampleTime.IsZero() {
		c.sampleTime, c.acceptedCount = now, acceptedCount
	}
	if elapsed := now.Sub(c.sampleTime).Seconds(); elapsed > 0 {
		// The count falls when a replica reloads its state.
		acceptedCount = max(acceptedCount, c.acceptedCount)
		weight := -math.Expm1(-elapsed / congestionTimeConstant.Seconds())
		c.acceptedRate += weight * (float64(acceptedCount-c.acceptedCount)/elapsed - c.acceptedRate)
		c.meanLoad += weight * (relativeLoad*min(1, maxSampleDuration.Seconds()/elapsed) - c.meanLoad)
		c.sampleTime, c.acceptedCount = now, acceptedCount
	}
	// The constant keeps a node that has only had check-ins from deferring the first uploads.
	return (c.acceptedRate + minLimitedUpdateCount/targetEpochDuration.Seconds()) / c.meanLoad
}
