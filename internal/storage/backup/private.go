package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// getCountedTime returns a wall time up to which the task time of view, and of every later one, has been counted.
// It can be long before now, since only the leader's seals count time, and the next one makes up for the others.
func getCountedTime(view *ledger.View, now time.Time) time.Time {
	if counted := view.Control.Task.GetWindows().GetCountedUnixMilliseconds(); counted != 0 {
		return time.UnixMilli(min(counted, now.UnixMilli()))
	}
	return now
}

// encodePrivateState returns the form of a private task's state that a backup stores. countedTime is from getCountedTime.
func encodePrivateState(state *ledgerpb.CreateTask, countedTime time.Time) (*ledgerpb.CreateTask, error) {
	state = proto.CloneOf(state)
	state.Task.Windows.BackupUnixMilliseconds = countedTime.UnixMilli()
	for _, record := range state.Catalog.Seeds {
		seed, err := grouping.UnmarshalSeed(record.Id, record.State, nil)
		if err != nil {
			return nil, err
		}
		seed.GetState().Aggregator.AddBackupNoise()
		record.State = seed.MarshalState()
	}
	return state, nil
}

// skipLostWindows prepares the state of a private task for a restore at now.
//
// The original task may have run until now, and accepted updates in every window since, so those windows count as used by every client.
// It may also have released the sums in the backup. Without backup noise a sum has no budget for a second release,
// so it is removed as by a rollback.
func skipLostWindows(state *ledgerpb.CreateTask, taskName string, now time.Time) (removedUpdateCount uint64, _ error) {
	if originalName := cmp.Or(state.Task.Name, api.DefaultTaskName); taskName != originalName {
		return 0, api.NewProblem(api.CodeOperationRejected,
			"the backup of the private task %q cannot be restored as %q, since a copy would spend its clients' budget a second time",
			originalName, taskName)
	}
	windows := state.Task.Windows
	elapsedMilliseconds := uint64(max(now.UnixMilli()-windows.BackupUnixMilliseconds, 0))
	schedule := ledger.DecodeSchedule(windows).SkipTime(state.Catalog.TaskTimeMilliseconds, elapsedMilliseconds)
	windows.OffsetMilliseconds, windows.RestoredWindow, windows.BackupUnixMilliseconds = schedule.OffsetMilliseconds, schedule.RestoredWindow, 0
	windows.CountedUnixMilliseconds = now.UnixMilli()
	for _, record := range state.Catalog.Seeds {
		seed, err := grouping.UnmarshalSeed(record.Id, record.State, nil)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if seed.GetState().Aggregator.HasBackupNoise() {
			continue
		}
		seed.GetState().Aggregator.RemoveWindows()
		removedUpdateCount += record.BufferedUpdateCount
		record.State, record.RemovedUpdateCount, record.BufferedUpdateCount = seed.MarshalState(), record.RemovedUpdateCount+record.BufferedUpdateCount, 0
		record.Vectors = slices.DeleteFunc(record.Vectors, func(vector *ledgerpb.NamedVector) bool {
			return slices.Contains(aggregator.Private{}.ListVectorNames(), vector.Name)
		})
	}
	return removedUpdateCount, nil
}

// skipSpentWindows counts the windows that the task reached before its deletion from list as used by every client.
func skipSpentWindows(state *ledgerpb.CreateTask, list *ledgerpb.TaskList) {
	spentMilliseconds := ledger.GetSpentMilliseconds(list, state.Task)
	windows, taskTime := state.Task.Windows, state.Catalog.TaskTimeMilliseconds
	if reached := taskTime + windows.OffsetMilliseconds; spentMilliseconds > reached {
		schedule := ledger.DecodeSchedule(windows).SkipTime(taskTime, spentMilliseconds-reached)
		windows.OffsetMilliseconds, windows.RestoredWindow = schedule.OffsetMilliseconds, schedule.RestoredWindow
	}
}
