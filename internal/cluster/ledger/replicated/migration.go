package replicated

import (
	"context"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// Migration is the state machine for the state and the log entries that precede ledger.BaseFormatVersion.
//
// While it has such state, the node behaves as a replica that has applied no command: its views have
// no task, and its linearizable reads wait. So no other code meets an earlier format or collects its blobs.
type Migration interface {
	// Load is that of consensus.StateMachine.
	Load(reader kv.Reader) error
	// Apply returns a nil result for a command that is left to the ledger.
	Apply(store kv.Store, command []byte) (*ledger.Result, error)
	// ApplyVoters is that of consensus.StateMachine. It is called only while GetPendingTasks returns a list.
	ApplyVoters(store kv.Store, voters []uint64) error
	// GetPendingTasks returns a nil list unless the stored state has an earlier format.
	GetPendingTasks() (_ *ledgerpb.TaskList, voters []uint64)
}

func (m *stateMachine) isMigrating() bool {
	list, _ := m.migration.GetPendingTasks()
	return list != nil
}

func (m *stateMachine) loadState(reader kv.Reader) error {
	m.Set = ledger.NewSet()
	if err := m.migration.Load(reader); err != nil || m.isMigrating() {
		return err
	}
	return m.Set.Load(reader)
}

func (m *stateMachine) Apply(store kv.Store, command []byte) (any, error) {
	if m.GetLedger(ledger.DefaultTaskNumber).GetView().Control.FormatVersion >= ledger.BaseFormatVersion {
		return m.Set.Apply(store, command)
	}
	result, err := m.migration.Apply(store, command)
	switch {
	case err != nil:
		return nil, err
	case result == nil:
		return m.Set.Apply(store, command)
	case m.isMigrating():
		return *result, nil
	default:
		return *result, m.Set.Load(store)
	}
}

func (m *stateMachine) ApplyVoters(store kv.Store, voters []uint64) error {
	if m.isMigrating() {
		return m.migration.ApplyVoters(store, voters)
	}
	return m.Set.ApplyVoters(store, voters)
}

// buildMigratingState returns nil unless the stored state has an earlier format. Every task has an empty view.
func (m *stateMachine) buildMigratingState() *committedState {
	list, voters := m.migration.GetPendingTasks()
	if list == nil {
		return nil
	}
	state := &committedState{taskList: list, defaultTask: newEmptyView(voters), absentTask: newEmptyView(voters)}
	state.isMigrating, state.loadCount = true, m.loadCount.Load()
	for range list.Tasks {
		state.namedTasks = append(state.namedTasks, newEmptyView(voters))
	}
	return state
}

// IsMigrating reports whether this node's state still has the format of an earlier release.
func (l *Ledger) IsMigrating() bool { return l.machine.latest.Load().isMigrating }

// waitForChange returns once s, which is migrating, is no longer the latest state.
func (s *committedState) waitForChange(ctx context.Context) error {
	select {
	case <-s.defaultTask.changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
