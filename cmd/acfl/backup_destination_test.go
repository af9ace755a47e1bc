package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/objectstore"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) createNamedTask(name string) {
	path := writeTestFile(c.t, filepath.Join(c.t.TempDir(), "model"), encodeTensors(newWeight(0), newBias(0)))
	queryCluster[api.Task](c, "task", "create", path, "--task", name, "--signature-size", testSignatureSize)
}

func (c *testCluster) requireTaskNames(expected ...string) {
	c.t.Helper()
	var names []string
	for _, task := range queryCluster[api.TaskList](c, "task", "list").Tasks {
		if task.TaskID != "" {
			names = append(names, task.Name)
		}
	}
	slices.Sort(names)
	require.True(c.t, slices.Equal(names, expected), "the cluster has the tasks %v, expected %v", names, expected)
}

func requireBackupCount(t *testing.T, destination string, expected int) {
	t.Helper()
	listed := executeJSON[backupList](t, "backups", destination, "--verify").Backups
	require.True(t, len(listed) == expected, "the destination has %v, expected %d backups", listed, expected)
}

func TestBackupDeletesOnlyWhatKeepSelects(t *testing.T) {
	t.Parallel()
	c, destination := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	for range 8 {
		c.requireOutput("Verified", "backup", "--to", destination)
	}
	requireBackupCount(t, destination, 8)

	// Each of these tasks has the name and the model of an earlier one.
	other := startTestCluster(t, 1, nil)
	other.createTask()
	for range 2 {
		other.createNamedTask("emoji")
		for range 2 {
			other.requireOutput("Verified", "backup", "--all-tasks", "--to", destination, "--keep", 1)
		}
		other.requireOutput("deleted", "task", "delete", "emoji", "--yes")
	}
	requireBackupCount(t, destination, 8+1+2)

	// A restored task continues its series.
	other.requireOutput("restored", "restore", "--from", destination, "--task", "emoji")
	other.requireOutput("Deleted", "backup", "--task", "emoji", "--to", destination, "--keep", 1)
	requireBackupCount(t, destination, 8+1+2)
}

func TestRestoreOfAllTasksSkipsOnlyDeletedOnes(t *testing.T) {
	t.Parallel()
	source, destination := startTestCluster(t, 1, nil), t.TempDir()
	backUp := []any{"backup", "--all-tasks", "--to", destination, "--keep", 7}
	source.createTask()
	source.createNamedTask("voice")
	source.createNamedTask("trial")
	source.requireOutput("Verified", backUp...)
	source.requireOutput("deleted", "task", "delete", "trial", "--yes")
	source.requireOutput("Verified", backUp...)

	// The schedule of a new cluster runs before its tasks are restored.
	partial := startTestCluster(t, 1, nil)
	partial.requireOutput("No task has a model", backUp...)
	partial.requireOutput("restored", "restore", "--from", destination)
	partial.requireOutput("Verified", backUp...)

	target := startTestCluster(t, 1, nil)
	target.requireOutput("trial Skipped, since it was deleted", "restore", "--all-tasks", "--from", destination)
	target.requireTaskNames("default", "voice")
	target.requireOutput("restored", "restore", "--from", destination, "--task", "trial")
}

