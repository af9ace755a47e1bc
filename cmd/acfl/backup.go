package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/storage/backup/repository"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/objectstore"
)

const destinationHelp = "DESTINATION is a directory, or s3://BUCKET/PREFIX with $" + objectstore.EndpointVariable +
	", $" + objectstore.AccessKeyVariable + " and $" + objectstore.SecretKeyVariable + "."

// maxBackupRunCount bounds the runs for one backup to a destination. Each failure of its node takes one.
const maxBackupRunCount = 5

// backupResult has either File and ByteCount, or Backups.
type backupResult struct {
	File      string       `json:"file,omitempty"`
	ByteCount int64        `json:"byte_count,omitempty"`
	Backups   []keptBackup `json:"backups,omitempty"`
	// OtherTasks are the tasks that the backup does not hold.
	OtherTasks []string `json:"other_tasks,omitempty"`
}

type keptBackup struct {
	repository.Result
	DeletedIDs []string `json:"deleted_ids,omitempty"`
}

type backupFlags struct {
	destination string
	// keepCount is 0 without --keep.
	keepCount   int
	hasAllTasks bool
}

func newBackupCommand() *cobra.Command {
	var flags backupFlags
	command := defineOperatorCommand(&cobra.Command{
		Use:   "backup {FILE | --to DESTINATION}",
		Short: "Write an online backup of one task, or of all",
		Long: "Write a backup that holds every update acknowledged before the call, read it back and verify it.\n" +
			"FILE is replaced only by a complete backup. If FILE is -, the backup goes to standard output and the result to standard error.\n" +
			destinationHelp + "\nIt keeps several backups of each task, and receives only the chunks that it lacks.\n" +
			"If the node that serves it fails, the backup continues through another endpoint.",
	}, flags.writeBackups, printBackupResult)
	command.Args = requireFileOrFlag("to", "keep", "all-tasks")
	command.Flags().StringVar(&flags.destination, "to", "", "add the backup to `DESTINATION`")
	command.Flags().IntVar(&flags.keepCount, "keep", 0,
		"then delete all but the last `COUNT` backups of the task from DESTINATION (default: delete none)")
	command.Flags().BoolVar(&flags.hasAllTasks, "all-tasks", false, "back up every task that has a model")
	command.MarkFlagsMutuallyExclusive("task", "all-tasks")
	return command
}

// requireFileOrFlag accepts either one argument, or the flag called name. Only the latter allows dependentNames.
func requireFileOrFlag(name string, dependentNames ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		expectedCount := 1
		if command.Flags().Changed(name) {
			expectedCount = 0
		}
		for _, dependent := range dependentNames {
			if command.Flags().Changed(dependent) && expectedCount == 1 {
				return fmt.Errorf("--%s requires --%s DESTINATION in place of FILE", dependent, name)
			}
		}
		if len(arguments) != expectedCount {
			return fmt.Errorf("expected %d arguments, got %q; usage: %s", expectedCount, arguments, command.UseLine())
		}
		if expectedCount == 1 && isDestination(arguments[0]) {
			return fmt.Errorf("FILE is %q, expected a file; for a directory or a bucket, use --%s DESTINATION", arguments[0], name)
		}
		return nil
	}
}

// isDestination reports whether path is a URL or an existing directory.
func isDestination(path string) bool {
	info, err := os.Stat(path)
	return isURL(path) || path != standardStreamPath && err == nil && info.IsDir()
}

// getTaskName returns the name of the selected task.
func (call operatorCall) getTaskName() string {
	_, name, _ := strings.Cut(call.target.Endpoints[0], api.TasksPath)
	return cmp.Or(strings.Trim(name, "/"), api.DefaultTaskName)
}

// useTask calls use with an Admin of the task called name.
func (call operatorCall) useTask(name string, use func(*client.Admin) error) error {
	if name == call.getTaskName() {
		return use(call.admin)
	}
	admin, err := call.target.newAdmin(api.FormatTaskURLs(call.target.ClusterEndpoints, name), operatorRetryTimeout)
	if err != nil {
		return err
	}
	defer admin.Close()
	return use(admin)
}

