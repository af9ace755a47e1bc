package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// ListGroups describes the live groups.
func (c *Coordinator) ListGroups(ctx context.Context) (api.GroupList, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.GroupList{}, err
	}
	list := state.ListGroups(func(group uint64) uint64 { return state.View.FindSeed(group).AppliedUpdateCount })
	list.PublishedVersions = listPublishedVersions(c.Ledger.GetView())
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
			Version: record.Version, Time: time.UnixMilli(record.UnixMilliseconds).UTC(),
			TaskTimeSeconds:    catalog.ConvertToSeconds(record.TaskTimeMilliseconds),
			AppliedUpdateCount: record.AppliedUpdateCount, ReleaseCount: record.ReleaseCount, Support: record.Support,
			ServedLoss: record.ServedLoss, LocalLoss: record.LocalLoss, WorseThanLocalShare: record.WorseThanLocalShare,
		}
		_ = json.Unmarshal(record.Metrics, &samples[index].MetricSample) // A sample without metrics has no JSON.
	}
	return samples
}

// SearchGroups returns the live, merged and retired groups whose ID or name contains text, ignoring case.
func (c *Coordinator) SearchGroups(ctx context.Context, text string) (api.GroupMatchList, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.GroupMatchList{}, err
	}
	exact, partial, lowerText := []api.GroupMatch{}, []api.GroupMatch{}, strings.ToLower(text)
	addMatch := func(group uint64, isLive bool) {
		match := api.GroupMatch{GroupLabel: view.GetLabel(group), Live: isLive}
		if match.Exact = text != "" && (match.FormatID() == text || match.Name == text); match.Exact {
			exact = append(exact, match)
		} else if strings.Contains(strings.ToLower(match.FormatID()+" "+match.Name), lowerText) {
			partial = append(partial, match)
		}
	}
	for _, seed := range view.Catalog.Seeds {
		if !seed.Spare {
			addMatch(seed.Id, true)
		}
	}
	for _, group := range slices.Backward(view.ListEndedGroups()) {
		addMatch(group, false)
	}
	matches := append(exact, partial...)
	return api.GroupMatchList{Groups: matches[:min(len(matches), api.MaxGroupMatches)]}, nil
}
