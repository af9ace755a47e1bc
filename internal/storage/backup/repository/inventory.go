package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/objectstore"
)

// inventoryKey is no valid name of a task.
const inventoryKey = "acfl.inventory"

// inventory tells a deleted task from a live one, and a lost backup from one that never existed. No backup depends on it.
//
// Each command replaces it without a lock. An outdated one is safe, since an entry says nothing about later backups.
type inventory struct {
	FormatVersion int                       `json:"format_version"`
	Tasks         map[string]inventoryEntry `json:"tasks"`
}

type inventoryEntry struct {
	// Series is that of the live task. It is zero if the task was deleted.
	Series    Series   `json:"series,omitzero"`
	BackupIDs []string `json:"backup_ids"`
	// SettledID is the last backup whose command has recorded BackupIDs after its own deletions.
	SettledID string `json:"settled_id,omitempty"`
}

// TaskBackups describes what a store has, or should have, under one name.
type TaskBackups struct {
	Repository
	// IDs are those of ListBackupIDs. LostIDs are those of backups that were complete, and that no command has deleted.
	IDs, LostIDs []string
	// Latest describes the last of IDs, unless LatestErr says why that cannot stand for the task.
	Latest    Summary
	LatestErr error
	// SkipReason is set if these are not the backups of a live task.
	SkipReason string

	runs    []run
	listErr error
}

// Contents is the one reading of a store from which backups are listed, verified and restored.
type Contents struct {
	// Tasks is sorted by name.
	Tasks []TaskBackups
	// InventoryErr is set if the inventory is damaged, so that Tasks can lack a live task or have a deleted one.
	InventoryErr error

	inventory inventory
}