func (f *backupFlags) writeBackups(call operatorCall) (result backupResult, _ error) {
	if f.keepCount < 1 && call.command.Flags().Changed("keep") {
		return result, fmt.Errorf("--keep is %d, expected at least 1", f.keepCount)
	}
	tasks, err := call.listTasks()
	if err != nil {
		return result, err
	}
	var names []string
	series := map[string][]repository.Series{}
	for _, task := range tasks {
		series[task.Name] = task.ListBackupSeries()
		if task.TaskID != "" && f.hasAllTasks {
			names = append(names, task.Name)
		} else if task.TaskID != "" && task.Name != call.getTaskName() {
			result.OtherTasks = append(result.OtherTasks, task.Name)
		}
	}
	if len(call.arguments) == 1 {
		result.File = call.arguments[0]
		result.ByteCount, err = writeBackupFile(call, result.File)
		return result, err
	}
	if !f.hasAllTasks {
		names = []string{call.getTaskName()}
	}
	store, err := objectstore.Open(f.destination, os.Getenv)
	if err != nil {
		return result, err
	}
	// A task that fails, such as a stalled one, does not prevent the backups of the others.
	outcomes := make([]backupOutcome, len(names))
	for index, name := range names {
		outcomes[index].repository = repository.Repository{Store: store, Task: name}
		f.addBackup(call, &outcomes[index])
	}
	f.repeatWithFreedSpace(call, outcomes, series)
	var failures []error
	for index, outcome := range outcomes {
		if outcome.err != nil {
			failures = append(failures, fmt.Errorf("task %s: %w", names[index], outcome.err))
		}
		if outcome.Task = names[index]; outcome.ID != "" || len(outcome.DeletedIDs) > 0 {
			result.Backups = append(result.Backups, outcome.keptBackup)
		}
	}
	if err := writeInventory(call, store, outcomes); err != nil {
		failures = append(failures, fmt.Errorf("record the list of tasks: %w", err))
	}
	if len(failures) > 0 && len(result.Backups) > 0 {
		printBackupResult(call.command.ErrOrStderr(), result)
	}
	return result, errors.Join(failures...)
}

// backupOutcome has an ID once the backup is complete.
type backupOutcome struct {
	keptBackup
	repository repository.Repository
	err        error
}

func writeInventory(call operatorCall, store objectstore.Store, outcomes []backupOutcome) error {
	changes := map[string]repository.Change{}
	for _, outcome := range outcomes {
		changes[outcome.repository.Task] = repository.Change{BackupID: outcome.ID, DeletedIDs: outcome.DeletedIDs}
	}
	return repository.WriteInventory(call.ctx, store, changes, call.admin.ListTasks)
}

// repeatWithFreedSpace applies --keep to the tasks whose backups the destination did not store, and then repeats those.
func (f *backupFlags) repeatWithFreedSpace(call operatorCall, outcomes []backupOutcome, series map[string][]repository.Series) {
	var repeated []*backupOutcome
	for index := range outcomes {
		if outcome := &outcomes[index]; f.keepCount > 0 && errors.Is(outcome.err, repository.ErrNotStored) {
			var err error
			outcome.DeletedIDs, err = outcome.repository.FreeSpace(call.ctx, series[outcome.repository.Task], f.keepCount)
			if outcome.err = errors.Join(outcome.err, err); err == nil {
				repeated = append(repeated, outcome)
			}
		}
	}
	for _, outcome := range repeated {
		f.addBackup(call, outcome)
	}
}

