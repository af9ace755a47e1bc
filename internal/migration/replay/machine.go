package replay

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// migrationPartPrefix begins the keys of the stored parts of a ledgerpb.Migration, which end with their index.
const migrationPartPrefix = 'm'

// Machine implements replicated.Migration. The zero value is ready for Load.
type Machine struct {
	// old is nil unless the stored state has an earlier format.
	old *Set
	// taskList is the copy of oldTaskList in the current format.
	taskList    *ledgerpb.TaskList
	oldTaskList *format4pb.TaskList
}

// LoadOldState returns nil if reader is migrated, or if no command has changed it.
func LoadOldState(reader kv.Reader) (*Set, error) {
	control := &format4pb.Control{}
	if err := readRecord(reader, controlKey, control); err != nil || control.FormatVersion >= ledger.BaseFormatVersion {
		return nil, err
	}
	// Every cluster starts with a Control record, which has its voters.
	hasRecords := false
	err := reader.Scan(nil, nil, func(key, _ []byte) bool {
		hasRecords = !bytes.Equal(key, controlKey)
		return !hasRecords
	})
	if err != nil || !hasRecords {
		return nil, err
	}
	old := NewSet()
	return old, old.Load(reader)
}

// Load implements replicated.Migration.
func (m *Machine) Load(reader kv.Reader) (err error) {
	m.old, err = LoadOldState(reader)
	return err
}

// GetPendingTasks implements replicated.Migration.
func (m *Machine) GetPendingTasks() (_ *ledgerpb.TaskList, voters []uint64) {
	if m.old == nil {
		return nil, nil
	}
	if list := m.old.GetTaskList(); list != m.oldTaskList {
		m.oldTaskList, m.taskList = list, format4pb.Transcode[ledgerpb.TaskList](list)
	}
	return m.taskList, m.old.GetLedger(DefaultTaskNumber).GetView().Control.Voters
}

// ApplyVoters implements replicated.Migration.
func (m *Machine) ApplyVoters(store kv.Store, voters []uint64) error {
	return m.old.ApplyVoters(store, voters)
}

// Apply implements replicated.Migration. No command of an earlier format follows a current one in the log.
func (m *Machine) Apply(store kv.Store, encoded []byte) (*ledger.Result, error) {
	command := &ledgerpb.Command{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		return nil, fmt.Errorf("decode ledger command: %w", err)
	}
	switch {
	case command.FormatVersion < ledger.BaseFormatVersion:
		return &ledger.Result{}, m.replayCommand(store, encoded)
	case m.old == nil:
		return nil, nil
	case command.GetMigrationPart() == nil:
		return buildRejection("the cluster has not migrated its data yet"), nil
	default:
		return m.applyPart(store, command.GetMigrationPart())
	}
}

func buildRejection(cause string) *ledger.Result {
	return &ledger.Result{Rejection: fmt.Errorf("%w: %s", ledger.ErrRejected, cause)}
}

func (m *Machine) replayCommand(store kv.Store, encoded []byte) error {
	if m.old != nil {
		return m.old.Apply(store, encoded)
	}
	// The command may be rejected. Whether a migration is pending must then be what Load finds after a restart.
	empty := NewSet()
	if err := empty.Load(store); err != nil {
		return err
	}
	if err := empty.Apply(store, encoded); err != nil {
		return err
	}
	return m.Load(store)
}

// applyPart stores each part under its command's ID, until the last one completes the command.
func (m *Machine) applyPart(store kv.Store, part *ledgerpb.Part) (*ledger.Result, error) {
	buildKey := func(index uint32) []byte { return fmt.Appendf(nil, "%c%d", migrationPartPrefix, index) }
	if !part.Last {
		store.Set(buildKey(part.Index), slices.Concat(part.CommandId, part.Data))
		return &ledger.Result{}, nil
	}
	var encoded []byte
	for index := range part.Index {
		stored, err := store.Get(buildKey(index))
		if err != nil {
			return nil, err
		}
		data, isSameCommand := bytes.CutPrefix(stored, part.CommandId)
		if !isSameCommand {
			return buildRejection("another leader has replaced a part of the migration"), nil
		}
		encoded = append(encoded, data...)
	}
	command := &ledgerpb.Migration{}
	if err := proto.Unmarshal(append(encoded, part.Data...), command); err != nil {
		return nil, fmt.Errorf("decode the migration: %w", err)
	}
	return m.applyMigration(store, command)
}

func (m *Machine) applyMigration(store kv.Store, command *ledgerpb.Migration) (*ledger.Result, error) {
	if command.Generation != m.old.GetLedger(DefaultTaskNumber).GetView().Control.Generation {
		return buildRejection("the voters have changed during the migration"), nil
	}
	for _, task := range command.Tasks {
		if err := rewriteTask(GetKeyPrefix(task.Number).WrapStore(store), task); err != nil {
			return nil, fmt.Errorf("migrate task %d: %w", task.Number, err)
		}
	}
	store.DeleteRange([]byte{migrationPartPrefix}, []byte{migrationPartPrefix + 1})
	m.old = nil
	return &ledger.Result{}, nil
}