// The verification passes exactly if the restore succeeds, and a restore that omits a task names it.
func TestVerifiedDestinationRestores(t *testing.T) {
	t.Parallel()
	source, original := startTestCluster(t, 1, nil), t.TempDir()
	source.createNamedTask("emoji")
	source.createNamedTask("voice")
	source.requireOutput("Verified", "backup", "--all-tasks", "--to", original)
	backups := queryCluster[backupResult](source, "backup", "--all-tasks", "--to", original).Backups
	latest := filepath.Join("emoji", "backups", backups[0].ID)
	removeAll := func(root, pattern string) (err error) {
		for _, path := range require.Value(filepath.Glob(filepath.Join(root, pattern))) {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return err
	}
	moveBehindLink := func(path string) error {
		moved := filepath.Join(t.TempDir(), "moved")
		return errors.Join(os.Rename(path, moved), os.Symlink(moved, path))
	}
	copyTask := func(root, name string) error {
		return os.CopyFS(filepath.Join(root, name), os.DirFS(filepath.Join(root, "emoji")))
	}
	for name, test := range map[string]struct {
		change    func(root string) error
		isDamaged bool
	}{
		"lost markers": {func(root string) error { return removeAll(root, "emoji/backups/*.marker") }, false},
		"no inventory": {func(root string) error { return removeAll(root, "acfl.inventory") }, false},
		"linked task":  {func(root string) error { return moveBehindLink(filepath.Join(root, "emoji")) }, false},
		"copies": {func(root string) error {
			return errors.Join(copyTask(root, "emoji.old"), copyTask(root, "emoji-2"), os.Symlink("emoji", filepath.Join(root, "latest")))
		}, false},
		"foreign files": {func(root string) error {
			return errors.Join(os.Symlink("missing", filepath.Join(root, "dangling")), os.Symlink("loop", filepath.Join(root, "loop")),
				os.MkdirAll(filepath.Join(root, "\xff", "backups"), 0o700), os.MkdirAll(filepath.Join(root, "notes", "backups"), 0o700),
				os.WriteFile(filepath.Join(root, latest+".manifest.old"), nil, 0o600))
		}, false},
		"lost manifest":  {func(root string) error { return removeAll(root, latest+".manifest") }, true},
		"lost run":       {func(root string) error { return removeAll(root, latest+".*") }, true},
		"lost directory": {func(root string) error { return removeAll(root, "emoji") }, true},
		"renamed directory": {func(root string) error {
			return errors.Join(copyTask(root, "emoji.old"), removeAll(root, "emoji"), removeAll(root, "acfl.inventory"))
		}, true},
		"lost marker and objects": {func(root string) error {
			return errors.Join(removeAll(root, "emoji/backups/*.marker"), removeAll(root, "emoji/objects"))
		}, true},
		"lost manifests and inventory": {func(root string) error {
			return errors.Join(removeAll(root, "emoji/backups/*.manifest"), removeAll(root, "acfl.inventory"))
		}, true},
	} {
		for _, task := range queryCluster[api.TaskList](source, "task", "list").Tasks[1:] {
			source.requireOutput("deleted", "task", "delete", task.Name, "--yes")
		}
		destination := t.TempDir()
		require.NoError(t, errors.Join(os.CopyFS(destination, os.DirFS(original)), test.change(destination)))
		_, verifyErr := executeCommand(t, "backups", destination, "--verify")
		_, restoreErr := source.tryCommand("restore", "--all-tasks", "--from", destination)
		for _, err := range []error{verifyErr, restoreErr} {
			require.True(t, (err != nil) == test.isDamaged && (err == nil || strings.Contains(fmt.Sprint(err), "emoji")),
				"%s: the verification returned %v, and the restore %v", name, verifyErr, restoreErr)
		}
		if test.isDamaged {
			source.requireTaskNames("voice")
		} else {
			source.requireTaskNames("emoji", "voice")
		}
	}
}

func TestEmptyClusterDeclaresNoTaskDeleted(t *testing.T) {
	t.Parallel()
	source, target, destination := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil), t.TempDir()
	source.createNamedTask("emoji")
	source.requireOutput("Verified", "backup", "--all-tasks", "--to", destination)
	// Release 0.4.0 wrote no inventory.
	require.NoError(t, os.Remove(filepath.Join(destination, "acfl.inventory")))
	target.requireFailure("task_not_found", "backup", "--task", "emoji", "--to", destination)
	target.requireOutput("restored", "restore", "--all-tasks", "--from", destination)
	target.requireTaskNames("emoji")
}

func TestNewClusterDeclaresNoUnrecordedTaskDeleted(t *testing.T) {
	t.Parallel()
	source, target, destination := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil), t.TempDir()
	source.createTask()
	source.createNamedTask("emoji")
	source.requireOutput("Verified", "backup", "--all-tasks", "--to", destination)
	// Release 0.4.0 wrote no inventory.
	require.NoError(t, os.Remove(filepath.Join(destination, "acfl.inventory")))
	target.requireOutput("restored", "restore", "--from", destination)
	for range 2 {
		target.requireOutput("Verified", "backup", "--all-tasks", "--to", destination)
	}
	target.requireOutput("restored", "restore", "--all-tasks", "--from", destination, "--replace", "--yes")
	target.requireTaskNames("default", "emoji")
}