// writeWithFailover follows an interrupted run with another, which a ready node serves and which reuses the stored chunks.
func (f *backupFlags) writeWithFailover(call operatorCall, admin *client.Admin, backups repository.Repository) (repository.Result, error) {
	var writtenByteCount int64
	for runCount := 1; ; runCount++ {
		result, err := backups.WriteBackup(call.ctx, func(ctx context.Context, knownDigests blob.Manifest, output io.Writer) error {
			return admin.BackupIncrementally(ctx, knownDigests, output)
		}, f.keepCount)
		result.WrittenByteCount += writtenByteCount
		if !errors.Is(err, client.ErrBackupInterrupted) || runCount == maxBackupRunCount {
			return result, err
		}
		// This request is repeated until an election has ended.
		if _, listErr := call.listTasks(); listErr != nil {
			return result, errors.Join(err, listErr)
		}
		fmt.Fprintf(call.command.ErrOrStderr(), "Continuing the backup of task %s after: %v\n", backups.Task, err)
		writtenByteCount = result.WrittenByteCount
	}
}

func (f *backupFlags) addBackup(call operatorCall, outcome *backupOutcome) {
	outcome.err = call.useTask(outcome.repository.Task, func(admin *client.Admin) error {
		result, err := f.writeWithFailover(call, admin, outcome.repository)
		if errors.Is(err, repository.ErrNotStored) {
			return fmt.Errorf("%w; the destination needs space for one backup more than --keep", err)
		} else if err != nil {
			return err
		}
		var deletedIDs []string
		if f.keepCount > 0 {
			deletedIDs, err = outcome.repository.Prune(call.ctx, result.AllSeries, f.keepCount)
		}
		// Prune names the backups of FreeSpace again, as it deletes their manifests.
		deletedIDs = slices.Sorted(slices.Values(slices.Concat(outcome.DeletedIDs, deletedIDs)))
		outcome.keptBackup = keptBackup{result, slices.Compact(deletedIDs)}
		if err = errors.Join(err, recordVerifiedBackup(call.ctx, admin, result.Time)); err != nil {
			return fmt.Errorf("backup %s is complete, but then: %w", result.ID, err)
		}
		return nil
	})
}

// writeBackupFile records the backup as verified unless it goes to standard output, which cannot be read back.
func writeBackupFile(call operatorCall, path string) (byteCount int64, _ error) {
	var counter byteCounter
	startTime := time.Now()
	err := call.writeFile(path, func(file io.Writer) error { return call.admin.Backup(call.ctx, io.MultiWriter(file, &counter)) })
	if err != nil || path == standardStreamPath {
		return int64(counter), err
	}
	file, err := call.openFile(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := backupframe.VerifyStream(file); err != nil {
		return 0, fmt.Errorf("read %s back: %w", path, err)
	}
	// The backup before an upgrade is from a release without that endpoint.
	if err := recordVerifiedBackup(call.ctx, call.admin, startTime); err != nil && !client.HasCode(err, api.CodeNotFound) {
		return 0, fmt.Errorf("%s is complete, but then: %w", path, err)
	}
	return int64(counter), nil
}

func recordVerifiedBackup(ctx context.Context, admin *client.Admin, startTime time.Time) error {
	return admin.RecordVerifiedBackup(ctx, api.VerifiedBackup{AgeSeconds: time.Since(startTime).Seconds()})
}

func printBackupResult(output io.Writer, result backupResult) {
	if result.File != "" {
		fmt.Fprintf(output, "Wrote %s (%d bytes)\n", result.File, result.ByteCount)
	} else if len(result.Backups) == 0 {
		fmt.Fprintln(output, "No task has a model")
	}
	for _, backup := range result.Backups {
		if backup.ID != "" {
			fmt.Fprintf(output, "Verified backup %s of task %s: %d bytes, of which %d were new\n",
				backup.ID, backup.Task, backup.ByteCount, backup.WrittenByteCount)
		}
		if len(backup.DeletedIDs) > 0 {
			fmt.Fprintf(output, "Deleted %s of task %s\n", strings.Join(backup.DeletedIDs, ", "), backup.Task)
		}
		if backup.DamagedObjectCount > 0 {
			fmt.Fprintf(output, "Earlier backups had %d damaged objects; run \"acfl backups DESTINATION --verify\"\n",
				backup.DamagedObjectCount)
		}
	}
	if len(result.OtherTasks) > 0 {
		fmt.Fprintf(output, "Each other task needs its own backup: %s\n", strings.Join(result.OtherTasks, ", "))
	}
}
