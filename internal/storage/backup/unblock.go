package backup

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
)

// clearLiftedBlocks clears each block in entries for which defaultLedger records an unblock that satisfies ledger.IsBlockLifted.
func clearLiftedBlocks(defaultLedger *replicated.Ledger, entries []*ledgerpb.ClientEntry) error {
	for _, entry := range entries {
		restored := entry.Client
		if !restored.GetBlocked() {
			continue
		}
		current, err := defaultLedger.GetView().ReadClient(defaultLedger.Replica, entry.Key)
		if err != nil {
			return err
		}
		if ledger.IsBlockLifted(restored, current) {
			restored.Blocked, restored.BlockChangeUnixMilliseconds = false, current.BlockChangeUnixMilliseconds
		}
	}
	return nil
}

// clearUntimedBlocks handles the blocks of release 0.3.0 or earlier in the backup that ends with state. An unblock of
// those releases left no record. But if the backup is of a live task's own past, the live records are the later ones.
func clearUntimedBlocks(
	ctx context.Context, defaultLedger *replicated.Ledger, state *ledgerpb.CreateTask, entries []*ledgerpb.ClientEntry,
) error {
	if len(entries) == 0 {
		return nil
	}
	source := defaultLedger
	if list, _ := defaultLedger.GetTaskList(); ledger.FindTask(list, state.Task.Name) != nil {
		source = defaultLedger.SelectTask(ledger.FindTask(list, state.Task.Name).Number)
	}
	if isOwnPast, err := isPastOfTask(ctx, state, source); err != nil || !isOwnPast {
		return err
	}
	for _, entry := range entries {
		current, err := source.GetView().ReadClient(source.Replica, entry.Key)
		if err != nil {
			return err
		}
		if !current.Blocked {
			entry.Client.Blocked, entry.Client.BlockChangeUnixMilliseconds = false, current.BlockChangeUnixMilliseconds
		}
	}
	return nil
}

// isPastOfTask reports whether the history of the task in replica passes through state.
// It does not if the task was created separately, or was restored from an earlier backup of the same origin.
func isPastOfTask(ctx context.Context, state *ledgerpb.CreateTask, replica *replicated.Ledger) (isPast bool, _ error) {
	view, backup := replica.GetView(), state.Catalog
	if task := view.Control.Task; task.GetId() != state.Task.Id || task.GetOriginId() != state.Task.OriginId ||
		view.Catalog.Version < backup.Version || view.Catalog.EventCount < backup.EventCount ||
		view.Counters.Accepted < state.Counters.GetAcceptedUpdateCount() {
		return false, nil
	}
	snapshot, err := replica.ReadSnapshot(ctx)
	if err != nil {
		return false, err
	}
	isPast = true
	err = view.ScanEvents(snapshot, 0, func(event *ledgerpb.Event) bool {
		var evidence struct {
			BackupVersion   uint64  `json:"backup_version"`
			ReplacedVersion *uint64 `json:"replaced_version"`
		}
		// A replacement keeps the client records.
		isFork := event.Type == string(api.EventRestore) && json.Unmarshal(event.Evidence, &evidence) == nil &&
			evidence.ReplacedVersion == nil && evidence.BackupVersion < backup.Version && backup.Version < event.Version
		isPast = !isFork && (event.Sequence <= backup.EventCount) == (event.Version <= backup.Version)
		return isPast
	})
	return isPast, errors.Join(err, snapshot.Close())
}
