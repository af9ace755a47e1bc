package transport

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogRaisesThePacedRateUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		expectMebibytes := func(duration time.Duration, expected float64) {
			t.Helper()
			sent := 0.0
			for startTime := time.Now(); time.Since(startTime) < duration; sent += pacedWriteBytes / float64(1<<20) {
				p.recordForegroundCall()
				time.Sleep(p.reserveWrite(pacedWriteBytes))
			}
			if math.Abs(sent/expected-1) > 0.03 {
				t.Errorf("%.0f MiB were sent in %v, expected %.0f", sent, duration, expected)
			}
		}
		expectMebibytes(time.Second, 48+6)
		expectMebibytes(10*time.Second, 10*(60+60))
		time.Sleep(time.Minute)
		expectMebibytes(time.Second, 48+6)
	})
}
