package node

import (
	"context"
	"errors"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/coordinator"
)

// SetClientBlocked is coordinator.Coordinator.SetClientBlocked for every task, and those that are created later.
func (n *Node) SetClientBlocked(ctx context.Context, clientID string, blocked bool) error {
	tasks, err := n.readTasks(ctx)
	if err != nil {
		return err
	}
	// A restore compares the time in one task's backup with that in the default task, so all tasks get the same.
	var unixMilliseconds int64
	for _, task := range tasks {
		earliest, err := task.coordinator.ComputeBlockChangeTime(clientID)
		if err != nil {
			return err
		}
		unixMilliseconds = max(unixMilliseconds, earliest)
	}
	return n.changeClient(ctx, func(task *runningTask, ctx context.Context) error {
		return task.coordinator.SetClientBlockedAt(ctx, clientID, blocked, unixMilliseconds)
	})
}

// EraseClient is coordinator.Coordinator.EraseClient for every task.
func (n *Node) EraseClient(ctx context.Context, clientID string) error {
	return n.changeClient(ctx, func(task *runningTask, ctx context.Context) error { return task.coordinator.EraseClient(ctx, clientID) })
}

func (n *Node) changeClient(ctx context.Context, change func(*runningTask, context.Context) error) error {
	tasks, err := n.readTasks(ctx)
	if err != nil {
		return err
	}
	if len(tasks) == 1 && !n.ledger.GetView().HasTask() {
		return coordinator.NewTaskNotFoundProblem(api.DefaultTaskName)
	}
	if err = runOnTasks(ctx, tasks, change); err == nil {
		// A task that was added meanwhile can have inherited the client's record from before the change.
		current, err := n.readTasks(ctx)
		added := slices.DeleteFunc(current, func(task *runningTask) bool { return slices.Contains(tasks, task) })
		if err := errors.Join(err, runOnTasks(ctx, added, change)); err != nil {
			return api.NewProblem(api.CodeOutcomeUnknown, "%v", err)
		}
	}
	// A refusal would state that the request had no effect, but the other tasks have carried it out.
	if _, isRefusal := errors.AsType[*api.Problem](err); isRefusal && len(tasks) > 1 {
		return api.NewProblem(api.CodeOutcomeUnknown, "%v", err)
	}
	return err
}
