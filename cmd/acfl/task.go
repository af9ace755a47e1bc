package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newTaskCommand() *cobra.Command {
	show := defineOperatorCommand(&cobra.Command{Use: "show", Short: "Show the task and its tensors"},
		func(call operatorCall) (api.Task, error) { return call.admin.GetTask(call.ctx) }, printTask)
	list := defineOperatorCommand(&cobra.Command{Use: "list", Short: "List the cluster's tasks"},
		func(call operatorCall) (api.TaskList, error) { return call.admin.ListTasks(call.ctx) }, printTaskList)
	return newParentCommand("task", "Create, show, list, compare, end or delete tasks",
		newTaskCreateCommand(), show, list, newTaskCompareCommand(), newTaskEndCommand(), newTaskDeleteCommand())
}

func newTaskEndCommand() *cobra.Command {
	command := defineOperation(&cobra.Command{
		Use:   "end NAME",
		Short: "Refuse a task's check-ins and new updates, and keep its data",
		Long: `Refuse a task's check-ins and new updates with task_ended. Acknowledged updates are still applied, and its data stays.
"acfl settings set ended=false --task NAME" reverses it.`,
	}, func(operatorCall) (api.Operation, error) { return buildSettingsOperation([]string{"ended=true"}) })
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if err := api.ValidateTaskName(arguments[0]); err != nil {
			return err
		}
		return command.Flags().Set("task", arguments[0])
	}
	return command
}

func newTaskDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a named task with its models, updates, clients and events",
		Long:  `Delete a named task with its models, updates, clients and events. Only a backup can restore it.`,
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion")
	return defineOperatorCommand(command, func(call operatorCall) (map[string]string, error) {
		name := call.arguments[0]
		if !*isConfirmed {
			return nil, fmt.Errorf("deleting task %q destroys its models and cannot be undone; pass --yes to confirm", name)
		}
		return map[string]string{"deleted": name}, call.admin.DeleteTask(call.ctx, name)
	}, func(output io.Writer, result map[string]string) {
		fmt.Fprintf(output, "Task %q is deleted\n", result["deleted"])
	})
}

func (call operatorCall) listTasks() ([]api.TaskSummary, error) {
	list, err := call.admin.ListTasks(call.ctx)
	return list.Tasks, err
}

func printTaskList(output io.Writer, list api.TaskList) {
	fmt.Fprintln(output, "NAME\tSTATE\tID\tVERSION\tUPDATES\tCLIENTS\tGROUPS")
	for _, t := range list.Tasks {
		state := "training"
		if t.TaskID == "" {
			state = "no model"
		} else if t.StalledEpoch != 0 {
			state = "stalled"
		} else if t.Ended {
			state = "ended"
		} else if t.TransitionGroupCount > 0 {
			state = "in transition"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\t%d\t%d\n", t.Name, state,
			cmp.Or(t.TaskID, "-"), t.Version, t.AcceptedUpdateCount, t.ClientCount, t.GroupCount)
	}
}

func printTask(output io.Writer, schema api.Task) {
	fmt.Fprintf(output, "Task %s: %d trainable parameters, signature size %d\n", schema.TaskID, schema.ParameterCount, schema.SignatureSize)
	if schema.Privacy != nil {
		fmt.Fprintf(output, "Privacy: %s\n", describePrivacy(*schema.Privacy))
	}
	if schema.Graph != nil {
		fmt.Fprintf(output, "Graph: %d bytes, SHA-256 %s\n", schema.Graph.ByteCount, schema.Graph.SHA256)
	}
	fmt.Fprintln(output, "TENSOR\tDTYPE\tSHAPE\tTRAINABLE\tALIASES\tSTATISTIC\tEXTERNAL")
	for _, t := range schema.Tensors {
		fmt.Fprintf(output, "%q\t%s\t%v\t%t\t%q\t%s\t%.16s\n",
			t.Name, t.DType, t.Shape, t.Trainable, t.Aliases, cmp.Or(t.Statistic, api.StatisticNone), cmp.Or(t.SHA256, "-"))
	}
}
