package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/storage/backup/repository"
)

// keepAliveInterval bounds the silence of a restore from a slow destination. It must be below limits.transfer_timeout.
const keepAliveInterval = time.Second

// restoreResult has the event of one task, or with --all-tasks that of each.
type restoreResult struct {
	*api.Event
	Tasks        []restoredTask `json:"tasks,omitempty"`
	SkippedTasks []skippedTask  `json:"skipped_tasks,omitempty"`
}

type skippedTask struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

type restoredTask struct {
	Name  string    `json:"name"`
	Event api.Event `json:"event"`
}

type restoreFlags struct {
	destination, sourceTask, backupID  string
	hasAllTasks, replaces, isConfirmed bool
}

func newRestoreCommand() *cobra.Command {
	var flags restoreFlags
	command := defineOperatorCommand(&cobra.Command{
		Use:   "restore {FILE | --from DESTINATION}",
		Short: "Load a backup as the default task, or the one that --task names",
		Long: "Load a backup as the default task, or the one that --task names. Without --replace, that task must not exist.\n" +
			"The restore starts a new generation, so versions and group IDs never repeat.\n" +
			"If FILE is -, the backup is read from standard input.\n" + destinationHelp,
	}, flags.restoreBackups, printRestoreResult)
	command.Args = requireFileOrFlag("from", "from-task", "backup", "all-tasks")
	command.Flags().StringVar(&flags.destination, "from", "", "read the backup from `DESTINATION`")
	command.Flags().StringVar(&flags.sourceTask, "from-task", "", "`name` of the task whose backup is read (default: that of --task)")
	command.Flags().StringVar(&flags.backupID, "backup", "", "`ID` from \"acfl backups\" (default: the latest)")
	command.Flags().BoolVar(&flags.hasAllTasks, "all-tasks", false, "restore the latest backup of every task in DESTINATION that was not deleted")
	command.Flags().BoolVar(&flags.replaces, "replace", false,
		"give a live task the backup's groups, models and settings, and remove its later updates")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm --replace")
	for _, name := range []string{"task", "from-task", "backup"} {
		command.MarkFlagsMutuallyExclusive(name, "all-tasks")
	}
	return command
}

func (f *restoreFlags) restoreBackups(call operatorCall) (result restoreResult, _ error) {
	if f.replaces && !f.isConfirmed {
		target := fmt.Sprintf("task %q", call.getTaskName())
		if f.hasAllTasks {
			target = "every task of the destination"
		}
		return result, fmt.Errorf("--replace removes the updates that %s has accepted since the backup, and withdraws its models from all devices; "+
			"only a new backup can undo that; pass --yes to confirm", target)
	}
	if len(call.arguments) == 1 {
		file, err := call.openFile(call.arguments[0])
		if err != nil {
			return result, err
		}
		defer file.Close()
		event, err := f.sendBackup(call, call.admin, file)
		return restoreResult{Event: &event}, err
	}
	contents, err := openBackups(call.ctx, f.destination)
	if err != nil {
		return result, err
	}
	if f.hasAllTasks {
		return f.restoreAllTasks(call, contents)
	}
	name := cmp.Or(f.sourceTask, call.getTaskName())
	backups := contents.FindTask(name)
	if backups == nil {
		return result, fmt.Errorf("%s holds no backup of task %q; \"acfl backups\" lists the tasks for --from-task", f.destination, name)
	}
	event, err := f.restoreTask(call, call.admin, *backups)
	return restoreResult{Event: &event}, err
}

