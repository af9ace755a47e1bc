package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
)

func newStatusCommand() *cobra.Command {
	return defineOperatorCommand(&cobra.Command{
		Use:   "status",
		Short: "Show one node's view of the cluster",
		Long:  `Show one node's view of the cluster. It needs no quorum. "acfl cluster status" asks every node.`,
	}, func(call operatorCall) (api.Status, error) { return call.admin.GetStatus(call.ctx) }, printStatus)
}

func printStatus(output io.Writer, status api.Status) {
	reachableCount := 0
	for _, member := range status.Members {
		if member.Reachable {
			reachableCount++
		}
	}
	fmt.Fprintf(output, "Cluster\t%s\n", status.ClusterID)
	fmt.Fprintf(output, "Node\t%d (%s)\n", status.NodeID, status.State)
	fmt.Fprintf(output, "Leader\t%s\n", formatID(status.LeaderID))
	fmt.Fprintf(output, "Members\t%d of %d reachable\n", reachableCount, len(status.Members))
	fmt.Fprintf(output, "Task\t%s\n", cmp.Or(status.TaskID, "-"))
	fmt.Fprintf(output, "Version\t%d\n", status.Version)
	fmt.Fprintf(output, "Updates\t%d accepted, %d applied, %d discarded\n",
		status.AcceptedUpdateCount, status.AppliedUpdateCount, status.DiscardedUpdateCount)
	fmt.Fprintf(output, "Clients\t%d\nGroups\t%d\nEvents\t%d\n", status.ClientCount, status.GroupCount, status.EventCount)
	if limit := status.DiskGroupLimit; limit != nil && status.GroupCount >= *limit {
		fmt.Fprintf(output, "Group limit\tthe disks carry %d groups, so no group is added; add disk space or merge groups\n", *limit)
	}
	if status.Predecessor != "" {
		fmt.Fprintf(output, "Predecessor\t%s; %d of %d groups are in transition\n",
			status.Predecessor, status.TransitionGroupCount, status.GroupCount)
	}
	if status.Ended {
		fmt.Fprintln(output, "Ended\tcheck-ins and new updates are refused")
	}
	if privacy := status.Privacy; privacy != nil {
		fmt.Fprintf(output, "Privacy\t%s\n", describePrivacy(privacy.PrivacyOptions))
		fmt.Fprintf(output, "Spent\tepsilon %.3g up to window %d, which ends in %s\n",
			privacy.SpentEpsilon, privacy.Window, time.Duration(privacy.WindowRemainingSeconds)*time.Second)
	} else if status.TaskID != "" {
		fmt.Fprintln(output, "Privacy\toff")
	}
	if status.ReviewerPaused {
		fmt.Fprintln(output, "Reviewer\tpaused")
	}
	for _, alarm := range listAlarms(status) {
		fmt.Fprintf(output, "Alarm\t%s\n", alarm)
	}
}

func describePrivacy(options api.PrivacyOptions) string {
	return fmt.Sprintf("differential, epsilon %g in 30 days at delta %g; window %d s, clip norm %g",
		options.Epsilon, api.PrivacyDelta, options.WindowSeconds, options.ClipNorm)
}

// listAlarms returns the node's alarms, after the reason why it refuses clients, if it does.
func listAlarms(status api.Status) []string {
	if status.UnavailableReason == "" {
		return status.Alarms
	}
	return append([]string{status.UnavailableReason}, status.Alarms...)
}

// formatID returns "-" for 0, which stands for no node.
func formatID(id uint64) string {
	if id == 0 {
		return "-"
	}
	return fmt.Sprint(id)
}
