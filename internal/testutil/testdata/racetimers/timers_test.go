// Package racetimers checks the toolchain of scripts/test-race. It is in testdata because it crashes the race detector
// of Go 1.26.
package racetimers

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A goroutine that reads an expired timer runs that timer itself, as the simulated nodes do after a slow operation.
func TestRaceDetectorSupportsConcurrentExpiredTimers(t *testing.T) {
	const goroutineCount, roundCount = 16, 5000
	synctest.Test(t, func(t *testing.T) {
		var readers sync.WaitGroup
		var tickCount atomic.Int64
		for range goroutineCount {
			readers.Go(func() {
				for range roundCount {
					timer := time.NewTimer(time.Millisecond)
					time.Sleep(2 * time.Millisecond)
					<-timer.C
					tickCount.Add(1)
				}
			})
		}
		readers.Wait()
		if count := tickCount.Load(); count != goroutineCount*roundCount {
			t.Errorf("%d timers fired, expected %d", count, goroutineCount*roundCount)
		}
	})
}
