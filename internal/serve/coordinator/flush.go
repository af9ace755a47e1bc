package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
)

const maxFlushAdvance = 365 * 24 * time.Hour

// Flush returns once every update accepted before the call is published.
func (c *Coordinator) Flush(ctx context.Context, request api.FlushRequest) (api.FlushReply, error) {
	if request.AdvanceSeconds < 0 || request.AdvanceSeconds > maxFlushAdvance.Seconds() {
		return api.FlushReply{}, api.NewProblem(api.CodeInvalidRequest,
			"advance_s is %g, expected 0 to %.0f", request.AdvanceSeconds, maxFlushAdvance.Seconds())
	}
	earlier, err := c.readTaskView(ctx)
	if err != nil {
		return api.FlushReply{}, err
	}
	var view *ledger.View
	if err := c.runWhilePublishing(ctx, func(ctx context.Context) (err error) {
		view, err = c.flushEpoch(ctx, time.Duration(request.AdvanceSeconds*float64(time.Second)))
		return err
	}); err != nil {
		return api.FlushReply{}, err
	}
	// A replacement ends the wait, but drops the unpublished updates.
	if version := view.Control.Task.GetReplacedVersion(); version != earlier.Control.Task.ReplacedVersion {
		return api.FlushReply{}, api.NewProblem(api.CodeOperationRejected,
			"a restore has replaced the task at version %d, and dropped the updates that the flush waited for", version)
	}
	return api.FlushReply{Version: view.Catalog.Version}, nil
}

// flushEpoch publishes the open epoch, and adds elapsed to the task time. Before elapsed ends a private window,
// it publishes epochs until the previous window is released. It refuses the request if one of them releases no sum.
func (c *Coordinator) flushEpoch(ctx context.Context, elapsed time.Duration) (*ledger.View, error) {
	if elapsed == 0 {
		return c.Ledger.Flush(ctx, 0)
	}
	var lastWindow uint64
	var lastSumCount int
	for {
		view, err := c.Ledger.AdvanceTime(ctx, elapsed)
		if !errors.Is(err, replicated.ErrAdvanceRefused) {
			return view, err
		}
		state, err := c.Catalog.Load(ctx, view)
		if err != nil {
			return nil, err
		}
		window, sumCount := state.GetWindow(state.TaskTime), state.CountUnreleasedSums()
		if window == lastWindow && sumCount >= lastSumCount && sumCount > 0 {
			return nil, api.NewProblem(api.CodeUnavailable,
				"advance_s %g would end window %d, but the release of the previous window is deferred in %d groups",
				elapsed.Seconds(), window, sumCount)
		}
		lastWindow, lastSumCount = window, sumCount
	}
}
