package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

type backupResult struct {
	File      string `json:"file"`
	ByteCount int64  `json:"byte_count"`
	// OtherTasks are the tasks that the backup does not hold.
	OtherTasks []string `json:"other_tasks,omitempty"`
}

func newBackupCommand() *cobra.Command {
	return defineOperatorCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Write an online backup of one task",
		Long:  "Write a backup that holds every update acknowledged before the call. FILE is replaced only by a complete backup.\nIf FILE is -, the backup goes to standard output and the result to standard error.",
	}, func(call operatorCall) (backupResult, error) {
		otherTasks, err := listOtherTasks(call)
		if err != nil {
			return backupResult{}, err
		}
		var counter byteCounter
		err = call.writeFile(call.arguments[0], func(file io.Writer) error { return call.admin.Backup(call.ctx, io.MultiWriter(file, &counter)) })
		return backupResult{File: call.arguments[0], ByteCount: int64(counter), OtherTasks: otherTasks}, err
	}, func(output io.Writer, result backupResult) {
		fmt.Fprintf(output, "Wrote %s (%d bytes)\n", result.File, result.ByteCount)
		if len(result.OtherTasks) > 0 {
			fmt.Fprintf(output, "Each other task needs its own backup: %s\n", strings.Join(result.OtherTasks, ", "))
		}
	})
}

func listOtherTasks(call operatorCall) (names []string, _ error) {
	tasks, err := call.listTasks()
	if len(tasks) < 2 {
		return nil, err
	}
	selected, err := call.admin.GetTask(call.ctx)
	for _, task := range tasks {
		if task.TaskID != "" && task.TaskID != selected.TaskID {
			names = append(names, task.Name)
		}
	}
	return names, err
}

func newRestoreCommand() *cobra.Command {
	return defineOperatorCommand(&cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup as the default task, or the one that --task names",
		Long:  "Load a backup as the default task, or the one that --task names. That task must not exist.\nThe restore starts a new generation, so versions and group IDs never repeat.\nIf FILE is -, the backup is read from standard input.",
	}, func(call operatorCall) (api.Event, error) {
		file, err := call.openFile(call.arguments[0])
		if err != nil {
			return api.Event{}, err
		}
		defer file.Close()
		return call.admin.Restore(call.ctx, file)
	}, printEvent)
}
