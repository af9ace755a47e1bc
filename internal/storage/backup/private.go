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

// addBackupTime returns the form of task that a backup stores. sealTime is no later than the seal of the captured epoch.
func addBackupTime(task *ledgerpb.Task, sealTime time.Time) *ledgerpb.Task {
	if task = proto.CloneOf(task); task.Windows != nil {
		task.Windows.BackupUnixMilliseconds = sealTime.UnixMilli()
	}
	return task
}

// skipLostWindows prepares the state of a private task for a restore at now.
//
// The original task may have run until now. It may have released the sums in the backup, and a second release with other
// noise would spend their budget again, so they are removed as by a rollback. It may also have accepted
// updates in every window since, so those windows count as used by every client.
func skipLostWindows(state *ledgerpb.CreateTask, taskName string, now time.Time) (removedUpdateCount uint64, _ error) {
	if originalName := cmp.Or(state.Task.Name, api.DefaultTaskName); taskName != originalName {
		return 0, api.NewProblem(api.CodeOperationRejected,
			"the backup of the private task %q cannot be restored as %q, since a copy would spend its clients' budget a second time", originalName, taskName)
	}
	windows := state.Task.Windows
	elapsedMilliseconds := uint64(max(now.UnixMilli()-windows.BackupUnixMilliseconds, 0))
	schedule := ledger.DecodeSchedule(windows).SkipTime(state.Catalog.TaskTimeMilliseconds, elapsedMilliseconds)
	windows.OffsetMilliseconds, windows.RestoredWindow, windows.BackupUnixMilliseconds = schedule.OffsetMilliseconds, schedule.RestoredWindow, 0
	for _, record := range state.Catalog.Seeds {
		seed, err := grouping.UnmarshalSeed(record.Id, record.State, nil)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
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
