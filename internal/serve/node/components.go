package node

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// components holds what a node or a task has to stop.
type components struct {
	// closers are in the order of opening.
	closers []func() error
}

// runInBackground returns the context of the loops, which closeComponents ends.
func (c *components) runInBackground(loops ...func(context.Context)) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { loop(ctx) })
	}
	c.closers = append(c.closers, func() error {
		cancel()
		running.Wait()
		return nil
	})
	return ctx
}

func (c *components) closeComponents() error {
	var errs []error
	for _, closeComponent := range slices.Backward(c.closers) {
		errs = append(errs, closeComponent())
	}
	c.closers = nil
	return errors.Join(errs...)
}
