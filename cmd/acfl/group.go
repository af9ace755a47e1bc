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

  CLIENTS      estimated number of active clients, and their share of the task's
  SUPPORT      decaying sum of balance weights
  SERVED LOSS  held-out loss that clients report for the model of their check-in
  LOCAL LOSS   held-out loss that they report for a model trained on their own data alone
  WORSE SHARE  share of reports whose served loss exceeds their local loss
  IDLE         time since the group's last update
  INTERVAL     time for which a client of a converged group is deferred after its update
  FAILURES     share of the reported rounds that failed, by reason
  LOCALES      the most frequent locale hints of its clients
  CHECKPOINTS  versions that "acfl group rollback" accepts

Each declared metric has a column too. The losses and the worse share are running means over
about the last 100 clients, so they lag behind a model that improves quickly.`,
	},
		func(call operatorCall) (api.GroupList, error) { return call.admin.ListGroups(call.ctx) }, printGroups)
}

func printGroups(output io.Writer, list api.GroupList) {
	names := listMetricNames(list.Groups, getMetricMeans)
	fmt.Fprintf(output, "GROUP\tNAME\tUPDATES\tSUPPORT\tSERVED LOSS\tLOCAL LOSS\tWORSE SHARE\tIDLE\tPINNED\tLOCALES\tCHECKPOINTS")
	fmt.Fprintf(output, "\tCLIENTS\tINTERVAL\tFAILURES%s\n", formatMetricHeadings(names))
	for _, group := range list.Groups {
		var checkpoints []string
		for _, checkpoint := range group.Checkpoints {
			text := fmt.Sprint(checkpoint.Version)
			if checkpoint.MergedGroup != 0 {
				text += fmt.Sprintf("(before merge of %s)", cmp.Or(checkpoint.MergedLabel.ShortID, fmt.Sprint(checkpoint.MergedGroup)))
			}
			checkpoints = append(checkpoints, text)
		}
		fmt.Fprintf(output, "%s\t%s\t%d\t%.1f\t%s\t%s\t%s\t%s\t%t\t%s\t%s", group.GetLabel().FormatID(),
			cmp.Or(group.Name, "-"), group.AppliedUpdateCount, group.Support,
			formatEstimate(group.ServedLoss), formatEstimate(group.LocalLoss), formatEstimate(group.WorseThanLocalShare),
			formatSeconds(group.IdleSeconds), group.Pinned, formatLocales(group.Locales), cmp.Or(strings.Join(checkpoints, ","), "-"))
		fmt.Fprintf(output, "\t%d (%.1f%%)\t%s\t%s%s\n",
			group.ActiveClientCount, 100*group.FleetShare, formatSeconds(group.UploadIntervalSeconds),
			formatFailures(group.FailureShares), formatMetricCells(names, getMetricMeans(group)))
	}
	fmt.Fprintf(output, "Version %d: %d groups, %d spare seeds\n", list.Version, len(list.Groups), list.SpareSeedCount)
	for _, group := range list.Groups {
		if transition := group.Transition; transition != nil {
			fmt.Fprintf(output, "Group %s is in transition: %d of %d required clients have migrated\n",
				group.GetLabel(), transition.MigratedClientCount, transition.RequiredClientCount)
		}
	}
}

func formatLocales(shares []api.LocaleShare) string {
	const maxLocaleCount = 3
	var texts []string
	for _, share := range shares[:min(len(shares), maxLocaleCount)] {
		texts = append(texts, fmt.Sprintf("%s:%.0f%%", share.Locale, 100*share.Share))
	}
	return cmp.Or(strings.Join(texts, ","), "-")
}

func formatEstimate(value *float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf("%.3f", *value)
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

// resolveGroup returns the group whose ID, short ID or name is reference. A live group takes precedence over
// one that was merged or retired under the same name. argumentName is for errors.
func (call operatorCall) resolveGroup(argumentName, reference string) (uint64, error) {
	if strings.Trim(reference, "0123456789") == "" {
		return parseID(argumentName, reference)
	}
	matches, err := call.admin.SearchGroups(call.ctx, reference)
	if err != nil {
		return 0, err
	}
	if len(matches.Groups) > 0 && matches.Groups[0].Exact {
		return matches.Groups[0].ID, nil
	}
	return 0, fmt.Errorf(`%s: no group has the ID or name %q; "acfl groups" lists them`, argumentName, reference)
}

// newGroupOperationCommand returns "TYPE GROUP", and the operation to which further flags can be bound.
// A flag --into selects the successor.
func newGroupOperationCommand(eventType api.EventType, short string) (*cobra.Command, *api.Operation) {
	command, operation := &cobra.Command{Use: string(eventType) + " GROUP", Short: short}, &api.Operation{Type: eventType}
	return defineOperation(command, func(call operatorCall) (_ api.Operation, err error) {
		operation.Group, err = call.resolveGroup("GROUP", call.arguments[0])
		if err == nil && command.Flags().Changed("into") {
			operation.Successor, err = call.resolveGroup("--into", command.Flag("into").Value.String())
		}
		return *operation, err
	}), operation
}

func newRenameCommand() *cobra.Command {
	return defineOperation(&cobra.Command{
		Use:   "rename GROUP NAME",
		Short: `Give a group a name, or remove its name with ""`,
		Long: `Give a group a name, or remove its name with "". No two live groups share a name.
