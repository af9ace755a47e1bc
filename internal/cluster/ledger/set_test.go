package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func buildAddTask(number uint64, name string) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_AddTask{AddTask: &ledgerpb.NamedTask{Number: number, Name: name}}}
}

func buildDeleteTask(number uint64, onlyIfEmpty bool) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_DeleteTask{DeleteTask: &ledgerpb.DeleteTask{Number: number, OnlyIfEmpty: onlyIfEmpty}}}
}

func addressCommand(encoded []byte, taskNumber uint64) *ledgerpb.Command {
	command := require.Value(decodeCommand(encoded))
	command.TaskNumber = taskNumber
	return command
}

func TestNamedTaskHasTheStateOfADefaultTaskUnderItsPrefixUntilDeleted(t *testing.T) {
	source, h := newHarness(t), newHarness(t)
	source.expectDecision(source.buildAccept("a", 1, "body", 1), Accepted)
	source.runEpoch()
	source.expectDecision(source.buildAccept("b", 1, "body", 2), Accepted)
	defaultRecords := h.dumpStore()
	h.expectApplied(buildAddTask(1, "first"))
	h.expectApplied(buildAddTask(2, "second"))
	for _, encoded := range source.log {
		h.expectApplied(addressCommand(encoded, 1))
		h.expectApplied(addressCommand(encoded, 2))
	}
	expectTasks := func(numbers ...uint64) {
		t.Helper()
		expected, actual := maps.Clone(defaultRecords), h.dumpStore()
		for _, number := range numbers {
			for key, value := range source.dumpStore() {
				expected[string(GetKeyPrefix(number))+key] = value
			}
		}
		if delete(actual, string(taskListKey)); !maps.Equal(actual, expected) {
			t.Fatalf("the store has the keys %q, expected those of tasks %v", slices.Sorted(maps.Keys(actual)), numbers)
		}
	}
	expectTasks(1, 2)
	h.expectRejected(buildDeleteTask(1, true))
	h.expectApplied(buildDeleteTask(1, false))
	expectTasks(2)

	// A leader change can repeat any earlier command.
	h.expectRejected(buildAddTask(1, "first"))
	for _, encoded := range source.log {
		h.expectRejected(addressCommand(encoded, 1))
	}
	h.expectApplied(buildAddTask(3, "first"))
	h.expectApplied(buildDeleteTask(1, false))
	require.NoError(t, h.set.ApplyVoters(h.store, []uint64{1, 2}))

	loaded := NewSet()
	require.NoError(t, loaded.Load(h.store))
	if second := loaded.GetLedger(2); !proto.Equal(loaded.list, h.set.list) ||
		len(second.view.UnsealedBatches) != 1 || second.view.Control.Generation != 2 ||
		loaded.GetLedger(1) != nil || len(loaded.GetLedger(3).view.Control.Voters) != 2 ||
		len(loaded.defaultLedger.view.UnsealedBatches) != 0 {
		t.Errorf("loaded the list %v, and task 2 with %v", loaded.list, second.view.Control)
	}
	if !IsTaskDeleted(loaded.list, 1) ||
		slices.ContainsFunc([]uint64{0, 2, 3, 4}, func(number uint64) bool { return IsTaskDeleted(loaded.list, number) }) {
		t.Errorf("expected only task 1 to be deleted in %v", loaded.list)
	}
}

func TestAddTaskRejectsADuplicateNameAndAnExcessTask(t *testing.T) {
	h := newEmptyHarness(t)
	for number := uint64(1); number < MaxTaskCount; number++ {
		h.expectApplied(buildAddTask(number, fmt.Sprint(number)))
		h.expectRejected(buildAddTask(number+1, "1"))
	}
	h.expectRejected(buildAddTask(MaxTaskCount, "excess"))
	if h.GetView().Control.FormatVersion != FormatVersion {
		t.Error("release 0.2.0 could open a store that has named tasks")
	}
}
