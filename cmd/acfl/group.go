package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newGroupsCommand() *cobra.Command {
	return defineOperatorCommand(&cobra.Command{
		Use:   "groups",
		Short: "List the live groups",
		Long: `List the live groups.

  SUPPORT      decaying sum of balance weights; proportional to the count of active clients
  SERVED LOSS  held-out loss that clients report for the group's model
  LOCAL LOSS   held-out loss that they report for a model trained on their own data alone
  WORSE SHARE  share of reports whose served loss exceeds their local loss
  IDLE         time since the group's last update
  CHECKPOINTS  versions that "acfl group rollback" accepts

The losses and the share are running means over about the last 100 clients, so they lag behind
a model that improves quickly.`,
	},
		func(call operatorCall) (api.GroupList, error) { return call.admin.ListGroups(call.ctx) }, printGroups)
}

func printGroups(output io.Writer, list api.GroupList) {
	fmt.Fprintln(output, "GROUP\tUPDATES\tSUPPORT\tSERVED LOSS\tLOCAL LOSS\tWORSE SHARE\tIDLE\tPINNED\tCHECKPOINTS")
	for _, group := range list.Groups {
		var checkpoints []string
		for _, checkpoint := range group.Checkpoints {
			text := fmt.Sprint(checkpoint.Version)
			if checkpoint.MergedGroup != 0 {
				text += fmt.Sprintf("(before merge of %d)", checkpoint.MergedGroup)
			}
			checkpoints = append(checkpoints, text)
		}
		fmt.Fprintf(output, "%d\t%d\t%.1f\t%s\t%s\t%s\t%s\t%t\t%s\n", group.ID, group.AppliedUpdateCount, group.Support,
			formatEstimate(group.ServedLoss), formatEstimate(group.LocalLoss), formatEstimate(group.WorseThanLocalShare),
			formatSeconds(group.IdleSeconds), group.Pinned, cmp.Or(strings.Join(checkpoints, ","), "-"))
	}
	fmt.Fprintf(output, "Version %d: %d groups, %d spare seeds\n", list.Version, len(list.Groups), list.SpareSeedCount)
}

func formatEstimate(value *float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf("%.3f", *value)
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

// newGroupOperationCommand returns "TYPE GROUP", and the operation to which further flags can be bound.
func newGroupOperationCommand(eventType api.EventType, short string) (*cobra.Command, *api.Operation) {
	operation := &api.Operation{Type: eventType}
	return defineOperation(&cobra.Command{Use: string(eventType) + " GROUP", Short: short}, func(arguments []string) (_ api.Operation, err error) {
		operation.Group, err = parseID("GROUP", arguments[0])
		return *operation, err
	}), operation
}

func newGroupCommand() *cobra.Command {
	merge, operation := newGroupOperationCommand(api.EventMerge, "Merge a group into another, which takes over its clients and its updates")
	merge.Flags().Uint64Var(&operation.Successor, "into", 0, "the successor `group`")
	markRequired(merge, "into")

	retire, operation := newGroupOperationCommand(api.EventRetire, "Retire a group")
	retire.Flags().Uint64Var(&operation.Successor, "into", 0, "the successor `group` (default: the nearest)")

	rollback, operation := newGroupOperationCommand(api.EventRollback, "Return a group's model to a checkpoint, under a new version")
	rollback.Flags().Uint64Var(&operation.Version, "to-version", 0, "the checkpoint's `version`, as \"acfl groups\" lists it")
	markRequired(rollback, "to-version")

	split, _ := newGroupOperationCommand(api.EventSplit, "Split a group along the best division of its recent clients")
	pin, _ := newGroupOperationCommand(api.EventPin, "Keep the reviewer from merging, splitting or retiring a group")
	unpin, _ := newGroupOperationCommand(api.EventUnpin, "Reverse a pin")
	return newParentCommand("group", "Merge, split, retire, pin or roll back a group", merge, split, retire, pin, unpin, rollback)
}
