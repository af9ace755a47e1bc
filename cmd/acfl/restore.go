package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/storage/backup/repository"
)

// restoreResult has the event of one task, or with --all-tasks that of each.
type restoreResult struct {
	*api.Event
	Tasks []restoredTask `json:"tasks,omitempty"`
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
	}, flags.restoreBackups, func(output io.Writer, result restoreResult) {
		if result.Event != nil {
			printEvent(output, *result.Event)
		}
		for _, task := range result.Tasks {
			fmt.Fprintf(output, "%s\t%s\n", task.Name, task.Event.Description)
		}
	})
	command.Args = requireFileOrFlag("from", "from-task", "backup", "all-tasks")
	command.Flags().StringVar(&flags.destination, "from", "", "read the backup from `DESTINATION`")
	command.Flags().StringVar(&flags.sourceTask, "from-task", "", "`name` of the task whose backup is read (default: that of --task)")
	command.Flags().StringVar(&flags.backupID, "backup", "", "`ID` from \"acfl backups\" (default: the latest)")
	command.Flags().BoolVar(&flags.hasAllTasks, "all-tasks", false, "restore the latest backup of every task in DESTINATION")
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
	repositories, err := openBackups(call.ctx, f.destination)
	if err != nil {
		return result, err
	}
	name := cmp.Or(f.sourceTask, call.getTaskName())
	if f.hasAllTasks {
		name = api.DefaultTaskName
	}
	index := slices.IndexFunc(repositories, func(backups repository.Repository) bool { return backups.Task == name })
	if !f.hasAllTasks {
		if index < 0 {
			return result, fmt.Errorf("%s holds no backup of task %q; \"acfl backups\" lists the tasks for --from-task",
				f.destination, name)
		}
		event, err := f.restoreTask(call, call.admin, repositories[index])
		return restoreResult{Event: &event}, err
	}
	// The default task comes first, since it records the blocks for the others.
	if index > 0 {
		repositories[0], repositories[index] = repositories[index], repositories[0]
	}
	var failures []error
	for _, backups := range repositories {
		err := call.useTask(backups.Task, func(admin *client.Admin) error {
			event, err := f.restoreTask(call, admin, backups)
			result.Tasks = append(result.Tasks, restoredTask{backups.Task, event})
			return err
		})
		if err != nil {
			failures = append(failures, fmt.Errorf("task %s: %w", backups.Task, err))
		}
	}
	return result, errors.Join(failures...)
}

func (f *restoreFlags) sendBackup(call operatorCall, admin *client.Admin, backup io.Reader) (api.Event, error) {
	if f.replaces {
		return admin.Replace(call.ctx, backup)
	}
	return admin.Restore(call.ctx, backup)
}

func (f *restoreFlags) restoreTask(call operatorCall, admin *client.Admin, backups repository.Repository) (api.Event, error) {
	ids, err := backups.ListBackupIDs(call.ctx)
	if err != nil {
		return api.Event{}, err
	}
	if len(ids) == 0 || f.backupID != "" && !slices.Contains(ids, f.backupID) {
		return api.Event{}, fmt.Errorf("task %q has no backup %q; its backups are %v", backups.Task, f.backupID, ids)
	}
	reader, writer := call.openPipe()
	readErrors := make(chan error, 1)
	go func() {
		err := backups.ReadBackup(call.ctx, cmp.Or(f.backupID, ids[len(ids)-1]), writer)
		readErrors <- err
		writer.CloseWithError(err)
	}()
	event, err := f.sendBackup(call, admin, reader)
	reader.Close()
	if readErr := <-readErrors; err != nil && readErr != nil && !errors.Is(readErr, io.ErrClosedPipe) {
		err = readErr
	}
	return event, err
}
