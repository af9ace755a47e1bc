package coordinator

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/epoch/capacity"
)

// GetStatus returns this node's local state. It needs no quorum.
func (c *Coordinator) GetStatus() api.Status {
	replica, view := c.Ledger.Replica.GetStatus(), c.Ledger.GetView()
	status := api.Status{
		NodeID:               c.NodeID,
		LeaderID:             replica.LeaderID,
		ClusterID:            c.ClusterID,
		TaskID:               view.Control.Task.GetId(),
		Version:              view.Catalog.Version,
		AcceptedUpdateCount:  view.Counters.Accepted,
		AppliedUpdateCount:   view.Counters.Applied,
		DiscardedUpdateCount: view.Counters.Discarded,
		ClientCount:          view.Counters.Clients,
		EventCount:           view.Catalog.EventCount,
		AppliedIndex:         replica.AppliedIndex,
		StateHash:            replica.StateHash,
		Members:              []api.Member{},
		Privacy:              c.describePrivacy(view),
		Progress:             c.describeProgress(),
		Alarms:               append([]string{}, replica.Alarms...),
	}
	status.State, status.UnavailableReason = c.describeState(replica.State)
	// The decoded catalog needs blobs, which a node without a quorum may lack. Without a task there are no settings.
	var settings api.Settings
	status.ReviewerPaused = json.Unmarshal(view.Catalog.Settings, &settings) == nil && settings.ReviewerPaused
	status.Ended = settings.Ended
	status.Predecessor = view.Control.Task.GetPredecessor()
	status.TransitionGroupCount = c.countTransitionGroups()
	for _, seed := range view.Catalog.Seeds {
		if !seed.Spare {
			status.GroupCount++
		}
	}
	if state := c.Catalog.GetLoaded(); state != nil {
		if maxCount := c.Capacity.GetPlan(state).CountMaxGroups(); maxCount < state.Settings.Grouping.MaxGroups {
			status.DiskGroupLimit = &maxCount
		}
	}
	for _, member := range replica.Members {
		status.Members = append(status.Members, api.Member{
			NodeID: member.NodeID, PeerAddress: member.PeerAddress, Voter: member.Voter, Reachable: c.isReachable(member.NodeID),
		})
	}
	status.Alarms = append(status.Alarms, c.listDiskAlarms()...)
	// An overdue epoch is reported even if it progresses, and its task therefore still accepts uploads.
	delay, isStalled := c.Epochs.CheckProgress()
	if sealedDuration := c.Ledger.GetPublicationDelay(); isStalled || sealedDuration > capacity.StallTimeout {
		delay = max(delay, sealedDuration)
		status.StalledEpoch = view.Catalog.Version + 1
		status.Alarms = append(status.Alarms,
			fmt.Sprintf("epoch %d is unpublished after %.0f s; the leader's log names the cause", status.StalledEpoch, delay.Seconds()))
	}
	status.Alarms = append(status.Alarms, c.listGroupAlarms()...)
	return status
}

// describeState refines the state of the replica by whether the node answers clients and has repaired its data.
func (c *Coordinator) describeState(replicaState string) (state, unavailableReason string) {
	problem, isRefused := errors.AsType[*api.Problem](c.CheckReady())
	switch isServing := replicaState == consensus.StateServing; {
	case isRefused && c.isDraining.Load():
		return "draining", problem.Detail
	case isRefused && isServing:
		return "unavailable", problem.Detail
	case isRefused:
		return replicaState, problem.Detail
	case !isServing:
		return replicaState, ""
	}
	select {
	case <-c.Repaired:
		return replicaState, ""
	default:
		return api.StateRepairing, ""
	}
}

func (c *Coordinator) listGroupAlarms() (alarms []string) {
	state := c.Catalog.GetLoaded()
	if state == nil {
		return nil
	}
	if ids := state.ListDeferredWindows(); len(ids) > 0 {
		alarms = append(alarms,
			fmt.Sprintf("the window of groups %v is unreleased before epoch %d, so the next window cannot end; the logs name the cause",
				ids, state.GetVersion()+1))
	}
	return alarms
}
