package repository

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// Commands with random values of keepCount run in turn, and some end before they write the inventory.
func TestExactlyTheBackupsThatNoCommandHasDeletedAreLost(t *testing.T) {
	series := Series{TaskID: "task"}
	listTasks := func(context.Context) (api.TaskList, error) {
		return api.TaskList{Tasks: []api.TaskSummary{{Name: api.DefaultTaskName, TaskID: series.TaskID}}}, nil
	}
	listLostIDs := func(store memoryStore) []string {
		return require.Value(ReadContents(t.Context(), store)).FindTask(api.DefaultTaskName).LostIDs
	}
	for seed := range uint64(40) {
		random, store := rand.New(rand.NewPCG(seed, 0)), newMemoryStore()
		r := store.getRepository()
		// No command deletes the backup of an earlier task with the name.
		require.Value(r.WriteBackup(t.Context(), testTask{series: Series{TaskID: "earlier"}}.writeBackup, 1))
		// Until the command of the last backup has recorded its result, its keepCount excuses any earlier loss.
		isSettled := false
		for version := range uint64(12) {
			keepCount, isFull := random.IntN(6), random.IntN(5) == 0
			var change Change
			if isFull && keepCount > 0 && version > 0 {
				change = Change{DeletedIDs: require.Value(r.FreeSpace(t.Context(), []Series{series}, keepCount))}
			} else {
				isSettled = false
				change.BackupID = require.Value(r.WriteBackup(t.Context(), testTask{version: version, series: series}.writeBackup, keepCount)).ID
				if keepCount > 0 {
					change.DeletedIDs = require.Value(r.Prune(t.Context(), []Series{series}, keepCount))
				}
			}
			lostIDs := listLostIDs(store)
			require.True(t, len(lostIDs) == 0, "seed %d: with an outdated inventory %v are lost", seed, lostIDs)
			if random.IntN(3) == 0 {
				continue
			}
			require.NoError(t, WriteInventory(t.Context(), store, map[string]Change{r.Task: change}, listTasks))
			require.True(t, len(listLostIDs(store)) == 0, "seed %d: an intact store has lost backups", seed)
			if isSettled = isSettled || change.BackupID != ""; !isSettled {
				continue
			}
			for _, id := range require.Value(r.ListBackupIDs(t.Context())) {
				damaged := store.copyObjects()
				maps.DeleteFunc(damaged.objects, func(key string, _ []byte) bool {
					return key == r.getRunKey(id+markerSuffix) || key == r.getRunKey(id+manifestSuffix)
				})
				lostIDs := listLostIDs(damaged)
				require.True(t, slices.Equal(lostIDs, []string{id}), "seed %d: %v are lost, expected %s", seed, lostIDs, id)
			}
		}
	}
}

// No command writes the inventory after the deletion, as if each were killed or a concurrent one wrote an outdated copy.
func TestInterruptedDeletionInAFullStoreIsNoLoss(t *testing.T) {
	full, series := newMemoryStore(), []Series{{TaskID: "task"}}
	writeBackup := func(store memoryStore, version uint64, keepCount int) string {
		task := newLargeTask(version)
		task.series = series[0]
		return require.Value(store.getRepository().WriteBackup(t.Context(), task.writeBackup, keepCount)).ID
	}
	var change Change
	for version := range uint64(3) {
		change.BackupID = writeBackup(full, version, 3)
	}
	require.NoError(t, WriteInventory(t.Context(), full, map[string]Change{api.DefaultTaskName: change}, func(context.Context) (api.TaskList, error) {
		return api.TaskList{Tasks: []api.TaskSummary{{Name: api.DefaultTaskName, TaskID: "task"}}}, nil
	}))
	for maxOperationCount, isComplete := int64(0), false; !isComplete; maxOperationCount++ {
		store := full.copyObjects()
		requireNoLoss := func() {
			t.Helper()
			lostIDs := require.Value(ReadContents(t.Context(), store)).FindTask(api.DefaultTaskName).LostIDs
			require.True(t, len(lostIDs) == 0, "after %d operations %v are lost", maxOperationCount, lostIDs)
		}
		var operationCount atomic.Int64
		crashing := store
		crashing.intercept = func(string, string) error {
			if operationCount.Add(1) > maxOperationCount {
				return context.Canceled
			}
			return nil
		}
		_, err := crashing.getRepository().FreeSpace(t.Context(), series, 1)
		isComplete = err == nil
		requireNoLoss()
		require.Value(store.getRepository().FreeSpace(t.Context(), series, 1))
		requireNoLoss()
		require.True(t, store.findKey("version 0")+store.findKey("version 1") == "", "a deleted backup has left an object")
		writeBackup(store, 3, 1)
		require.Value(store.getRepository().Prune(t.Context(), series, 1))
		requireNoLoss()
		runs := require.Value(store.getRepository().listRuns(t.Context()))
		require.True(t, len(runs) == 1, "the runs %v remain, expected 1", runs)
	}
}