func TestLossStaysOnRecordUntilItsTaskHasALaterBackup(t *testing.T) {
	t.Parallel()
	c, destination := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	c.createNamedTask("emoji")
	c.createNamedTask("swipe")
	c.createNamedTask("trial")
	c.requireOutput("Verified", "backup", "--all-tasks", "--to", destination)
	id := queryCluster[backupResult](c, "backup", "--task", "swipe", "--to", destination).Backups[0].ID
	c.requireOutput("deleted", "task", "delete", "trial", "--yes")
	for _, path := range []string{"emoji", "trial", "swipe/backups/" + id + ".marker", "swipe/backups/" + id + ".manifest"} {
		require.NoError(t, os.RemoveAll(filepath.Join(destination, path)))
	}
	for _, name := range []string{"emoji", "swipe"} {
		c.requireOutput("Verified", "backup", "--to", destination)
		_, err := executeCommand(t, "backups", destination, "--verify")
		require.ErrorContains(t, err, "of task "+name+" is lost")
		c.requireOutput("Verified", "backup", "--task", name, "--to", destination)
	}
	requireBackupCount(t, destination, 3+1+2)
}

func TestVerificationReportsLossOfEarlierBackup(t *testing.T) {
	t.Parallel()
	c, destination := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	id := queryCluster[backupResult](c, "backup", "--to", destination).Backups[0].ID
	c.requireOutput("Verified", "backup", "--to", destination)
	for _, suffix := range []string{".marker", ".manifest"} {
		require.NoError(t, os.Remove(filepath.Join(destination, "default", "backups", id+suffix)))
	}
	_, err := executeCommand(t, "backups", destination, "--verify")
	require.ErrorContains(t, err, id+" of task default is lost")

	// A command ends between its deletions and its write of the inventory.
	c.requireOutput("Verified", "backup", "--to", destination)
	path := filepath.Join(destination, "acfl.inventory")
	outdated := require.Value(os.ReadFile(path))
	c.requireOutput("Deleted", "backup", "--to", destination, "--keep", 2)
	writeTestFile(t, path, outdated)
	requireBackupCount(t, destination, 2)
}

func TestTaskDeletedBeforeFirstBackupOfRestoredClusterStaysDeleted(t *testing.T) {
	t.Parallel()
	for _, hasInventory := range []bool{true, false} {
		first, second, destination := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil), t.TempDir()
		first.createTask()
		for _, name := range []string{"restored", "replaced", "awaited"} {
			first.createNamedTask(name)
		}
		first.requireOutput("Verified", "backup", "--all-tasks", "--to", destination)
		if !hasInventory {
			require.NoError(t, os.Remove(filepath.Join(destination, "acfl.inventory")))
		}
		// The deletion of another task with the name, or of a copy under another name, is not that of the task awaited.
		for _, name := range []string{"replaced", "awaited", "copy"} {
			second.createNamedTask(name)
		}
		second.requireOutput("restored", "restore", "--from", destination, "--task", "restored")
		second.requireOutput("restored", "restore", "--from", destination, "--task", "replaced", "--replace", "--yes")
		second.requireOutput("restored", "restore", "--from", destination, "--task", "copy", "--from-task", "awaited", "--replace", "--yes")
		for _, name := range []string{"restored", "replaced", "awaited", "copy"} {
			second.requireOutput("deleted", "task", "delete", name, "--yes")
		}
		second.requireOutput("No task", "backup", "--all-tasks", "--to", destination)
		second.requireOutput("Skipped", "restore", "--all-tasks", "--from", destination)
		second.requireTaskNames("awaited", "default")
	}
}

