package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newReleaseCommand() *cobra.Command {
	status := defineOperatorCommand(&cobra.Command{Use: "status", Short: "Show each group's release check, and why a release is held"},
		func(call operatorCall) (api.GroupList, error) { return call.admin.ListGroups(call.ctx) }, printReleases)
	pause, _ := newReleaseControlCommand(api.EventPause, "Release only what an operator approves; training and trials continue")
	resume, _ := newReleaseControlCommand(api.EventResume, "Reverse a pause")
	approve, operation := newReleaseControlCommand(api.EventApprove, "Serve the last model that passed its trial during a pause")
	approve.Flags().BoolVar(&operation.IsForced, "force", false,
		"serve the latest candidate instead, even if it is held or has had no trial")
	return newParentCommand("release", "Inspect, pause, resume or approve releases", status, pause, resume, approve)
}

// newReleaseControlCommand returns "TYPE", and the operation to which further flags can be bound.
func newReleaseControlCommand(eventType api.EventType, short string) (*cobra.Command, *api.Operation) {
	command, operation := &cobra.Command{Use: string(eventType), Short: short}, &api.Operation{Type: eventType}
	group := command.Flags().String("group", "", "the ID or name of one `group` (default: all groups)")
	return defineOperation(command, func(call operatorCall) (_ api.Operation, err error) {
		if command.Flags().Changed("group") {
			operation.Group, err = call.resolveGroup("--group", *group)
		}
		return *operation, err
	}), operation
}

func printReleases(output io.Writer, list api.GroupList) {
	fmt.Fprintln(output, "GROUP\tNAME\tSTATE\tRELEASED VERSION\tLAST TRIAL\tCLIENTS\tLOSS CHANGE\tREASON")
	for _, group := range list.Groups {
		lastTrial := "-\t-\t-"
		if trial := group.Release.LastTrial; trial != nil {
			lastTrial = fmt.Sprintf("%s\t%d\t%+.3g", trial.Verdict, trial.ClientCount, trial.LossChange)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\n", group.GetLabel().FormatID(), cmp.Or(group.Name, "-"),
			group.Release.State, group.ReleasedVersion, lastTrial, group.Release.Reason)
	}
}
