package capacity

import (
	"math"
	"time"
)

const (
	quotaBurstDuration = time.Second
	// maxQuotaPollInterval exceeds the time for which a refused client waits.
	maxQuotaPollInterval = 10 * time.Second
)

// bucket has the level excessCount at drainTime, when the ledger had accepted acceptedCount updates.
type bucket struct {
	excessCount   float64
	acceptedCount uint64
	drainTime     time.Time
}

func countBurstUpdates(updatesPerSecond float64, burstDuration time.Duration) float64 {
	return max(1, updatesPerSecond*burstDuration.Seconds())
}

// computePressure rises from 0 to 1 while the level grows from burstCount to twice that.
func (b *bucket) computePressure(now time.Time, acceptedCount uint64, updatesPerSecond, burstCount, maxExcessCount float64) float64 {
	// The count falls when a replica reloads its state, and jumps when it catches up.
	b.excessCount += float64(acceptedCount) - float64(b.acceptedCount)
	if elapsed := now.Sub(b.drainTime); elapsed > 0 {
		b.excessCount -= updatesPerSecond * elapsed.Seconds()
	}
	b.excessCount, b.acceptedCount, b.drainTime = min(max(b.excessCount, 0), max(3*burstCount, maxExcessCount)), acceptedCount, now
	return max(0, b.excessCount/burstCount-1)
}

// quotaBucket charges every accepted update, even if concurrent uploads have exceeded the burst before the first was counted.
type quotaBucket struct {
	bucket
	settingsVersion uint64
	// confirmed is the bucket at the last linearizable read.
	confirmed bucket
}

func (q *quotaBucket) computeQuotaPressure(now time.Time, acceptedCount, settingsVersion uint64, updatesPerSecond float64) float64 {
	maxExcessCount := math.Inf(1)
	// The updates since the last call may have been accepted under another quota.
	if settingsVersion != q.settingsVersion {
		maxExcessCount, q.confirmed = 0, bucket{}
	} else if now.Sub(q.drainTime) > maxQuotaPollInterval {
		maxExcessCount = q.excessCount
	}
	if q.settingsVersion = settingsVersion; updatesPerSecond == 0 {
		return 0
	}
	// A replica that catches up counts updates that were accepted at any time since the last linearizable read.
	if !q.confirmed.drainTime.IsZero() && now.Sub(q.confirmed.drainTime) > maxConfirmationAge {
		q.bucket, maxExcessCount = q.confirmed, math.Inf(1)
	}
	return q.computePressure(now, acceptedCount, updatesPerSecond, countBurstUpdates(updatesPerSecond, quotaBurstDuration), maxExcessCount)
}
