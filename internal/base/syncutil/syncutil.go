// Package syncutil has the timer and channel operations that several packages share.
package syncutil

import (
	"context"
	"time"
)

// Sleep waits until duration has elapsed or ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Notify sends on channel unless its buffer is full. With a capacity of 1,
// notifications coalesce, and the receiver wakes at least once after the last one.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Drain discards the pending notification of a channel with a capacity of 1, if it has one.
func Drain(channel <-chan struct{}) {
	select {
	case <-channel:
	default:
	}
}

// StartTicker returns a channel that is notified once in each interval, until stop is called. Unlike that of a time.Ticker,
// its reader never runs an expired timer itself, which can crash the race detector of Go 1.26 under testing/synctest.
func StartTicker(interval time.Duration) (_ <-chan struct{}, stop func()) {
	ticks, stopped, ticker := make(chan struct{}, 1), make(chan struct{}), time.NewTicker(interval)
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				Notify(ticks)
			case <-stopped:
				return
			}
		}
	}()
	return ticks, func() { close(stopped) }
}
