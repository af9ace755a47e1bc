package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
)

const nodeStatusTimeout = 3 * time.Second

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
	fmt.Fprintf(output, "Updates\t%d accepted, %d applied, %d discarded\n", status.AcceptedUpdateCount, status.AppliedUpdateCount, status.DiscardedUpdateCount)
	fmt.Fprintf(output, "Clients\t%d\nGroups\t%d\nEvents\t%d\n", status.ClientCount, status.GroupCount, status.EventCount)
	if limit := status.DiskGroupLimit; limit != nil && status.GroupCount >= *limit {
		fmt.Fprintf(output, "Group limit\tthe disks carry %d groups, so no group is added; add disk space or merge groups\n", *limit)
	}
	if status.Predecessor != "" {
		fmt.Fprintf(output, "Predecessor\t%s; %d of %d groups are in transition\n", status.Predecessor, status.TransitionGroupCount, status.GroupCount)
	}
	if status.Ended {
		fmt.Fprintln(output, "Ended\tcheck-ins and new updates are refused")
	}
	if privacy := status.Privacy; privacy != nil {
		fmt.Fprintf(output, "Privacy\t%s\n", describePrivacy(privacy.PrivacyOptions))
		fmt.Fprintf(output, "Spent\tepsilon %.3g up to window %d, which ends in %s\n", privacy.SpentEpsilon, privacy.Window, time.Duration(privacy.WindowRemainingSeconds)*time.Second)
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
	return fmt.Sprintf("differential, epsilon %g in 30 days at delta %g; window %d s, clip norm %g", options.Epsilon, api.PrivacyDelta, options.WindowSeconds, options.ClipNorm)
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

// endpointStatus has either Status or Error.
type endpointStatus struct {
	Endpoint string      `json:"endpoint"`
	Status   *api.Status `json:"status,omitempty"`
	Error    string      `json:"error,omitempty"`
}

func newClusterStatusCommand() *cobra.Command {
	var failure error
	command := defineOperatorCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the state of every endpoint; fail unless every member votes and serves, epochs are published, and no zone holds half of the nodes",
	}, func(call operatorCall) ([]endpointStatus, error) {
		statuses := make([]endpointStatus, len(call.target.Endpoints))
		var requests sync.WaitGroup
		for index, endpoint := range call.target.Endpoints {
			requests.Go(func() { statuses[index] = getEndpointStatus(call, endpoint) })
		}
		requests.Wait()
		var failedEndpoints []string
		for _, s := range statuses {
			if s.Status != nil && s.Status.StalledEpoch != 0 {
				failure = fmt.Errorf("epoch %d is stalled, so acknowledged updates are not being published", s.Status.StalledEpoch)
			}
			// checkMembers reports a repairing node, with the cause.
			if s.Status == nil || s.Status.State != consensus.StateServing && s.Status.State != api.StateRepairing || s.Status.LeaderID == 0 {
				failedEndpoints = append(failedEndpoints, s.Endpoint)
			}
		}
		if len(failedEndpoints) > 0 {
			failure = fmt.Errorf("%d of %d endpoints are not confirmed as serving: %s", len(failedEndpoints), len(statuses), strings.Join(failedEndpoints, ", "))
		} else if failure == nil {
			failure = errors.Join(checkMembers(statuses), checkTaskProgress(call))
		}
		return statuses, nil
	}, printEndpointStatuses)
	command.PostRunE = func(*cobra.Command, []string) error { return failure }
	return command
}

// checkMembers fails unless the endpoints, which have all answered, are in one cluster whose members all vote and serve,
// and whose quorum survives the loss of any zone.
func checkMembers(statuses []endpointStatus) error {
	first := statuses[0]
	for _, s := range statuses {
		if s.Status.ClusterID != first.Status.ClusterID || s.Status.LeaderID != first.Status.LeaderID {
			return fmt.Errorf("%s follows node %d of cluster %q, but %s follows node %d of cluster %q",
				first.Endpoint, first.Status.LeaderID, first.Status.ClusterID, s.Endpoint, s.Status.LeaderID, s.Status.ClusterID)
		}
		var err error
		for _, member := range s.Status.Members {
			if reason := describeUnavailability(member); reason != "" {
				err = errors.Join(err, fmt.Errorf("node %d cannot confirm node %d as serving: %s", s.Status.NodeID, member.NodeID, reason))
			}
		}
		if err != nil {
			return err
		}
	}
	return checkZones(first.Status.Members)
}

// describeUnavailability returns "" for a member that serves.
func describeUnavailability(member api.Member) string {
	switch {
	case member.UnavailableReason != "":
		return member.UnavailableReason
	case !member.Reachable:
		return "it is unreachable"
	case !member.Voter:
		return "it does not vote yet"
	default:
		return ""
	}
}

// checkTaskProgress fails if any task has a stalled epoch.
func checkTaskProgress(call operatorCall) error {
	tasks, err := call.listTasks()
	for _, task := range tasks {
		if task.StalledEpoch != 0 {
			err = errors.Join(err, fmt.Errorf("epoch %d of task %q is stalled", task.StalledEpoch, task.Name))
		}
	}
	return err
}

func getEndpointStatus(call operatorCall, endpoint string) endpointStatus {
	// The shortest retry timeout allows one attempt.
	admin, err := call.target.newAdmin([]string{endpoint}, time.Nanosecond)
	if err != nil {
		return endpointStatus{Endpoint: endpoint, Error: err.Error()}
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(call.ctx, nodeStatusTimeout)
	defer cancel()
	status, err := admin.GetClusterStatus(ctx)
	if networkError, ok := errors.AsType[*url.Error](err); ok {
		err = networkError.Err // The row already names the endpoint.
	}
	if err != nil {
		return endpointStatus{Endpoint: endpoint, Error: err.Error()}
	}
	return endpointStatus{Endpoint: endpoint, Status: &status}
}

func printEndpointStatuses(output io.Writer, statuses []endpointStatus) {
	fmt.Fprintln(output, "ENDPOINT\tNODE\tSTATE\tLEADER\tVERSION\tAPPLIED INDEX\tZONE\tALARMS")
	for _, s := range statuses {
		if s.Status == nil {
			fmt.Fprintf(output, "%s\t-\t-\t-\t-\t-\t-\t%s\n", s.Endpoint, s.Error)
			continue
		}
		fmt.Fprintf(output, "%s\t%d\t%s\t%s\t%d\t%d\t%s\t%s\n", s.Endpoint, s.Status.NodeID, s.Status.State,
			formatID(s.Status.LeaderID), s.Status.Version, s.Status.AppliedIndex,
			cmp.Or(getOwnZone(*s.Status), "-"), cmp.Or(strings.Join(listAlarms(*s.Status), "; "), "-"))
	}
}
