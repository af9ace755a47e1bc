package coordinator

import (
	"context"
	"errors"
	"io"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/storage/backup"
	"github.com/acfl/acfl/internal/storage/blob"
)

// WriteBackup writes a backup that holds every update acknowledged before the call.
func (c *Coordinator) WriteBackup(ctx context.Context, output io.Writer) error {
	if _, err := c.readTaskView(ctx); err != nil {
		return err
	}
	err := backup.Write(ctx, c.Ledger, c.Catalog, output)
	if errors.Is(err, blob.ErrTooManyReaders) {
		return api.NewProblem(api.CodeOverloaded, "task %q already has %d backups in progress", c.TaskName, blob.MaxReaderCount)
	}
	if errors.Is(err, backup.ErrCaptureTimeout) {
		return api.NewProblem(api.CodeUnavailable, "%v; the node's alarms are %q", err, c.GetStatus().Alarms)
	}
	return err
}

// Restore loads a backup into a task that has no model, and returns the restore event.
func (c *Coordinator) Restore(ctx context.Context, input io.Reader) (api.Event, error) {
	c.creationCount.Add(1)
	defer c.creationCount.Add(-1)
	view, err := c.readView(ctx)
	if err != nil {
		return api.Event{}, err
	}
	if view.HasTask() {
		return api.Event{}, api.NewProblem(api.CodeTaskConflict, "task %q exists with ID %s; a restore needs an unused task name", c.TaskName, view.Control.Task.Id)
	}
	switch sequence, err := backup.Restore(ctx, c.Ledger, c.DefaultLedger, c.Catalog, c.TaskName, input, c.Now()); {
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
