package ledger

import (
	"errors"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

const (
	// DefaultTaskNumber identifies the task that every cluster has. Its keys have no prefix.
	DefaultTaskNumber = 0
	// MaxTaskCount includes the default task. Each task has its own caches, files and epochs on every node.
	MaxTaskCount = 8
)

// Set is the state machine of a cluster: one Ledger for each task. It is not safe for concurrent use.
type Set struct {
	defaultLedger *Ledger
	// list is replaced, never modified. named has a ledger for each of its numbers.
	list  *ledgerpb.TaskList
	named map[uint64]*Ledger
}

// NewSet returns a set with an empty default task.
func NewSet() *Set {
	return &Set{defaultLedger: New(), list: &ledgerpb.TaskList{}, named: map[uint64]*Ledger{}}
}

// GetKeyPrefix returns the prefix of a task's keys.
func GetKeyPrefix(taskNumber uint64) kv.Prefix {
	if taskNumber == DefaultTaskNumber {
		return nil
	}
	return slices.Concat([]byte{taskPrefix}, encodeUint64(taskNumber), []byte("/"))
}

// IsTaskDeleted reports whether list shows the deletion of a task. That is final, even if list is outdated.
func IsTaskDeleted(list *ledgerpb.TaskList, taskNumber uint64) bool {
	return taskNumber != DefaultTaskNumber && taskNumber <= list.LastNumber &&
		!slices.ContainsFunc(list.Tasks, func(task *ledgerpb.NamedTask) bool { return task.Number == taskNumber })
}

// CheckTaskExists fails if reader, which has the keys of a named task, is empty because the task was deleted.
func CheckTaskExists(reader Getter) error {
	control, err := reader.Get(controlKey)
	if err == nil && control == nil {
		return errors.New("the task is not in the ledger")
	}
	return err
}

// FindTask returns the task of list with that name, or nil.
func FindTask(list *ledgerpb.TaskList, name string) *ledgerpb.NamedTask {
	for _, task := range list.GetTasks() {
		if task.Name == name {
			return task
		}
	}
	return nil
}

// GetTaskList returns the named tasks. Later commands do not modify it.
func (s *Set) GetTaskList() *ledgerpb.TaskList { return s.list }

// GetLedger returns the ledger of a task, or nil if there is no such task.
func (s *Set) GetLedger(taskNumber uint64) *Ledger {
	if taskNumber == DefaultTaskNumber {
		return s.defaultLedger
	}
	return s.named[taskNumber]
}

// Load replaces the cached state with the one that reader holds.
func (s *Set) Load(reader kv.Reader) error {
	*s = *NewSet()
	err := errors.Join(s.defaultLedger.Load(reader), readRecord(reader, taskListKey, s.list))
	for _, task := range s.list.Tasks {
		s.named[task.Number] = New()
		err = errors.Join(err, s.named[task.Number].Load(GetKeyPrefix(task.Number).WrapReader(reader)))
	}
	return err
}

// Apply executes an encoded command and returns a Result. After an error the replica must stop.
func (s *Set) Apply(store kv.Store, encoded []byte) (result any, err error) {
	err = s.runChecked(store, func() error {
		result, err = s.applyEncoded(store, encoded)
		return err
	})
	return result, err
}

func (s *Set) applyEncoded(store kv.Store, encoded []byte) (any, error) {
	command, err := decodeCommand(encoded)
	if err != nil {
		return nil, err
	}
	if command.FormatVersion == FormatVersion && !s.defaultLedger.view.HasFormat6() {
		s.upgradeFormat(store)
	}
	switch target := s.GetLedger(command.TaskNumber); {
	case command.GetAddTask() != nil:
		err = s.addTask(store, command.GetAddTask())
	case command.GetDeleteTask() != nil:
		err = s.deleteTask(store, command.GetDeleteTask())
	case target == nil:
		err = newRejection("task %d is deleted", command.TaskNumber)
	default:
		return target.applyCommand(GetKeyPrefix(command.TaskNumber).WrapStore(store), command)
	}
	return s.defaultLedger.finishCommand(store, Result{}, err)
}

// ApplyVoters is Ledger.ApplyVoters for every task.
func (s *Set) ApplyVoters(store kv.Store, voters []uint64) error {
	return s.runChecked(store, func() error {
		err := s.defaultLedger.ApplyVoters(store, voters)
		for _, task := range s.list.Tasks {
			err = errors.Join(err, s.named[task.Number].ApplyVoters(GetKeyPrefix(task.Number).WrapStore(store), voters))
		}
		return err
	})
}

// ApplyAnnouncement sets Control.RequiresMargin of every task.
func (s *Set) ApplyAnnouncement(store kv.Store, isAnnounced bool) error {
	return s.runChecked(store, func() error {
		s.defaultLedger.applyAnnouncement(store, isAnnounced)
		for _, task := range s.list.Tasks {
			s.named[task.Number].applyAnnouncement(GetKeyPrefix(task.Number).WrapStore(store), isAnnounced)
		}
		return nil
	})
}

func (s *Set) addTask(store kv.Store, task *ledgerpb.NamedTask) error {
	view := &s.defaultLedger.view
	switch {
	case task.Number != s.list.LastNumber+1:
		return newRejection("the next task number is %d, not %d", s.list.LastNumber+1, task.Number)
	case FindTask(s.list, task.Name) != nil:
		return newRejection("task %q already exists", task.Name)
	case 1+len(s.list.Tasks) >= MaxTaskCount:
		return newRejection("the cluster has its limit of %d tasks, the default task included; delete one first", MaxTaskCount)
	}
	s.replaceList(store, &ledgerpb.TaskList{
		Tasks: append(slices.Clone(s.list.Tasks), task), LastNumber: task.Number,
		MaxDeletedCounter: s.list.MaxDeletedCounter, SpentTimes: s.list.SpentTimes, DeletedSeries: s.list.DeletedSeries,
	})
	s.named[task.Number] = New()
	if view.HasFormat6() {
		s.upgradeFormat(store)
	}
	taskStore := GetKeyPrefix(task.Number).WrapStore(store)
	s.named[task.Number].applyAnnouncement(taskStore, view.Control.RequiresMargin)
	return s.named[task.Number].ApplyVoters(taskStore, view.Control.Voters)
}

func (s *Set) deleteTask(store kv.Store, deletion *ledgerpb.DeleteTask) error {
	deleted := s.named[deletion.Number]
	if deleted == nil {
		return nil
	}
	if deletion.OnlyIfEmpty && deleted.view.HasTask() {
		return newRejection("task %d is not empty", deletion.Number)
	}
	remaining := slices.DeleteFunc(slices.Clone(s.list.Tasks), func(task *ledgerpb.NamedTask) bool {
		return task.Number == deletion.Number
	})
	list := &ledgerpb.TaskList{
		Tasks: remaining, LastNumber: s.list.LastNumber, MaxDeletedCounter: s.list.MaxDeletedCounter, SpentTimes: s.list.SpentTimes,
	}
	list.MaxDeletedCounter = max(list.MaxDeletedCounter, deleted.view.Catalog.GetVersion(), deleted.view.Catalog.GetNextSeedId())
	if deleted.view.IsPrivate() {
		list.SpentTimes = addSpentTime(s.list, &deleted.view)
	}
	if deleted.view.HasFormat6() {
		list.DeletedSeries = addDeletedSeries(s.list.DeletedSeries, deleted.view.Control.Task)
	}
	s.replaceList(store, list)
	delete(s.named, deletion.Number)
	store.DeleteRange(GetKeyPrefix(deletion.Number).GetRange())
	return nil
}

func (s *Set) replaceList(store kv.Store, list *ledgerpb.TaskList) {
	s.list = list
	writeRecord(store, taskListKey, list)
}
