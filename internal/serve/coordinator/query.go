package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/serve/coordinator/description"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// ListGroups describes the live groups.
func (c *Coordinator) ListGroups(ctx context.Context) (api.GroupList, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.GroupList{}, err
	}
	list := state.ListGroups(func(group uint64) uint64 { return state.View.FindSeed(group).AppliedUpdateCount })
	positions, fleets := state.Pool.ComputeMapPositions(), describeFleets(state)
	for index := range list.Groups {
		group := &list.Groups[index]
		label, record := state.View.GetLabel(group.ID), state.View.FindSeed(group.ID)
		group.HeldUpdateCount, group.FirstHeldEpoch = record.HeldUpdateCount, record.FirstHeldEpoch
		group.GroupFleet = fleets[group.ID]
		group.ShortID, group.Name, group.MapPosition = label.ShortID, label.Name, positions[group.ID]
		for checkpointIndex, checkpoint := range group.Checkpoints {
			group.Checkpoints[checkpointIndex].MergedLabel = state.View.GetLabel(checkpoint.MergedGroup)
		}
	}
	return list, nil
}

func describeFleets(state *catalog.State) map[uint64]api.GroupFleet {
	return state.DescribeFleets(state.View.Counters.CountActiveClients(), state.View.Catalog.SettingsVersion)
}

// GetGroupHistory returns the samples and releases of a group that is or was live.
func (c *Coordinator) GetGroupHistory(ctx context.Context, group uint64) (api.GroupHistory, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.GroupHistory{}, err
	}
	live := view.ResolveGroup(group)
	if live == nil {
		return api.GroupHistory{}, api.NewProblem(api.CodeGroupNotFound, "group %d never existed", group)
	}
	snapshot, err := c.Ledger.Replica.NewSnapshot()
	if err != nil {
		return api.GroupHistory{}, err
	}
	samples, releases, err := view.ReadHistory(snapshot, group)
	history := api.GroupHistory{Group: view.GetLabel(group), Samples: convertSamples(samples), Releases: convertSamples(releases)}
	if live.Id != group {
		history.Successor = view.GetLabel(live.Id)
		if present := view.ResolveFormerGroup(group); present != live.Id || present == view.FindRestoration(group) {
			history.RestoredAs = view.GetLabel(present)
		}
	}
	return history, errors.Join(err, snapshot.Close())
}

func convertSamples(records []*ledgerpb.GroupSample) []api.GroupSample {
	samples := make([]api.GroupSample, len(records))
	for index, record := range records {
		samples[index] = api.GroupSample{
			Version: record.Version, Time: time.UnixMilli(record.UnixMilliseconds).UTC(), TaskTimeSeconds: catalog.ConvertToSeconds(record.TaskTimeMilliseconds),
			AppliedUpdateCount: record.AppliedUpdateCount, ReleaseCount: record.ReleaseCount, Support: record.Support,
			ServedLoss: record.ServedLoss, LocalLoss: record.LocalLoss, WorseThanLocalShare: record.WorseThanLocalShare,
		}
		_ = json.Unmarshal(record.Metrics, &samples[index].MetricSample) // A sample without metrics has no JSON.
	}
	return samples
}

// ListEvents returns the first events that match query.
func (c *Coordinator) ListEvents(ctx context.Context, query api.EventQuery) (api.EventList, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.EventList{}, err
	}
	return c.readEvents(view, query)
}

func (c *Coordinator) readEvents(view *ledger.View, query api.EventQuery) (api.EventList, error) {
	snapshot, err := c.Ledger.Replica.NewSnapshot()
	if err != nil {
		return api.EventList{}, err
	}
	list, limit := api.EventList{Events: []api.Event{}}, min(cmp.Or(query.Limit, api.MaxEventsPerReply), api.MaxEventsPerReply)
	err = view.ScanEvents(snapshot, query.After, func(record *ledgerpb.Event) bool {
		if query.Group != 0 && !isEventOfGroup(view, record, query.Group) {
			return true
		}
		if list.HasMore = uint64(len(list.Events)) == limit; !list.HasMore {
			list.Events = append(list.Events, convertEvent(view, record))
		}
		return !list.HasMore
	})
	return list, errors.Join(err, snapshot.Close())
}

// readEvent returns an event of view.
func (c *Coordinator) readEvent(view *ledger.View, sequence uint64) (api.Event, error) {
	list, err := c.readEvents(view, api.EventQuery{After: sequence - 1, Limit: 1})
	if err != nil || len(list.Events) == 0 {
		return api.Event{}, errors.Join(fmt.Errorf("cannot read event %d", sequence), err)
	}
	return list.Events[0], nil
}

