package syncutil

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTickerCoalescesMissedTicksAndKeepsItsPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ticks, stop := StartTicker(time.Second)
		defer stop()
		time.Sleep(3500 * time.Millisecond)
		for _, expected := range []time.Duration{3500 * time.Millisecond, 4 * time.Second, 5 * time.Second} {
			if <-ticks; time.Since(start) != expected {
				t.Errorf("a tick arrived after %v, expected %v", time.Since(start), expected)
			}
		}
	})
}
