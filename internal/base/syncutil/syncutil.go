// Package syncutil has the operations on timers, channels and goroutines that several packages share.
package syncutil

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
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

// RepeatUntilSuccess calls attempt, with delay between two calls, until it succeeds or ctx ends. It returns the last error.
func RepeatUntilSuccess(ctx context.Context, delay time.Duration, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !Sleep(ctx, delay) {
			return err
		}
	}
}

// RunInParallel calls run for each index below count, at most concurrency at a time, and stops at the first error.
func RunInParallel(ctx context.Context, count, concurrency int, run func(context.Context, int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for i := 0; i < count && groupContext.Err() == nil; i++ {
		group.Go(func() error { return run(groupContext, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