// isEventOfGroup includes the pauses and resumptions of all groups while group was live.
func isEventOfGroup(view *ledger.View, record *ledgerpb.Event, group uint64) bool {
	if record.Group == 0 && (record.Type == string(api.EventPause) || record.Type == string(api.EventResume)) {
		return view.WasLive(group, record.Sequence)
	}
	// A replacement changes every live group.
	if description.IsReplacement(api.EventType(record.Type), record.Evidence) && view.WasLive(group, record.Sequence) {
		return true
	}
	return slices.ContainsFunc(ledger.ExpandEvent(record), func(part *ledgerpb.Event) bool {
		return slices.Contains(listEventGroups(part), group) || ledger.FindRestoredGroup(part) == group
	})
}

func listEventGroups(record *ledgerpb.Event) []uint64 {
	return slices.DeleteFunc([]uint64{record.Group, record.Successor, record.Child}, func(group uint64) bool { return group == 0 })
}

func convertEvent(view *ledger.View, record *ledgerpb.Event) api.Event {
	event := engine.Event{
		Type: api.EventType(record.Type), ByOperator: record.ByOperator,
		Group: record.Group, Successor: record.Successor, Child: record.Child, Evidence: record.Evidence,
	}.ConvertToAPI(record.Sequence, record.Version, catalog.ConvertToSeconds(record.TaskTimeMilliseconds))
	event.Name = record.Name
	if record.UnixMilliseconds != 0 {
		event.Time = time.UnixMilli(record.UnixMilliseconds).UTC()
	}
	getLabel := func(group uint64) api.GroupLabel { return view.GetLabelBefore(group, record.Sequence) }
	for _, group := range listEventGroups(record) {
		event.Labels = append(event.Labels, getLabel(group))
	}
	event.Description = description.DescribeEvent(event, getLabel)
	for _, part := range record.Parts {
		event.Parts = append(event.Parts, convertEvent(view, part))
	}
	return event
}

// GetSettings returns the task's settings.
func (c *Coordinator) GetSettings(ctx context.Context) (api.Settings, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.Settings{}, err
	}
	groupingSettings, err := json.Marshal(state.Settings.Grouping)
	eligibility := []string{}
	for _, comparison := range state.Settings.Eligibility {
		eligibility = append(eligibility, comparison.String())
	}
	return api.Settings{
		Pacing: state.Settings.Pacing, Eligibility: eligibility, Metrics: append([]api.MetricDefinition{}, state.Settings.Metrics...),
		TrafficShare: state.Settings.GetTrafficShare(), TrafficOffset: state.Settings.TrafficOffset,
		ClientConfig: state.Settings.ClientConfig, ReviewerPaused: state.Settings.ReviewerPaused, Grouping: groupingSettings,
		Quota: state.Settings.Quota, Ended: state.Settings.Ended, Audit: state.Settings.Audit,
	}, err
}

// GetStatus returns this node's local state. It needs no quorum.
func (c *Coordinator) GetStatus() api.Status {
	replica, view := c.Ledger.Replica.GetStatus(), c.Ledger.GetView()
	status := api.Status{
		NodeID:               c.NodeID,
		LeaderID:             replica.LeaderID,
		ClusterID:            c.ClusterID,
		State:                replica.State,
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
		Alarms:               append([]string{}, replica.Alarms...),
	}
	if problem, isRefused := errors.AsType[*api.Problem](c.CheckReady()); isRefused {
		status.UnavailableReason = problem.Detail
		if c.isDraining.Load() {
			status.State = "draining"
		} else if status.State == consensus.StateServing {
			status.State = "unavailable"
		}
	} else if status.State == consensus.StateServing {
		select {
		case <-c.Repaired:
		default:
			status.State = api.StateRepairing
		}
	}
	// The decoded catalog needs blobs, which a node without a quorum may lack. Without a task there are no settings.
	var settings api.Settings
	status.ReviewerPaused = json.Unmarshal(view.Catalog.Settings, &settings) == nil && settings.ReviewerPaused
	status.Ended, status.Predecessor, status.TransitionGroupCount = settings.Ended, view.Control.Task.GetPredecessor(), c.countTransitionGroups()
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
	if delay, isStalled := c.Epochs.CheckProgress(); isStalled {
		status.StalledEpoch = view.Catalog.Version + 1
		status.Alarms = append(status.Alarms, fmt.Sprintf("epoch %d is unpublished after %.0f s; the leader's log names the cause", status.StalledEpoch, delay.Seconds()))
	}
	status.Alarms = append(status.Alarms, c.listGroupAlarms()...)
	return status
}

func (c *Coordinator) listGroupAlarms() (alarms []string) {
	state := c.Catalog.GetLoaded()
	if state == nil {
		return nil
	}
	if ids := state.ListDeferredWindows(); len(ids) > 0 {
		alarms = append(alarms, fmt.Sprintf("the window of groups %v is unreleased before epoch %d, so the next window cannot end; the logs name the cause", ids, state.GetVersion()+1))
	}
	return alarms
}
