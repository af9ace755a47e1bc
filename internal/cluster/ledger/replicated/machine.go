package replicated

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// stateMachine publishes an immutable copy of the ledgers at each commit.
type stateMachine struct {
	*ledger.Set
	migration Migration
	latest    atomic.Pointer[committedState]
	// loadCount changes before a view can go back in time: a replica that discards a damaged disk loads an older state.
	loadCount atomic.Uint64
	// retentions maps the ID of each retention record that this process holds to its *Retention.
	retentions sync.Map
}

// committedState holds the views of all tasks at one commit, so that a reader never combines two commits.
type committedState struct {
	taskList    *ledgerpb.TaskList
	defaultTask committedView
	// namedTasks has the order of taskList.
	namedTasks []committedView
	// absentTask stands for every task that taskList lacks. It changes with taskList.
	absentTask committedView
	// isMigrating is set while the views are empty because the stored state has an earlier format.
	isMigrating bool
	// loadCount identifies the Load that the views descend from.
	loadCount uint64
}

type committedView struct {
	view *ledger.View
	// changed is closed when Control changes. Accepted updates alone wake no waiter.
	changed chan struct{}
	// sealTime is when this node first saw the sealed epoch.
	sealTime time.Time
}

func newStateMachine(migration Migration) *stateMachine {
	machine := &stateMachine{Set: ledger.NewSet(), migration: migration}
	machine.latest.Store(&committedState{taskList: machine.GetTaskList(), defaultTask: newEmptyView(nil), absentTask: newEmptyView(nil)})
	return machine
}

// newEmptyView takes voters for the requests that are in progress when their task is deleted.
func newEmptyView(voters []uint64) committedView {
	view := ledger.New().GetView()
	view.Control.Voters = voters
	return committedView{view: view, changed: make(chan struct{})}
}

func (s *committedState) findTask(taskNumber uint64) *committedView {
	if taskNumber == ledger.DefaultTaskNumber {
		return &s.defaultTask
	}
	for index, task := range s.taskList.Tasks {
		if task.Number == taskNumber {
			return &s.namedTasks[index]
		}
	}
	return &s.absentTask
}

func (c committedView) replaceView(view *ledger.View) committedView {
	if view.GetOpenEpoch() != c.view.GetOpenEpoch() {
		c.sealTime = time.Now()
	}
	if view.Control != c.view.Control {
		c.changed = make(chan struct{})
	}
	c.view = view
	return c
}

func (c committedView) wakeWaiters(next *committedView) {
	if c.changed != next.changed {
		close(c.changed)
	}
}

func (m *stateMachine) Load(reader kv.Reader) error {
	m.loadCount.Add(1)
	if err := m.loadState(reader); err != nil {
		return err
	}
	m.Commit()
	return nil
}

func (m *stateMachine) Commit() {
	previous := m.latest.Load()
	next := m.buildMigratingState()
	if next == nil {
		next = m.buildState(previous)
	}
	if next.loadCount == previous.loadCount {
		m.captureSeals(previous, next)
	}
	m.latest.Store(next)

	previous.defaultTask.wakeWaiters(&next.defaultTask)
	previous.absentTask.wakeWaiters(&next.absentTask)
	for index, task := range previous.taskList.Tasks {
		previous.namedTasks[index].wakeWaiters(next.findTask(task.Number))
	}
}

func (m *stateMachine) buildState(previous *committedState) *committedState {
	advanceTask := func(taskNumber uint64) committedView {
		return previous.findTask(taskNumber).replaceView(m.GetLedger(taskNumber).GetView())
	}
	next := &committedState{
		taskList: m.GetTaskList(), defaultTask: advanceTask(ledger.DefaultTaskNumber),
		absentTask: previous.absentTask, loadCount: m.loadCount.Load(),
	}
	for _, task := range next.taskList.Tasks {
		next.namedTasks = append(next.namedTasks, advanceTask(task.Number))
	}
	if next.taskList != previous.taskList {
		next.absentTask = newEmptyView(next.defaultTask.view.Control.Voters)
	}
	return next
}

func (m *stateMachine) observeClient(taskNumber uint64, reader ledger.Getter, client []byte) (*ledgerpb.Observation, error) {
	latest := m.latest.Load()
	observation, err := latest.findTask(taskNumber).view.ObserveClient(reader, client)
	if latest.loadCount != m.loadCount.Load() {
		// The state was replaced, and may be older than the view. No replica uses an observation with a count of 0.
		observation.AcceptedUpdateCount = 0
	}
	return observation, err
}
