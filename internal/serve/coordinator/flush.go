package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
)

var errReleasePending = errors.New("a sum of the previous window awaits its release")

// flushEpoch is replicated.Ledger.Flush within the limit of engine.State.LimitElapsedMilliseconds. Before elapsed ends a
// private window, it publishes epochs until the previous window is released. It refuses the request if one of them releases no sum.
func (c *Coordinator) flushEpoch(ctx context.Context, elapsed time.Duration) (*ledger.View, error) {
	if elapsed == 0 || !c.Ledger.GetView().IsPrivate() {
		return c.Ledger.Flush(ctx, elapsed)
	}
	elapsedMilliseconds := uint64(elapsed.Milliseconds())
	var lastWindow uint64
	var lastSumCount int
	checkReleases := func(view *ledger.View) error {
		state, err := c.Catalog.Load(ctx, view)
		if err != nil || state.LimitElapsedMilliseconds(elapsedMilliseconds) == elapsedMilliseconds {
			return err
		}
		window, sumCount := state.GetWindow(state.TaskTime), state.CountUnreleasedSums()
		if window == lastWindow && sumCount >= lastSumCount {
			return api.NewProblem(api.CodeUnavailable, "advance_s %g would end window %d, but the release of the previous window is deferred in %d groups", elapsed.Seconds(), window, sumCount)
		}
		lastWindow, lastSumCount = window, sumCount
		return errReleasePending
	}
	for {
		if view, err := c.Ledger.AdvanceTime(ctx, elapsed, checkReleases); !errors.Is(err, errReleasePending) {
			return view, err
		}
		if _, err := c.Ledger.Flush(ctx, 0); err != nil {
			return nil, err
		}
	}
}
