package coordinator

import (
	"context"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/epoch/capacity"
)

// creationAttempt creates or restores a task in the membership generation of view, with the blobs and the imports that retention covers.
type creationAttempt struct {
	view      *ledger.View
	retention *replicated.Retention
}

// attemptCreation calls create, and then turns everything that it has stored into garbage unless the task exists.
func (c *Coordinator) attemptCreation(ctx context.Context, view *ledger.View, create func(creationAttempt) error) error {
	if _, err := c.Capacity.ReadDiskBytes(ctx); err != nil {
		return api.NewProblem(api.CodeUnavailable, "%v", err)
	}
	retention, err := c.addRetention(ctx, false)
	if err != nil {
		return err
	}
	defer retention.Close(ctx)
	return create(creationAttempt{view, retention})
}

// requireDiskSpace refuses a task unless plan carries groupCount of its groups. The plan must be recent,
// since other tasks can be created while a backup or a predecessor's clients are read.
func requireDiskSpace(plan capacity.Plan, groupCount int) error {
	if err := plan.CheckGroupCount(groupCount); err != nil {
		return api.NewProblem(api.CodeOperationRejected, "%v; add disk space or delete another task", err)
	}
	return nil
}
