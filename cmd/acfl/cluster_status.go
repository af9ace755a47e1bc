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

// A node that answers within nodeStatusTimeout gets clusterStatusTimeout to ask its peers.
const nodeStatusTimeout, clusterStatusTimeout = 3 * time.Second, 10 * time.Second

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
			if s.Status == nil || s.Status.State != consensus.StateServing && s.Status.State != api.StateRepairing ||
				s.Status.LeaderID == 0 {
				failedEndpoints = append(failedEndpoints, s.Endpoint)
			}
		}
		if len(failedEndpoints) > 0 {
			failure = fmt.Errorf("%d of %d endpoints are not confirmed as serving: %s",
				len(failedEndpoints), len(statuses), strings.Join(failedEndpoints, ", "))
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
	readStatus := func(timeout time.Duration, read func(context.Context) (api.Status, error)) (api.Status, error) {
		ctx, cancel := context.WithTimeout(call.ctx, timeout)
		defer cancel()
		return read(ctx)
	}
	status, err := readStatus(nodeStatusTimeout, admin.GetStatus)
	if err == nil {
		status, err = readStatus(clusterStatusTimeout, admin.GetClusterStatus)
	}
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
