package coordinator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const progressPollInterval = time.Second

// boundByProgress returns a context that ends once getProgress has returned the same value for operatorTimeout.
// The work that an operator waits for grows with the models and the groups, so no duration bounds it.
func boundByProgress[Progress comparable](ctx context.Context, getProgress func() Progress) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		lastProgress, progressTime := getProgress(), time.Now()
		for syncutil.Sleep(ctx, progressPollInterval) {
			if progress := getProgress(); progress != lastProgress {
				lastProgress, progressTime = progress, time.Now()
			} else if time.Since(progressTime) >= operatorTimeout {
				cancel(fmt.Errorf("no progress for %v: %w", operatorTimeout, context.DeadlineExceeded))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// epochProgress changes with each publication, and with each new unit of an epoch's work, of which there is a finite number.
type epochProgress struct {
	version      uint64
	lastWorkTime time.Time
}

func (c *Coordinator) getEpochProgress() epochProgress {
	view := c.Ledger.GetView()
	progress := epochProgress{version: view.Catalog.GetVersion()}
	for _, voter := range view.Control.Voters {
		if workTime := c.Capacity.GetProgressTime(voter); workTime.After(progress.lastWorkTime) {
			progress.lastWorkTime = workTime
		}
	}
	return progress
}

// runWhilePublishing calls run with a context that ends once no epoch has progressed or been published for operatorTimeout.
func (c *Coordinator) runWhilePublishing(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := boundByProgress(ctx, c.getEpochProgress)
	defer cancel()
	return addCause(ctx, run(ctx))
}

// addCause explains err if the end of ctx has caused it.
func addCause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && cause != ctx.Err() { //nolint:errorlint // Only the same value means no cause.
		return fmt.Errorf("%w: %v", cause, err) //nolint:errorlint // err is no refusal, and no cancellation by the caller.
	}
	return err
}

// describeProgress returns api.Status.Progress.
func (c *Coordinator) describeProgress() string {
	var updateCount, operationCount, repairCount int
	var repairedBytes int64
	addTask := func(task *Coordinator) bool {
		view := task.Ledger.GetView()
		updateCount, operationCount = updateCount+view.CountFlushedUpdates(), operationCount+len(view.ListQueuedOperations())
		if repairedBytes += task.Catalog.CountRepairedBytes(); view.Control.PendingRepair != nil {
			repairCount++
		}
		return true
	}
	addTask(c)
	c.listOtherTasks(addTask)
	var parts []string
	addPart := func(format string, count int64) {
		if count > 0 {
			parts = append(parts, fmt.Sprintf(format, count))
		}
	}
	addPart("updates left to flush: %d", int64(updateCount))
	addPart("queued operations: %d", int64(operationCount))
	addPart("tasks left to repair after a change of the voters: %d", int64(repairCount))
	addPart("KiB of blobs repaired on this node since its start: %d", repairedBytes>>10)
	return strings.Join(parts, "; ")
}
