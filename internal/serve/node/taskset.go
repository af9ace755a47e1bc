package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/serve/server"
)

// openTasksTimeout is the time in which a majority must open a new task.
const openTasksTimeout = 30 * time.Second

var _ server.TaskSet = (*Node)(nil)

// findLocalTask returns the open task that has name in this node's state, or nil.
func (n *Node) findLocalTask(name string) *runningTask {
	if name == api.DefaultTaskName {
		return n.defaultTask
	}
	list, _ := n.ledger.GetTaskList()
	return n.findOpenTask(ledger.FindTask(list, name))
}

// readTaskRecord returns the record of a named task in linearizable state.
func (n *Node) readTaskRecord(ctx context.Context, name string) (*ledgerpb.NamedTask, error) {
	if err := api.ValidateTaskName(name); err != nil {
		return nil, err
	}
	list, err := n.Coordinator.ReadTaskList(ctx)
	if err != nil {
		return nil, err
	}
	if record := ledger.FindTask(list, name); record != nil {
		return record, nil
	}
	return nil, coordinator.NewTaskNotFoundProblem(name)
}

// findTask returns the task called name. It asks the leader only if this node has no such task.
func (n *Node) findTask(ctx context.Context, name string) (*runningTask, error) {
	if task := n.findLocalTask(name); task != nil {
		return task, nil
	}
	record, err := n.readTaskRecord(ctx, name)
	if err != nil {
		return nil, err
	}
	return n.ensureOpenTask(ctx, record)
}

// UseTask implements server.TaskSet.
func (n *Node) UseTask(ctx context.Context, name string, use func(context.Context, server.Coordinator) error) error {
	task, err := n.findTask(ctx, name)
	if err != nil {
		return err
	}
	return n.serveRequest(ctx, task, func(task *runningTask, ctx context.Context) error { return use(ctx, task.coordinator) })
}

// serveRequest replaces the refusal of a request whose task was deleted meanwhile, as that is its cause.
// An unknown outcome stays one: a backup can hold the request's effect, and a restore would bring it back.
func (n *Node) serveRequest(ctx context.Context, task *runningTask, serve func(*runningTask, context.Context) error) error {
	err := task.runUntilDeleted(ctx, serve)
	problem, isProblem := errors.AsType[*api.Problem](err)
	if task == n.defaultTask || !isProblem || problem.Code == api.CodeOutcomeUnknown || problem.Code == api.CodeInternal {
		return err
	}
	if problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests {
		// A final refusal holds only if the name still means this task.
		if _, err := n.Coordinator.ReadTaskList(ctx); err != nil {
			return api.NewProblem(api.CodeUnavailable, "node %d cannot confirm that task %q still exists", n.options.NodeID, task.Name)
		}
	}
	if !task.isDeleted() {
		return err
	}
	if _, err := n.readTaskRecord(ctx, task.Name); err != nil {
		return err
	}
	return api.NewProblem(api.CodeUnavailable, "task %q was deleted and created again during the request", task.Name)
}

// ShedCheckIn implements server.TaskSet. Each task has its own limit of requests in progress.
func (n *Node) ShedCheckIn(name string) error {
	if task := n.findLocalTask(name); task != nil {
		return task.coordinator.ShedCheckIn()
	}
	return nil
}

// CheckReady returns nil if the node can serve clients.
func (n *Node) CheckReady() error { return n.Coordinator.CheckReady() }

// readTasks returns every task that was added before the call.
func (n *Node) readTasks(ctx context.Context) ([]*runningTask, error) {
	list, err := n.Coordinator.ReadTaskList(ctx)
	if err != nil {
		return nil, err
	}
	return n.ensureOpenTasks(ctx, list)
}

// ListTasks describes every task.
func (n *Node) ListTasks(ctx context.Context) (api.TaskList, error) {
	tasks, err := n.readTasks(ctx)
	list := api.TaskList{MaxTaskCount: ledger.MaxTaskCount, DeletedSeries: map[string][]api.BackupSeries{}}
	records, _ := n.ledger.GetTaskList()
	for _, deleted := range records.GetDeletedSeries() {
		list.DeletedSeries[deleted.Name] = append(list.DeletedSeries[deleted.Name], convertSeries(deleted.Series))
	}
	for _, task := range tasks {
		status, record := task.coordinator.GetStatus(), task.coordinator.Ledger.GetView().Control.Task
		summary := api.TaskSummary{
			Name: task.Name, TaskID: status.TaskID, Version: status.Version, AcceptedUpdateCount: status.AcceptedUpdateCount,
			ClientCount: status.ClientCount, GroupCount: status.GroupCount,
			StalledEpoch: status.StalledEpoch, Succession: status.Succession, OriginID: record.GetOriginId(),
		}
		for _, series := range record.GetContinuedSeries() {
			summary.ContinuedSeries = append(summary.ContinuedSeries, convertSeries(series))
		}
		list.Tasks = append(list.Tasks, summary)
	}
	return list, err
}

