package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/storage/backup/repository"
	"github.com/acfl/acfl/internal/storage/objectstore"
)

type backupList struct {
	Backups []repository.Summary `json:"backups"`
}

func newBackupsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backups DESTINATION",
		Short: "List or verify the backups in a directory or a bucket",
		Long:  "List the complete backups of each task, oldest first. It needs no cluster.\n" + destinationHelp,
	}
	verifies := command.Flags().Bool("verify", false, "read every backup, and fail if one is damaged")
	return defineCommand(command, func(ctx context.Context, arguments []string) (backupList, error) {
		return listBackups(ctx, arguments[0], *verifies)
	}, func(output io.Writer, list backupList) {
		fmt.Fprintln(output, "TASK\tBACKUP\tTIME\tVERSION\tBYTES")
		for _, backup := range list.Backups {
			fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\n", backup.Task, backup.ID,
				backup.Time.Format(time.RFC3339), backup.Version, backup.ByteCount)
		}
	})
}

// openBackups returns a repository for each task that has a backup at destination.
func openBackups(ctx context.Context, destination string) (repositories []repository.Repository, _ error) {
	store, err := objectstore.Open(destination, os.Getenv)
	if err != nil {
		return nil, err
	}
	tasks, err := repository.ListTasks(ctx, store)
	if err == nil && len(tasks) == 0 {
		err = fmt.Errorf("%s holds no backup", destination)
	}
	for _, task := range tasks {
		repositories = append(repositories, repository.Repository{Store: store, Task: task})
	}
	return repositories, err
}

func listBackups(ctx context.Context, destination string, verifies bool) (list backupList, _ error) {
	repositories, err := openBackups(ctx, destination)
	if err != nil {
		return list, err
	}
	var failures []error
	for _, backups := range repositories {
		ids, err := backups.ListBackupIDs(ctx)
		failures = append(failures, err)
		for _, id := range ids {
			summary, err := backups.ReadSummary(ctx, id)
			if err == nil && verifies {
				err = backups.ReadBackup(ctx, id, io.Discard)
			}
			// Without --verify, a damaged manifest must not hide the intact backups.
			if err != nil && (verifies || !errors.Is(err, repository.ErrDamaged)) {
				failures = append(failures, fmt.Errorf("backup %s of task %s: %w", id, backups.Task, err))
			} else if err == nil {
				list.Backups = append(list.Backups, summary)
			}
		}
	}
	return list, errors.Join(failures...)
}