// ReadContents fails only if the store is unreadable. No directory's damage or content affects another's element of Tasks.
func ReadContents(ctx context.Context, store objectstore.Store) (contents Contents, _ error) {
	rootNames, err := store.ListRoot(ctx)
	if err != nil {
		return contents, err
	}
	// The inventory is read before the runs are listed, so it has no backup that is later than the listing.
	if slices.Contains(rootNames, inventoryKey) {
		var stored inventory
		if err := readDocument(ctx, store, inventoryKey, &stored, &stored.FormatVersion); err == nil {
			contents.inventory = stored
		} else if contents.InventoryErr = err; !errors.Is(err, ErrDamaged) {
			return contents, err
		}
	}
	names := slices.Collect(maps.Keys(contents.inventory.Tasks))
	for _, name := range rootNames {
		if directory, isDirectory := strings.CutSuffix(name, "/"); isDirectory {
			names = append(names, directory)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		task := TaskBackups{Repository: Repository{store, name}}
		if task.runs, task.listErr = task.listRuns(ctx); task.listErr == nil {
			task.IDs, task.listErr = task.selectBackupIDs(ctx, task.runs)
		}
		// Another program's directory, such as lost+found, can be unreadable.
		isUnreadableTask := task.listErr != nil && api.ValidateTaskName(name) == nil
		if len(task.runs) > 0 || isUnreadableTask || contents.inventory.Tasks[name].Series != (Series{}) {
			contents.Tasks = append(contents.Tasks, task)
		}
	}
	for index := range contents.Tasks {
		contents.classifyTask(ctx, &contents.Tasks[index])
	}
	return contents, ctx.Err()
}

// FindTask returns nil if the store has nothing under name.
func (c Contents) FindTask(name string) *TaskBackups {
	if index := slices.IndexFunc(c.Tasks, func(task TaskBackups) bool { return task.Task == name }); index >= 0 {
		return &c.Tasks[index]
	}
	return nil
}

// classifyTask sets the fields of task that follow from its latest manifest and the inventory.
func (c Contents) classifyTask(ctx context.Context, task *TaskBackups) {
	if task.LatestErr = task.listErr; task.listErr != nil {
		return
	}
	entry, isRecorded := c.inventory.Tasks[task.Task]
	latestID, recordedID := getLast(task.IDs), getLast(entry.BackupIDs)
	isRecorded = isRecorded && latestID <= recordedID
	for _, id := range entry.BackupIDs {
		if !slices.Contains(task.IDs, id) && !task.isPrunable(ctx, id, entry) {
			task.LostIDs = append(task.LostIDs, id)
		}
	}
	var latest manifest
	if latestID < recordedID {
		task.LatestErr = fmt.Errorf("%w: its latest backup %s is missing", ErrDamaged, recordedID)
	} else if latestID == "" {
		task.LatestErr = errors.New("it has no complete backup")
	} else {
		latest, task.LatestErr = task.readManifest(ctx, latestID+manifestSuffix)
	}
	task.Latest = latest.Summary
	task.Latest.Task, task.Latest.ID = task.Task, latestID
	// A directory can be a copy of another, or a link to it.
	isCopy := task.LatestErr == nil && latest.Task != task.Task
	switch {
	case isRecorded && entry.Series != Series{}:
		if task.LatestErr == nil && latest.Series != entry.Series {
			task.LatestErr = fmt.Errorf("it has no complete backup; %s is of an earlier task with its name", latestID)
		}
	case isCopy && (c.FindTask(latest.Task) != nil || c.inventory.Tasks != nil):
		task.SkipReason = fmt.Sprintf("its directory has the backups of task %s", latest.Task)
	case isRecorded:
		task.SkipReason = "it was deleted before the last backup command"
	case isCopy:
		task.LatestErr = fmt.Errorf("its directory has the backups of task %s, and needs that name", latest.Task)
	case latestID == "" && api.ValidateTaskName(task.Task) != nil:
		task.SkipReason = "no task can have that name"
	}
}

// isPrunable reports whether a deletion explains the absence of the backup id that entry lists.
//
// A deletion removes the marker first. It removes the manifest only after a later backup whose manifest announces it.
func (t *TaskBackups) isPrunable(ctx context.Context, id string, entry inventoryEntry) bool {
	if slices.ContainsFunc(t.runs, func(listed run) bool { return listed.id == id && listed.hasMarker }) {
		return false
	}
	// Deletions proceed from the oldest run, so the remainder of one that entry has not recorded also explains the earlier ones.
	if slices.ContainsFunc(t.runs, func(listed run) bool {
		isRemainder := listed.hasManifest && !slices.Contains(t.IDs, listed.id) && listed.id < getLast(t.IDs)
		return isRemainder && listed.id >= id && (slices.Contains(entry.BackupIDs, listed.id) || listed.id > getLast(entry.BackupIDs))
	}) {
		return true
	}
	first, _ := slices.BinarySearch(t.IDs, id)
	for _, laterID := range t.IDs[first:] {
		// An ID is the start of a run, so a lower one can complete later.
		if laterID <= entry.SettledID && slices.Contains(entry.BackupIDs, laterID) {
			continue
		}
		// An unreadable manifest is reported by itself, or has just been deleted.
		m, err := t.readManifest(ctx, laterID+manifestSuffix)
		if err != nil || m.KeepCount == nil || 0 < *m.KeepCount && *m.KeepCount <= len(t.IDs)-first {
			return true
		}
	}
	return false
}

func getLast(ids []string) string {
	if len(ids) == 0 {
		return ""
	}
	return ids[len(ids)-1]
}

// Change is what a command has done to the backups of one task.
type Change struct {
	// BackupID is empty unless it has completed a backup.
	BackupID string
	// DeletedIDs are sorted.
	DeletedIDs []string
}

// WriteInventory records which tasks of the store are live, and that those in changes should have a backup.
// It calls listTasks after it has read the store, so a new task does not count as deleted.
func WriteInventory(
	ctx context.Context, store objectstore.Store, changes map[string]Change,
	listTasks func(context.Context) (api.TaskList, error),
) error {
	contents, err := ReadContents(ctx, store)
	if err != nil {
		return err
	}
	list, err := listTasks(ctx)
	// A new, empty cluster says nothing about the tasks of an earlier one.
	hasModel := func(task api.TaskSummary) bool { return task.TaskID != "" }
	if err != nil || contents.inventory.Tasks == nil && !slices.ContainsFunc(list.Tasks, hasModel) && len(list.DeletedSeries) == 0 {
		return err
	}
	next, liveSeries := inventory{formatVersion, map[string]inventoryEntry{}}, map[string]Series{}
	for _, live := range list.Tasks {
		if hasModel(live) {
			liveSeries[live.Name] = live.ListBackupSeries()[0]
			if _, isRequested := changes[live.Name]; isRequested {
				next.Tasks[live.Name] = inventoryEntry{Series: liveSeries[live.Name]}
			}
		}
	}
	for _, task := range contents.Tasks {
		entry, isRecorded := contents.inventory.Tasks[task.Task]
		series, isLive := liveSeries[task.Task]
		// A task that the cluster lacks and has not deleted may still await its restore.
		if isLive || slices.Contains(list.DeletedSeries[task.Task], cmp.Or(entry.Series, task.Latest.Series)) {
			entry.Series = series
		} else if !isRecorded {
			continue
		}
		switch isDeleted := entry.Series == (Series{}); {
		case task.listErr != nil:
		case isDeleted && len(task.runs) == 0:
			continue
		// The ID of a new backup exceeds only those that exist, so it can be below a lost one.
		case isDeleted || changes[task.Task].BackupID != "":
			entry.BackupIDs, entry.SettledID = task.IDs, changes[task.Task].BackupID
		default:
			// A loss stays on record until the task has a later backup, or a deletion has passed it.
			lostIDs := slices.DeleteFunc(task.LostIDs, func(id string) bool { return id <= getLast(changes[task.Task].DeletedIDs) })
			entry.BackupIDs = slices.Sorted(slices.Values(slices.Concat(task.IDs, lostIDs)))
		}
		next.Tasks[task.Task] = entry
	}
	if err = writeDocument(ctx, store, inventoryKey, next); errors.Is(err, ErrDamaged) {
		// A concurrent command can replace it before it is read back.
		var other inventory
		err = readDocument(ctx, store, inventoryKey, &other, &other.FormatVersion)
	}
	return err
}
