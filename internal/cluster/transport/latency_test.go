package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWakeUpDelaysOmitTheTimerSlackAndEarlierWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Transport{endpoint: &endpoint{}}
		node.wakeUps.recordWakeUp(time.Now().Add(-time.Second))
		node.TakeWakeUpDelays()
		node.wakeUps.recordWakeUp(time.Now().Add(-timerAccuracy / 2))
		node.wakeUps.recordWakeUp(time.Now().Add(-timerAccuracy - 8*time.Millisecond))
		if mean, maximum := node.TakeWakeUpDelays(); mean != 4*time.Millisecond || maximum != 8*time.Millisecond {
			t.Errorf("the mean is %v and the maximum %v, expected 4ms and 8ms", mean, maximum)
		}
	})
}
