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
	verifies := command.Flags().Bool("verify", false, "read every backup, and fail if one is damaged or lost, or if a live task has none")
	return defineCommand(command, func(ctx context.Context, arguments []string) (backupList, error) {
		return listBackups(ctx, arguments[0], *verifies, command.ErrOrStderr())
	}, func(output io.Writer, list backupList) {
		fmt.Fprintln(output, "TASK\tBACKUP\tTIME\tVERSION\tBYTES\tTASK ID")
		for _, backup := range list.Backups {
			fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\t%s\n", backup.Task, backup.ID,
				backup.Time.Format(time.RFC3339), backup.Version, backup.ByteCount, backup.TaskID)
		}
	})
}

// openBackups fails if destination has no task.
func openBackups(ctx context.Context, destination string) (repository.Contents, error) {
	store, err := objectstore.Open(destination, os.Getenv)
	if err != nil {
		return repository.Contents{}, err
	}
	contents, err := repository.ReadContents(ctx, store)
	if err == nil && len(contents.Tasks) == 0 {
		err = fmt.Errorf("%s holds no backup", destination)
	}
	return contents, err
}

// listBackups prints the damage that it finds to warnings unless it verifies, since that must not hide the intact backups.
func listBackups(ctx context.Context, destination string, verifies bool, warnings io.Writer) (list backupList, _ error) {
	contents, err := openBackups(ctx, destination)
	if err != nil {
		return list, err
	}
	failures, damage := []error{}, []error{contents.InventoryErr}
	for _, task := range contents.Tasks {
		if task.LatestErr != nil && task.SkipReason == "" {
			damage = append(damage, fmt.Errorf("task %s: %w", task.Task, task.LatestErr))
		}
		for _, id := range task.LostIDs {
			damage = append(damage, fmt.Errorf("backup %s of task %s is lost", id, task.Task))
		}
		summaries, readErrors := task.ReadSummaries(ctx, verifies)
		list.Backups = append(list.Backups, summaries...)
		for _, err := range readErrors {
			if errors.Is(err, repository.ErrDamaged) {
				damage = append(damage, err)
			} else {
				failures = append(failures, err)
			}
		}
	}
	if verifies || len(list.Backups) == 0 {
		failures = append(failures, damage...)
	} else if err := errors.Join(damage...); err != nil {
		fmt.Fprintln(warnings, "Warning:", err)
	}
	return list, errors.Join(failures...)
}