func (f *restoreFlags) restoreAllTasks(call operatorCall, contents repository.Contents) (result restoreResult, _ error) {
	// The default task comes first, since it records the blocks for the others.
	// Without an inventory, the tasks with the oldest backups are the likeliest to be deleted ones, and must not displace others.
	slices.SortStableFunc(contents.Tasks, func(left, right repository.TaskBackups) int {
		if left.Task == api.DefaultTaskName {
			return -1
		} else if right.Task == api.DefaultTaskName {
			return 1
		}
		return right.Latest.Time.Compare(left.Latest.Time)
	})
	var failures []error
	if contents.InventoryErr != nil {
		failures = append(failures, fmt.Errorf("the list of tasks is unknown: %w", contents.InventoryErr))
	}
	for _, backups := range contents.Tasks {
		if backups.SkipReason != "" {
			result.SkippedTasks = append(result.SkippedTasks, skippedTask{backups.Task, backups.SkipReason})
			continue
		}
		err := call.useTask(backups.Task, func(admin *client.Admin) error {
			event, err := f.restoreTask(call, admin, backups)
			if client.HasCode(err, api.CodeTaskConflict) && !f.replaces {
				if earlier := findRestoreEvent(call, admin, backups.Latest); earlier != nil {
					event, err = *earlier, nil
				}
			}
			if err == nil {
				result.Tasks = append(result.Tasks, restoredTask{backups.Task, event})
			}
			return err
		})
		if err != nil {
			failures = append(failures, fmt.Errorf("%s is not restored: %w", backups.Task, err))
		}
	}
	if len(failures) == 0 && len(result.Tasks) == 0 {
		failures = append(failures, fmt.Errorf("%s holds no backup of a live task; restore another one by --task", f.destination))
	}
	if len(failures) > 0 {
		printRestoreResult(call.command.ErrOrStderr(), result)
	}
	return result, errors.Join(failures...)
}

// findRestoreEvent returns nil unless the last restore of the live task is known to be that of backup.
func findRestoreEvent(call operatorCall, admin *client.Admin, backup repository.Summary) *api.Event {
	tasks, _ := call.listTasks()
	hasSeries := func(task api.TaskSummary) bool {
		return task.Name == backup.Task && task.ListBackupSeries()[0] == backup.Series
	}
	if !slices.ContainsFunc(tasks, hasSeries) {
		return nil
	}
	events, _ := admin.ListEvents(call.ctx, 0)
	for _, event := range slices.Backward(events) {
		if event.Type == api.EventRestore {
			var evidence struct {
				BackupVersion uint64 `json:"backup_version"`
			}
			if json.Unmarshal(event.Evidence, &evidence) == nil && evidence.BackupVersion == backup.Version {
				return &event
			}
			break
		}
	}
	return nil
}

func printRestoreResult(output io.Writer, result restoreResult) {
	if result.Event != nil {
		printEvent(output, *result.Event)
	}
	for _, task := range result.Tasks {
		fmt.Fprintf(output, "%s\t%s\n", task.Name, task.Event.Description)
	}
	for _, task := range result.SkippedTasks {
		fmt.Fprintf(output, "%s\tSkipped, since %s.\n", task.Name, task.Reason)
	}
}

func (f *restoreFlags) sendBackup(call operatorCall, admin *client.Admin, backup io.Reader) (api.Event, error) {
	if f.replaces {
		return admin.Replace(call.ctx, backup)
	}
	return admin.Restore(call.ctx, backup)
}

func (f *restoreFlags) restoreTask(call operatorCall, admin *client.Admin, backups repository.TaskBackups) (api.Event, error) {
	if f.backupID == "" && backups.LatestErr != nil {
		return api.Event{}, fmt.Errorf("task %q: %w; --backup can select one of %v", backups.Task, backups.LatestErr, backups.IDs)
	}
	if f.backupID != "" && !slices.Contains(backups.IDs, f.backupID) {
		return api.Event{}, errors.Join(
			fmt.Errorf("task %q has no backup %q; its backups are %v", backups.Task, f.backupID, backups.IDs), backups.LatestErr)
	}
	reader, writer := call.openPipe()
	readErrors := make(chan error, 1)
	go func() {
		err := backups.StreamBackup(call.ctx, cmp.Or(f.backupID, backups.Latest.ID), writer, time.Tick(keepAliveInterval))
		readErrors <- err
		writer.CloseWithError(err)
	}()
	// The node's timeout starts with the request, so that waits until the manifest is read.
	var event api.Event
	stream := bufio.NewReader(reader)
	_, err := stream.Peek(1)
	if err == nil {
		event, err = f.sendBackup(call, admin, stream)
	}
	reader.Close()
	if readErr := <-readErrors; err != nil && readErr != nil && !errors.Is(readErr, io.ErrClosedPipe) {
		err = readErr
	}
	return event, err
}
