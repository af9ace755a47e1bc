package consensus

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTickClockDropsTicksAfterThePlannedWakeUpAndKeepsItsPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, startTime := newTickClock(time.Second), time.Now()
		defer clock.timer.Stop()
		for _, step := range []struct {
			plannedCount  int
			pause         time.Duration
			expectedCount int
		}{{5, 500 * time.Millisecond, 0}, {5, 3 * time.Second, 3}, {5, time.Minute, 5}, {1, time.Minute, 1}} {
			clock.planWakeUp(step.plannedCount)
			time.Sleep(step.pause)
			synctest.Wait()
			isWoken := len(clock.wakeUps) > 0
			if count := clock.takeTicks(); count != step.expectedCount || isWoken != (count == step.plannedCount) {
				t.Fatalf("step %+v gave %d ticks, and isWoken is %t", step, count, isWoken)
			}
			if isWoken {
				<-clock.wakeUps
			}
		}
		clock.planWakeUp(1)
		if <-clock.wakeUps; time.Since(startTime) != 124*time.Second {
			t.Errorf("the wake-up came after %v, expected 124 s", time.Since(startTime))
		}
	})
}
