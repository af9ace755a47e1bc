package coordinator

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/storage/backup"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Restore loads a backup into a task that has no model, and returns the restore event.
func (c *Coordinator) Restore(ctx context.Context, input io.Reader) (api.Event, error) {
	view, err := c.readView(ctx)
	if err != nil {
		return api.Event{}, err
	}
	if view.HasTask() {
		return api.Event{}, api.NewProblem(api.CodeTaskConflict,
			"task %q exists with ID %s; a restore needs an unused task name, or replace", c.TaskName, view.Control.Task.Id)
	}
	var sequence uint64
	err = c.attemptCreation(ctx, view, func(attempt creationAttempt) (err error) {
		sequence, err = backup.Restore(ctx, c.newRestoreTarget(attempt), input, c.Now())
		return err
	})
	return c.finishRestore(sequence, err)
}

// Replace is Restore that gives a task with a model the groups and the settings of the backup.
func (c *Coordinator) Replace(ctx context.Context, input io.Reader) (api.Event, error) {
	view, err := c.readView(ctx)
	if err != nil {
		return api.Event{}, err
	}
	if !view.HasTask() {
		return c.Restore(ctx, input)
	}
	diskBytes, err := c.Capacity.ReadDiskBytes(ctx)
	if err != nil {
		return api.Event{}, api.NewProblem(api.CodeUnavailable, "%v", err)
	}
	retention, err := c.addReplacement(ctx)
	if err != nil {
		return c.finishRestore(0, err)
	}
	defer retention.Close(ctx)
	target := c.newRestoreTarget(creationAttempt{view, retention})
	target.AddChunkBytes = c.limitReplacementBytes(view, diskBytes)
	return c.finishRestore(backup.Replace(ctx, target, input, c.Now))
}

func (c *Coordinator) addReplacement(ctx context.Context) (*replicated.Retention, error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	retention, err := c.Ledger.AddReplacement(ctx, c.NodeID)
	if errors.Is(err, ledger.ErrRejected) && c.Epochs.EvictRetentions(ctx) == nil {
		return c.Ledger.AddReplacement(ctx, c.NodeID)
	}
	return retention, err
}

// limitReplacementBytes returns a function that refuses the first chunk that would take space from the live groups and their epochs.
func (c *Coordinator) limitReplacementBytes(view *ledger.View, diskBytes int64) func(byteCount int) error {
	var liveBytes int64
	// A catalog that cannot be decoded has no epochs.
	if state := c.Catalog.GetLoaded(); state != nil {
		liveBytes = c.Capacity.GetPlan(state).CountNodeBytes(len(state.Groups))
	}
	var chunkBytes atomic.Int64
	dataShardCount := int64(blob.CountDataShards(len(view.Control.Voters)))
	return func(byteCount int) error {
		if backupBytes := chunkBytes.Add(int64(byteCount)) / dataShardCount; liveBytes+backupBytes > diskBytes {
			return api.NewProblem(api.CodeOperationRejected,
				"%v: each node needs %d MiB for the live groups and at least %d MiB for the backup, and %d MiB are left for this task; add disk space or delete another task",
				capacity.ErrDiskTooSmall, liveBytes>>20, (backupBytes-1)>>20+1, max(0, diskBytes>>20))
		}
		return nil
	}
}

func (c *Coordinator) newRestoreTarget(attempt creationAttempt) backup.Target {
	return backup.Target{
		Name: c.TaskName, Ledger: c.Ledger, DefaultLedger: c.DefaultLedger, Store: c.Catalog, Retention: attempt.retention,
		CheckState: func(state *catalog.State) error {
			// A running task can be somewhat above its plan, and the same disks must take its backup.
			plan := c.Capacity.GetPlan(state)
			plan.OmitsHeadroom = true
			return requireDiskSpace(plan, len(state.Groups))
		},
	}
}

// finishRestore returns the event with sequence, or the refusal for err.
func (c *Coordinator) finishRestore(sequence uint64, err error) (api.Event, error) {
	switch {
	case errors.Is(err, backup.ErrInvalid):
		return api.Event{}, api.NewProblem(api.CodeMalformedBody, "%v", err)
	case errors.Is(err, ledger.ErrRejected):
		return api.Event{}, api.NewProblem(api.CodeOperationRejected, "%v", err)
	case err != nil:
		return api.Event{}, err
	default:
		return c.readEvent(c.Ledger.GetView(), sequence)
	}
}
