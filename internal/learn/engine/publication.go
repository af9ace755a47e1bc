package engine

import (
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// recordContributors follows the step of the buffer and the candidate. A private task's models need no contributors.
func (e *Epoch) recordContributors(seed *grouping.Seed, group *Group) {
	indexes, before, after := e.batchIndexes[seed.ID], e.previous.Pool.GetSeed(seed.ID).GetState().Aggregator, seed.GetState().Aggregator
	countKept := func(state *aggregator.State) uint64 { return state.ReleasedUpdateCount + state.Buffer.GetUpdateCount() }
	isReleased := after.ReleasedUpdateCount > before.ReleasedUpdateCount
	if e.previous.Privacy != nil || len(indexes) == 0 && !isReleased {
		return
	}
	contributors, minCount := group.Check.GetOrAddContributors(), e.previous.Pool.GetConfig().MinPublicationClients
	if hasDiscardedPayloads := countKept(after) != countKept(before)+uint64(len(indexes)); hasDiscardedPayloads {
		contributors.DropUpdates()
		return
	}
	var clients []uint64
	for _, index := range indexes {
		if update := e.describeUpdate(seed, &e.updates[index]); update.HasFullWeight() {
			clients = append(clients, update.Client)
		}
	}
	if contributors.AddClients(clients, e.version, minCount); isReleased {
		contributors.RecordRelease(minCount)
	}
}

// DescribeHead returns the served model of the live group id, as a publisher needs it.
func (s *State) DescribeHead(id uint64) api.Head {
	group := s.Groups[id]
	if group.Head.ID.IsInitial() {
		return api.Head{}
	}
	head := api.Head{Entry: formatSortableEntry(group.Head.ID), Version: group.Head.ID.Version}
	if s.hasPublicStatistics(group) {
		head.ContributionVersion = group.Check.Contributors.FindHeadVersion(s.Pool.GetConfig().MinPublicationClients)
	}
	return head
}

// listWithdrawals returns those of the rollbacks that the groups remember.
func (s *State) listWithdrawals() (withdrawals []api.Withdrawal) {
	for _, seed := range s.Pool.ListGroups() {
		for _, withdrawal := range s.Groups[seed.ID].Withdrawals {
			after := withdrawal.After
			after.Group = withdrawal.Last.Group
			if added := (api.Withdrawal{After: formatSortableEntry(after), Last: formatSortableEntry(withdrawal.Last)}); !slices.Contains(withdrawals, added) {
				withdrawals = append(withdrawals, added)
			}
		}
	}
	return withdrawals
}

func formatSortableEntry(id registry.ID) string {
	return api.FormatEntry(id.Group, id.Version, id.Index)
}
