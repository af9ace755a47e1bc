package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	reconcileRetryDelay     = 5 * time.Second
	reconcileFailureMessage = "cannot open or remove the files of a task"
	taskDirectoryFormat     = "%d-%s"
)

var (
	methodOpenTasks   = transport.Method{Name: "node.v1.OpenTasks"}
	methodGetTaskList = transport.Method{Name: "node.v1.GetTaskList"}
)

func (o *Options) getTaskPath(task *ledgerpb.NamedTask) string {
	return o.FS.PathJoin(o.getPath(tasksDirectory), fmt.Sprintf(taskDirectoryFormat, task.Number, task.Name))
}

// listStoredTasks returns the tasks that have a directory on this node.
func (o *Options) listStoredTasks() (tasks []*ledgerpb.NamedTask, _ error) {
	names, err := o.FS.List(o.getPath(tasksDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		task := &ledgerpb.NamedTask{}
		_, err := fmt.Sscanf(name, taskDirectoryFormat, &task.Number, &task.Name)
		if err == nil && task.Number != ledger.DefaultTaskNumber && api.ValidateTaskName(task.Name) == nil {
			tasks = append(tasks, task)
		}
	}
	return tasks, err
}

// followTaskList reconciles the tasks after each change of the ledger's list, until ctx ends.
func (n *Node) followTaskList(ctx context.Context) {
	for ctx.Err() == nil {
		list, changed := n.ledger.GetTaskList()
		var retry <-chan time.Time
		if err := n.reconcileTasks(ctx); err != nil && ctx.Err() == nil {
			n.options.Logger.Error(reconcileFailureMessage, "error", err)
			retry = time.After(reconcileRetryDelay)
			n.resignUnlessOpen(ctx, list)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// followPeerTaskLists removes the tasks that a peer knows to be deleted while this node is recovering, until ctx ends.
// On a full disk the ledger cannot apply the deletion that would free space.
func (n *Node) followPeerTaskLists(ctx context.Context) {
	for syncutil.Sleep(ctx, reconcileRetryDelay) {
		if n.ledger.Replica.GetHealth().State != consensus.StateRecovering || len(*n.namedTasks.Load()) == 0 {
			continue
		}
		for _, peer := range slices.Concat(n.ledger.GetView().Control.Voters, slices.Collect(maps.Keys(n.options.Peers))) {
			list := &ledgerpb.TaskList{}
			callContext, cancel := context.WithTimeout(ctx, reconcileRetryDelay)
			err := transport.CallProto(callContext, n.transport, peer, methodGetTaskList, &emptypb.Empty{}, list)
			cancel()
			if err == nil {
				// followTaskList repeats a failed step and logs its error, once the ledger is open.
				_ = n.reconcileTasks(ctx, list)
			}
		}
	}
}

func (n *Node) handleGetTaskList(context.Context, uint64, *emptypb.Empty) (*ledgerpb.TaskList, error) {
	list, _ := n.ledger.GetTaskList()
	return list, nil
}

// resignUnlessOpen gives up the leadership if a task of list is not open, since only the leader can publish its epochs.
// It stays unless a majority has opened the tasks: no leader could publish then, and each election delays the other tasks.
func (n *Node) resignUnlessOpen(ctx context.Context, list *ledgerpb.TaskList) {
	isClosed := func(record *ledgerpb.NamedTask) bool { return n.findOpenTask(record) == nil }
	if n.ledger.Replica.GetHealth().LeaderID == n.options.NodeID && slices.ContainsFunc(list.Tasks, isClosed) {
		ctx, cancel := context.WithTimeout(ctx, reconcileRetryDelay)
		defer cancel()
		if n.callMajority(ctx, methodOpenTasks) == nil {
			_ = n.ledger.Replica.TransferLeadership(ctx) // The next retry repeats it.
		}
	}
}

// reconcileTasks closes and removes the deleted tasks, and opens the others.
//
// The ledger's list can be older than the directories, or empty, after a crash or the loss of the ledger's files. A task that
// it merely lacks may hold acknowledged updates, so it is opened for the peers. Only proof of its deletion removes a directory.
// The ledger's list or any of peerLists gives that proof.
func (n *Node) reconcileTasks(ctx context.Context, peerLists ...*ledgerpb.TaskList) error {
	if err := n.reconciling.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.reconciling.Release(1)
	list, _ := n.ledger.GetTaskList()
	stored, err := n.options.listStoredTasks()
	errs, previous := []error{err}, *n.namedTasks.Load()
	for _, record := range stored {
		if slices.ContainsFunc(append(peerLists, list),
			func(proof *ledgerpb.TaskList) bool { return ledger.IsTaskDeleted(proof, record.Number) }) {
			n.deletedTaskNumbers[record.Number] = true
		}
	}
	isDeleted := func(task *runningTask) bool {
		return n.deletedTaskNumbers[task.Number] || ledger.IsTaskDeleted(list, task.Number)
	}
	n.namedTasks.Store(new(slices.DeleteFunc(slices.Clone(previous), isDeleted)))
	for _, task := range previous {
		if isDeleted(task) {
			errs = append(errs, task.closeComponents())
		}
	}
	var closed []*ledgerpb.NamedTask
	for _, record := range slices.Concat(list.Tasks, stored) {
		if n.deletedTaskNumbers[record.Number] {
			n.options.Logger.Info("removing the files of a deleted task", "task", record.Name)
			errs = append(errs, n.options.FS.RemoveAll(n.options.getTaskPath(record)))
		} else if n.findOpenTask(record) == nil &&
			!slices.ContainsFunc(closed, func(other *ledgerpb.NamedTask) bool { return other.Number == record.Number }) {
			closed = append(closed, record)
		}
	}
	// Only the task that creates tasksDirectory syncs its parent, so no other may open before it.
	if len(stored) == 0 && len(closed) > 0 {
		errs, closed = append(errs, n.addOpenTasks(closed[:1])), closed[1:]
	}
	return errors.Join(append(errs, n.addOpenTasks(closed))...)
}

// addOpenTasks opens the tasks concurrently, since each waits for several fsyncs. Their reserves have the order of records.
func (n *Node) addOpenTasks(records []*ledgerpb.NamedTask) error {
	tasks, errs := make([]*runningTask, len(records)), make([]error, len(records))
	var opening sync.WaitGroup
	for index, record := range records {
		reserve := n.disk.AddTask()
		opening.Go(func() { tasks[index], errs[index] = n.openTask(record, reserve) })
	}
	opening.Wait()
	for index, record := range records {
		if errs[index] != nil {
			errs[index] = fmt.Errorf("task %q: %w", record.Name, errs[index])
		} else {
			n.namedTasks.Store(new(append(slices.Clone(*n.namedTasks.Load()), tasks[index])))
		}
	}
	return errors.Join(errs...)
}

// closeTasks closes the default task last, and with it the transport.
func (n *Node) closeTasks() error {
	// The semaphore is never released, so that no request opens a task again.
	errs := []error{n.reconciling.Acquire(context.Background(), 1)}
	for _, task := range slices.Backward(n.listOpenTasks()) {
		errs = append(errs, task.closeComponents())
	}
	return errors.Join(errs...)
}
