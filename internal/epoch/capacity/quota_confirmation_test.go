package capacity

import (
	"testing"
	"time"
)

func TestCatchUpCausesPressureOnlyAboveQuota(t *testing.T) {
	const quotaPerSecond, staleSeconds, batchCount = 100, 15, 5
	for _, acceptedPerSecond := range []uint64{95, 130} {
		var quota quotaBucket
		now, pressure := time.Now(), 0.0
		quota.computeQuotaPressure(now, 0, 1, quotaPerSecond)
		quota.confirmed = quota.bucket
		for range staleSeconds {
			now = now.Add(time.Second)
			quota.computeQuotaPressure(now, 0, 1, quotaPerSecond)
		}
		for index := range uint64(batchCount) {
			now = now.Add(time.Millisecond)
			pressure = quota.computeQuotaPressure(now, (index+1)*acceptedPerSecond*staleSeconds/batchCount, 1, quotaPerSecond)
		}
		if (pressure > 0) != (acceptedPerSecond > quotaPerSecond) {
			t.Errorf("the pressure is %v at %d updates a second with a quota of %d", pressure, acceptedPerSecond, quotaPerSecond)
		}
	}
}
