package coordinator

import (
	"context"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/learn/engine"
)

// creationAttempt creates or restores a task in the membership generation of view, with the blobs and the imports that retention covers.
type creationAttempt struct {
	view      *ledger.View
	retention *replicated.Retention
	diskBytes int64
}

// attemptCreation calls create, and then turns everything that it has stored into garbage unless the task exists.
func (c *Coordinator) attemptCreation(ctx context.Context, view *ledger.View, create func(creationAttempt) error) error {
	diskBytes, err := c.Capacity.ReadDiskBytes(ctx)
	if err != nil {
		return api.NewProblem(api.CodeUnavailable, "%v", err)
	}
	retention, err := c.addRetention(ctx, false)
	if err != nil {
		return err
	}
	defer retention.Close(ctx)
	return create(creationAttempt{view, retention, diskBytes})
}

// requireDiskSpace refuses a task with the layout and settings of state, unless the disks carry groupCount of its groups.
func (a creationAttempt) requireDiskSpace(state *engine.State, definitionBytes int64, groupCount int) (capacity.Plan, error) {
	plan := capacity.NewPlan(state, definitionBytes, len(a.view.Control.Voters), a.diskBytes)
	if err := plan.CheckGroupCount(groupCount); err != nil {
		return plan, api.NewProblem(api.CodeOperationRejected, "%v; add disk space or delete another task", err)
	}
	return plan, nil
}