func TestRepeatedRestoreOfAllTasksContinuesTheEarlierOne(t *testing.T) {
	t.Parallel()
	source, target, destination := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil), t.TempDir()
	source.createTask()
	source.createNamedTask("emoji")
	source.requireOutput("Verified", "backup", "--all-tasks", "--to", destination)
	target.requireOutput("restored", "restore", "--from", destination)
	for range 2 {
		target.requireOutput("restored", "restore", "--all-tasks", "--from", destination)
	}
	target.requireTaskNames("default", "emoji")
	// Neither the original task nor the restore of an earlier backup stands for the latest backup.
	source.requireFailure("task_conflict", "restore", "--all-tasks", "--from", destination)
	source.contributeUpdate(0, "alice")
	source.requireOutput("Verified", "backup", "--to", destination)
	target.requireFailure("default is not restored", "restore", "--all-tasks", "--from", destination)
}

func TestKeepDeletesTheBackupsThatReplacedARecreatedTask(t *testing.T) {
	t.Parallel()
	first, second, destination := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil), t.TempDir()
	first.createTask()
	first.requireOutput("Verified", "backup", "--to", destination)
	second.createTask()
	second.requireOutput("restored", "restore", "--from", destination, "--replace", "--yes")
	second.requireOutput("Verified", "backup", "--to", destination, "--keep", 2)
	requireBackupCount(t, destination, 2)
	// A replacement by its own backup keeps the task's series.
	second.requireOutput("restored", "restore", "--from", destination, "--replace", "--yes")
	second.requireOutput("Deleted", "backup", "--to", destination, "--keep", 1)
	requireBackupCount(t, destination, 1)
}

func TestPruningKeepsLinksAndForeignFiles(t *testing.T) {
	t.Parallel()
	c, destination := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	directory := filepath.Join(destination, "default")
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o700), os.Symlink(t.TempDir(), filepath.Join(directory, "backups"))))
	id := queryCluster[backupResult](c, "backup", "--to", destination).Backups[0].ID
	paths := []string{filepath.Join(directory, "backups", id+".manifest.saved"), filepath.Join(directory, "objects", id, "notes")}
	for _, path := range paths {
		writeTestFile(t, path, nil)
	}
	c.requireOutput("Deleted "+id, "backup", "--to", destination, "--keep", 1)
	requireBackupCount(t, destination, 1)
	for _, path := range paths {
		readTestFile(t, path)
	}
}

// tickingStore sends two ticks during each read of an object.
type tickingStore struct {
	objectstore.Store
	ticks chan time.Time
}

func (s tickingStore) Get(ctx context.Context, key string) ([]byte, error) {
	if strings.Contains(key, "/objects/") {
		s.ticks <- time.Time{}
		s.ticks <- time.Time{}
	}
	return s.Store.Get(ctx, key)
}

func TestRestoreAcceptsTheRecordsThatBridgeASlowDestination(t *testing.T) {
	t.Parallel()
	c, destination := startTestCluster(t, 1, nil), t.TempDir()
	c.createTask()
	c.requireOutput("Verified", "backup", "--to", destination)
	backups := require.Value(openBackups(t.Context(), destination)).Tasks[0]
	var plain, bridged bytes.Buffer
	require.NoError(t, backups.ReadBackup(t.Context(), backups.Latest.ID, &plain))
	slow := tickingStore{backups.Store, make(chan time.Time)}
	backups.Store = slow
	require.NoError(t, backups.StreamBackup(t.Context(), backups.Latest.ID, &bridged, slow.ticks))
	require.True(t, bridged.Len() > plain.Len(), "the ticks have added no byte to %d", plain.Len())
	path := writeTestFile(t, filepath.Join(t.TempDir(), "backup"), bridged.Bytes())
	c.requireOutput("restored", "restore", path, "--task", "copy")
	c.requireOutput("restored", "restore", path, "--replace", "--yes")
}

func TestRestoreAsTheDefaultTaskGivesANewTaskID(t *testing.T) {
	t.Parallel()
	source, path := startTestCluster(t, 1, nil), filepath.Join(t.TempDir(), "backup")
	source.createNamedTask("emoji")
	source.requireOutput("Wrote", "backup", path, "--task", "emoji")
	var ids []string
	for range 2 {
		target := startTestCluster(t, 1, nil)
		target.requireOutput("restored", "restore", path)
		ids = append(ids, queryCluster[api.TaskList](target, "task", "list").Tasks[0].TaskID)
	}
	require.True(t, ids[0] != ids[1], "both tasks have the ID %s", ids[0])
}