func TestDeletionByASlowerConcurrentRunIsNoLoss(t *testing.T) {
	store, task := newMemoryStore(), testTask{series: Series{TaskID: "task"}}
	r, series := store.getRepository(), []Series{task.series}
	listTasks := func(ctx context.Context) (api.TaskList, error) {
		return api.TaskList{Tasks: []api.TaskSummary{{Name: r.Task, TaskID: task.series.TaskID}}}, ctx.Err()
	}
	require.Value(r.WriteBackup(t.Context(), task.writeBackup, 2))
	// A later run ends while this one waits for the cluster, and its inventory stays.
	require.Value(r.WriteBackup(t.Context(), func(ctx context.Context, knownDigests blob.Manifest, output io.Writer) error {
		change := Change{BackupID: require.Value(r.WriteBackup(ctx, task.writeBackup, 2)).ID}
		change.DeletedIDs = require.Value(r.Prune(ctx, series, 2))
		require.NoError(t, WriteInventory(ctx, store, map[string]Change{r.Task: change}, listTasks))
		return task.writeBackup(ctx, knownDigests, output)
	}, 2))
	deletedIDs := require.Value(r.Prune(t.Context(), series, 2))
	lostIDs := require.Value(ReadContents(t.Context(), store)).FindTask(r.Task).LostIDs
	require.True(t, len(deletedIDs) == 1 && len(lostIDs) == 0, "%v are deleted and %v lost, expected 1 and 0", deletedIDs, lostIDs)
}

func TestOnlyADamagedReplacementOfTheInventoryFailsItsWrite(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		store := newMemoryStore()
		writer := store
		writer.intercept = func(operation, key string) error {
			if operation != "get" || key != inventoryKey {
				return nil
			} else if isDamaged {
				return store.Put(t.Context(), key, []byte("damaged"))
			}
			return writeDocument(t.Context(), store, key, inventory{FormatVersion: formatVersion})
		}
		err := WriteInventory(t.Context(), writer, nil, func(context.Context) (api.TaskList, error) {
			return api.TaskList{Tasks: []api.TaskSummary{{Name: api.DefaultTaskName, TaskID: "task"}}}, nil
		})
		require.True(t, (err != nil) == isDamaged, "isDamaged is %t, and the error %v", isDamaged, err)
	}
}

// writeRecordedBackup adds a backup of the live task without deletions, and writes the inventory.
func writeRecordedBackup(t *testing.T, store memoryStore, version uint64) string {
	task := newLargeTask(version)
	task.series = Series{TaskID: "task"}
	id := require.Value(store.getRepository().WriteBackup(t.Context(), task.writeBackup, 0)).ID
	require.NoError(t, WriteInventory(t.Context(), store, map[string]Change{api.DefaultTaskName: {BackupID: id}},
		func(context.Context) (api.TaskList, error) {
			return api.TaskList{Tasks: []api.TaskSummary{{Name: api.DefaultTaskName, TaskID: "task"}}}, nil
		}))
	return id
}

func TestDeletionByAnOvertakenRunIsNoLoss(t *testing.T) {
	store, task := newMemoryStore(), testTask{series: Series{TaskID: "task"}}
	writeRecordedBackup(t, store, 0)
	require.Value(store.getRepository().WriteBackup(t.Context(), task.writeBackup, 2))
	writeRecordedBackup(t, store, 1)
	deletedIDs := require.Value(store.getRepository().Prune(t.Context(), []Series{task.series}, 2))
	require.True(t, len(deletedIDs) == 1, "%v are deleted, expected 1", deletedIDs)
	lostIDs := require.Value(ReadContents(t.Context(), store)).FindTask(api.DefaultTaskName).LostIDs
	require.True(xfail.Mark(t), len(lostIDs) == 0, "%v are lost", lostIDs)
}

func TestEarlierBackupWithoutItsMarkerAndAnObjectIsLost(t *testing.T) {
	store := newMemoryStore()
	id := writeRecordedBackup(t, store, 0)
	writeRecordedBackup(t, store, 1)
	delete(store.objects, store.getRepository().getRunKey(id+markerSuffix))
	delete(store.objects, store.findKey("version 0"))
	lostIDs := require.Value(ReadContents(t.Context(), store)).FindTask(api.DefaultTaskName).LostIDs
	require.True(xfail.Mark(t), slices.Equal(lostIDs, []string{id}), "%v are lost, expected %s", lostIDs, id)
}
