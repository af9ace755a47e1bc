package publish

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

// findSuccessors maps each published group that is gone to the group that has its clients, unless the cluster does not know it.
func (s *pass) findSuccessors(ctx context.Context) error {
	s.next.Successors = map[uint64]uint64{}
	// A rollback or a restore can have undone a merge.
	hasNewWithdrawal := len(s.next.Withdrawals) > len(s.previous.Withdrawals)
	for id, latestVersion := range maps.Clone(s.next.LatestVersions) {
		known, isPublished := s.previous.Successors[id], s.next.FindGroup(id) != nil
		if s.isLive(id) {
			continue
		}
		if s.isLive(known) && !isPublished && !hasNewWithdrawal {
			s.next.Successors[id] = known
			continue
		}
		history, err := s.source.GetGroupHistory(ctx, id)
		if client.HasCode(err, api.CodeGroupNotFound) {
			continue
		} else if err != nil {
			return err
		}
		// The returned group continues the models of id, so it needs further clients too.
		if returned := history.RestoredAs.ID; returned != 0 {
			s.next.LatestVersions[returned] = max(s.next.LatestVersions[returned], latestVersion)
		}
		if successor := cmp.Or(history.RestoredAs.ID, history.Successor.ID); successor != 0 {
			s.next.Successors[id] = successor
		}
	}
	return nil
}

// dropEndedGroups keeps the model of a group that is gone until its successor has published one that it released afterwards,
// and that can therefore have learned from the same clients. It drops a group that a restore has discarded.
func (s *pass) dropEndedGroups() {
	published := api.Manifest{Groups: s.next.Groups}
	s.next.Groups = []api.PublishedGroup{}
	for _, group := range published.Groups {
		if s.isLive(group.ID) {
			group.EndedVersion = 0
		} else {
			group.EndedVersion = cmp.Or(group.EndedVersion, s.version)
			successor := s.next.Successors[group.ID]
			if successor == 0 || cmp.Or(published.FindGroup(successor), &group).Version > group.EndedVersion {
				continue
			}
		}
		s.next.Groups = append(s.next.Groups, group)
	}
	slices.SortFunc(s.next.Groups, func(a, b api.PublishedGroup) int { return cmp.Compare(a.ID, b.ID) })
}