func convertSeries(series *ledgerpb.BackupSeries) api.BackupSeries {
	return api.BackupSeries{TaskID: series.GetTaskId(), OriginID: series.GetOriginId()}
}

// ListClientTasks returns the tasks that a client with those attributes may train for.
func (n *Node) ListClientTasks(ctx context.Context, clientID string, attributes url.Values) (api.ClientTaskList, error) {
	tasks, err := n.readTasks(ctx)
	if err != nil {
		return api.ClientTaskList{}, err
	}
	list := api.ClientTaskList{Tasks: []api.ClientTask{}}
	for _, task := range tasks {
		description, isEligible, err := task.coordinator.DescribeClientTask(clientID, attributes)
		if err != nil {
			return api.ClientTaskList{}, err
		}
		if isEligible {
			list.Tasks = append(list.Tasks, description)
		}
	}
	return list, nil
}

// CreateTask is coordinator.Coordinator.CreateTask for the task called name, which it adds if necessary.
func (n *Node) CreateTask(
	ctx context.Context, name string, body []byte, options ...api.CreateOption,
) (created api.Task, isNew bool, _ error) {
	err := n.installTask(ctx, name, func(task *runningTask, ctx context.Context) (err error) {
		created, isNew, err = task.coordinator.CreateTask(ctx, body, options...)
		return err
	})
	return created, isNew, err
}

// CreateSuccessor is coordinator.Coordinator.CreateSuccessor for the task called name, which it adds if necessary.
func (n *Node) CreateSuccessor(
	ctx context.Context, name, predecessorName string, body []byte, options ...api.CreateOption,
) (created api.Task, isNew bool, _ error) {
	if name == predecessorName {
		return api.Task{}, false, api.NewProblem(api.CodeInvalidRequest,
			"task %q cannot inherit its own groups; a new base model needs a new task name", name)
	}
	predecessor, err := n.findTask(ctx, predecessorName)
	if err != nil {
		return api.Task{}, false, err
	}
	err = n.installTask(ctx, name, func(task *runningTask, ctx context.Context) (err error) {
		created, isNew, err = task.coordinator.CreateSuccessor(ctx, body, predecessor.coordinator, options...)
		return err
	})
	return created, isNew, err
}

// RestoreTask is coordinator.Coordinator.Restore for the task called name, which it adds if necessary.
func (n *Node) RestoreTask(ctx context.Context, name string, input io.Reader) (event api.Event, _ error) {
	err := n.installTask(ctx, name, func(task *runningTask, ctx context.Context) (err error) {
		event, err = task.coordinator.Restore(ctx, input)
		return err
	})
	return event, err
}

// ReplaceTask is RestoreTask for coordinator.Coordinator.Replace.
func (n *Node) ReplaceTask(ctx context.Context, name string, input io.Reader) (event api.Event, _ error) {
	err := n.installTask(ctx, name, func(task *runningTask, ctx context.Context) (err error) {
		event, err = task.coordinator.Replace(ctx, input)
		return err
	})
	return event, err
}

// installTask adds a task, and calls install to give it a model. If that fails, it deletes the task again unless it has one.
func (n *Node) installTask(ctx context.Context, name string, install func(*runningTask, context.Context) error) (err error) {
	if name == api.DefaultTaskName {
		return install(n.defaultTask, ctx)
	}
	if err := api.ValidateTaskName(name); err != nil {
		return err
	}
	record, isAdded, err := n.Coordinator.AddTask(ctx, name)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && isAdded {
			// If this fails too, the task stays in the list without a model, and the request can be repeated.
			_ = n.Coordinator.DeleteTask(context.WithoutCancel(ctx), &ledgerpb.DeleteTask{Number: record.Number, OnlyIfEmpty: true})
		}
	}()
	task, err := n.ensureOpenTask(ctx, record)
	if err != nil {
		return err
	}
	// A peer stores the task's blobs only once it has opened the task.
	openContext, cancel := context.WithTimeout(ctx, openTasksTimeout)
	defer cancel()
	if err := n.callMajority(openContext, methodOpenTasks); err != nil {
		return err
	}
	return n.serveRequest(ctx, task, install)
}

// DeleteTask deletes a named task. Each node removes its files when it learns of that.
func (n *Node) DeleteTask(ctx context.Context, name string) error {
	if name == api.DefaultTaskName {
		return api.NewProblem(api.CodeOperationRejected, "the default task cannot be deleted")
	}
	record, err := n.readTaskRecord(ctx, name)
	if err != nil {
		return err
	}
	return n.Coordinator.DeleteTask(ctx, &ledgerpb.DeleteTask{Number: record.Number})
}