After a merge, a successor without a name takes that of the merged group.`,
	}, func(call operatorCall) (api.Operation, error) {
		group, err := call.resolveGroup("GROUP", call.arguments[0])
		return api.Operation{Type: api.EventRename, Group: group, Name: call.arguments[1]}, err
	})
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history GROUP", Short: "List a group's losses and metrics over time, and its last releases"}
	return defineOperatorCommand(command, func(call operatorCall) (api.GroupHistory, error) {
		group, err := call.resolveGroup("GROUP", call.arguments[0])
		if err != nil {
			return api.GroupHistory{}, err
		}
		return call.admin.GetGroupHistory(call.ctx, group)
	}, printHistory)
}

func printHistory(output io.Writer, history api.GroupHistory) {
	releaseNumbers := map[uint64]uint64{}
	for _, release := range history.Releases {
		releaseNumbers[release.Version] = release.ReleaseCount
	}
	names := listMetricNames(history.Samples, func(sample api.GroupSample) map[string]float64 { return sample.Metrics })
	fmt.Fprintln(output,
		"TIME\tVERSION\tRELEASE\tUPDATES\tSUPPORT\tSERVED LOSS\tLOCAL LOSS\tWORSE SHARE\tFAILURES"+formatMetricHeadings(names))
	for _, sample := range history.Samples {
		fmt.Fprintf(output, "%s\t%d\t%s\t%d\t%.1f\t%s\t%s\t%s\t%s%s\n", formatTime(sample.Time),
			sample.Version, formatID(releaseNumbers[sample.Version]),
			sample.AppliedUpdateCount, sample.Support, formatEstimate(sample.ServedLoss), formatEstimate(sample.LocalLoss),
			formatEstimate(sample.WorseThanLocalShare), formatFailures(sample.FailureShares), formatMetricCells(names, sample.Metrics))
	}
	if history.RestoredAs.ID != 0 {
		fmt.Fprintf(output, "Group %s ended and was restored, and its clients are now in group %s\n", history.Group, history.RestoredAs)
	} else if history.Successor.ID != 0 {
		fmt.Fprintf(output, "Group %s is now part of group %s\n", history.Group, history.Successor)
	}
}

func newGroupCommand() *cobra.Command {
	merge, _ := newGroupOperationCommand(api.EventMerge, "Merge a group into another, which takes over its clients and its updates")
	merge.Flags().String("into", "", "the successor `group`")
	markRequired(merge, "into")

	retire, _ := newGroupOperationCommand(api.EventRetire, "Retire a group")
	retire.Flags().String("into", "", "the successor `group` (default: the nearest)")

	rollback, operation := newGroupOperationCommand(api.EventRollback, "Return a group's model to a checkpoint, under a new version")
	rollback.Flags().Uint64Var(&operation.Version, "to-version", 0, "the checkpoint's `version`, as \"acfl groups\" lists it")
	markRequired(rollback, "to-version")

	split, _ := newGroupOperationCommand(api.EventSplit, "Split a group along the best division of its recent clients")
	pin, _ := newGroupOperationCommand(api.EventPin, "Keep the reviewer from merging, splitting or retiring a group")
	unpin, _ := newGroupOperationCommand(api.EventUnpin, "Reverse a pin")
	command := newParentCommand("group", "Inspect, name, merge, split, retire, pin or roll back a group",
		newHistoryCommand(), newRenameCommand(), merge, split, retire, pin, unpin, rollback)
	command.Long = command.Short + `. A group is given by its ID or its name, as "acfl groups" lists them.`
	return command
}
